package mux

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

func TestRowsForAnotherSiteGatherForABeatThatIsShortBesideTheTarget(t *testing.T) {
	for _, each := range []struct {
		options Options
		want    time.Duration
	}{
		{Options{Target: time.Minute}, 20 * time.Millisecond},
		{Options{Target: 200 * time.Millisecond}, time.Millisecond},
		{Options{Target: time.Minute, Serving: true}, 0}, // these are a catch-up's
	} {
		c := New(0, each.options, &quietEndpoint{}, func() {})
		attachBusy(c)
		if c.Next(0, nil, math.Inf(1)); c.RestUntil() != each.want {
			t.Errorf("%+v: it rests for %v, and should for %v", each.options, c.RestUntil(), each.want)
		}
	}
}

func TestForwardedBlocksGatherForABeatUnlessASessionIsOpening(t *testing.T) {
	const ms = time.Millisecond
	block := &wire.Message{Body: &wire.Message_Forwarded{Forwarded: &wire.Forwarded{}}}
	opening := &wire.Message{Body: &wire.Message_Digests{Digests: &wire.Digests{}}}
	audit := &wire.Message{Body: &wire.Message_Digests{Digests: &wire.Digests{Scope: &wire.Scope{Values: true}}}}
	c := New(0, Options{Target: time.Minute, Serving: true}, &quietEndpoint{}, func() {})
	c.endFrame(0, 80e6, false)
	for _, step := range []struct {
		now     time.Duration
		message *wire.Message
		want    time.Duration
	}{
		{0, block, 40 * ms}, {40 * ms, audit, 0}, {50 * ms, block, 90 * ms},
		{100 * ms, opening, 0}, {200 * ms, block, 0}, {300 * ms, block, 340 * ms},
	} {
		if c.noteForRest(step.now, step.message); c.RestUntil() != step.want {
			t.Errorf("after %v at %v it rests until %v, and should until %v", step.message, step.now, c.RestUntil(), step.want)
		}
	}
}

func TestTheBeatInsideASiteGoesByWhatTheConnectionCarries(t *testing.T) {
	const ms = time.Millisecond
	block := &wire.Message{Body: &wire.Message_Forwarded{Forwarded: &wire.Forwarded{}}}
	c := New(0, Options{Target: time.Minute, Serving: true}, &quietEndpoint{}, func() {})
	now := time.Duration(0)
	for _, spell := range []struct {
		bytesPerSecond int
		want           time.Duration
	}{{100e3, 4 * ms}, {2e6, 20 * ms}, {80e6, 40 * ms}, {100e3, 4 * ms}} {
		for end := now + 3*time.Second; now < end; now += 10 * ms {
			c.endFrame(now, spell.bytesPerSecond/100, false)
			if c.noteForRest(now, block); end-now < time.Second && c.RestUntil()-now != spell.want {
				t.Fatalf("at %d bytes a second it rests for %v, and should for %v", spell.bytesPerSecond, c.RestUntil()-now, spell.want)
			}
		}
	}
}
