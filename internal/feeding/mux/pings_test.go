package mux

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// Each ping costs the far end an acknowledgement, so one that has not the budget to answer must get few.
func TestPingsToAnotherSiteSlowDownWhileTheyGoUnanswered(t *testing.T) {
	const target, span, every = 2400 * time.Millisecond, 10 * time.Second, 20 * time.Millisecond
	for name, c := range map[string]struct {
		local       bool
		answerEvery time.Duration
		want        int
	}{
		"a silent relay":              {false, time.Hour, 22},
		"one that answers slowly":     {false, time.Second, 40},
		"one that keeps up":           {false, 2 * every, 500},
		"a silent one in this region": {true, time.Hour, 500},
	} {
		t.Run(name, func(t *testing.T) {
			conn := New(0, Options{Name: "remote", Partitions: 2, Target: target, Serving: c.local}, &quietEndpoint{}, func() {})
			pings := 0
			for now := time.Duration(0); now < span; now += every {
				if now%c.answerEvery == 0 {
					if err := conn.Receive(now, nil); err != nil {
						t.Fatal(err)
					}
				}
				var frame wire.Frame
				if err := proto.Unmarshal(conn.Next(now, nil, 1e5), &frame); err != nil {
					t.Fatal(err)
				}
				if frame.Ping != 0 {
					pings++
				}
			}
			if pings != c.want {
				t.Errorf("%d pings were sent in %v, want %d", pings, span, c.want)
			}
		})
	}
}
