package health

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

// docs/sick-relays.md: a relay that "is paused for over a third of the time" loses its jobs after about 25 s.
// A relay says so once Share reaches a third; see node/relay/vitals.go.
func TestARelayThatIsPausedForOverHalfOfTheTimeSaysSoHoweverLongEachPauseIs(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for _, cycle := range []struct{ paused, running time.Duration }{
		{600 * time.Millisecond, 400 * time.Millisecond},
		{5 * time.Second, 4 * time.Second},
		{10 * time.Second, 5 * time.Second},
	} {
		var pauses Pauses
		var most float64
		for now := time.Duration(0); now < 10*time.Minute; now += cycle.paused {
			for end := now + cycle.running; now < end; now += 50 * time.Millisecond {
				pauses.Ran(now)
				most = max(most, pauses.Share())
			}
		}
		if most < 1.0/3 {
			t.Errorf("paused for %v of every %v, for 10 minutes, it never counted more than %.2f of its time as paused", cycle.paused, cycle.paused+cycle.running, most)
		}
	}
}
