package mux

import (
	"math"
	"testing"
	"time"
)

func TestRowsForAnotherSiteGatherForABeatThatIsShortBesideTheTarget(t *testing.T) {
	for _, each := range []struct {
		options Options
		want    time.Duration
	}{
		{Options{Target: time.Minute}, 10 * time.Millisecond},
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
