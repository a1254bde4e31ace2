package regional

import (
	"math"
	"testing"
	"time"
)

func TestANodeWarnsWellBeforeItsRowsFillItsMemory(t *testing.T) {
	const hour, never = 3600.0, -1
	for name, c := range map[string]struct{ rows, room, perHour, left float64 }{
		"rows that do not grow":         {rows: 125e9, room: 7e9, left: never},
		"rows that shrink":              {rows: 125e9, room: 7e9, perHour: -1e9, left: never},
		"steady rows, near the end":     {rows: 125e9, room: 1e9, left: longestForecast},
		"shrinking rows, near the end":  {rows: 125e9, room: 1e9, perHour: -1e9, left: longestForecast},
		"a day of room":                 {rows: 125e9, room: 24e9, perHour: 1e9, left: never},
		"five hours of room":            {rows: 125e9, room: 20e9, perHour: 4e9, left: 5 * hour},
		"slow growth, near the end":     {rows: 125e9, room: 5e9, perHour: 0.05e9, left: 100 * hour},
		"a load into an ample machine":  {rows: 50e9, room: 100e9, perHour: 50e9, left: never},
		"a system that tells of no end": {rows: 125e9, room: math.Inf(1), perHour: 50e9, left: never},
	} {
		var trend growth
		var got outlook
		for now := time.Duration(0); now <= time.Hour; now += pollEvery {
			ahead := c.perHour * (time.Hour - now).Hours()
			got = trend.forecast(now, c.rows-ahead, c.room+ahead)
		}
		if c.left == never && !math.IsInf(got.secondsLeft, 1) || c.left != never && math.Abs(got.secondsLeft/c.left-1) > 0.01 {
			t.Errorf("%s: %.0f s are left, not %.0f", name, got.secondsLeft, c.left)
		}
	}
}
