package mux

import (
	"testing"
	"time"
)

func TestPaddingKeepsToWhatTheRemoteMayRead(t *testing.T) {
	const rate, limit, span = 1e6, 20_000, 10 * time.Second
	sender, _ := open(0)
	relay, _ := open(0)
	relay.LimitPadding(limit)
	sender.SetPadding(1)
	sent := 0
	for now := time.Duration(0); now < span; now += 10 * time.Millisecond {
		if frame := relay.Next(now, nil, limit); len(frame) > 0 {
			if err := sender.Receive(now, frame); err != nil {
				t.Fatal(err)
			}
		}
		sender.Tick(now)
		if frame := sender.Next(now, nil, rate); len(frame) > 0 {
			sent += len(frame)
			if err := relay.Receive(now, frame); err != nil {
				t.Fatal(err)
			}
		}
		if reading := sender.Gauges(now).Reading; now > 3*time.Second && (!reading.Confirmed || reading.Share() < 0.9) {
			t.Fatalf("at %v the probe fails: %+v", now, reading)
		}
	}
	if got := float64(sent) / span.Seconds(); got < 0.9*limit || got > 1.1*limit {
		t.Errorf("it sent %.0f bytes a second, and the limit is %d", got, limit)
	}
}
