package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/knownbug"
)

// A region serves a publish, and loses power before any of its folders has noted that. Every folder is kept, and the origin
// is restored from a backup that lacks the publish. In the control the power lasts for two seconds more.
func TestNoHostGoesBackwardAfterItsRegionLostPowerAsItServedALostPublish(t *testing.T) {
	if knownbug.StillFails(t, `(?s)east-\w+-\d went back from version.*--- PASS: \w+/two_seconds_later`) {
		return
	}
	for name, lasts := range map[string]time.Duration{"two seconds later": 2 * time.Second, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWithRestores(t, oneRegionSeed(t))
			w.run(2*time.Second - w.now%time.Second + step) // the folders have just been written
			backup, host := w.backUp(), w.named("east-host-0")
			w.publish(w.rows)
			for isNew := false; !isNew; w.serveAll(host) {
				w.run(step)
				for _, h := range w.rows {
					held, _ := w.read(host, h)
					isNew = isNew || held.Version > backup.version
				}
			}
			w.run(lasts)
			region := w.withRole(replica.Relay, replica.Host)
			for _, n := range region {
				w.stop(n)
			}
			w.restore(backup)
			for _, n := range region {
				w.start(n)
			}
			w.run(target)
			w.serveAllEverywhere()
		})
	}
}

// The only copy that knows is a host's, and the relays start empty. While that host is out of reach, they have all that
// they would have if nothing were lost, as in TestNoHostGoesBackwardAfterEveryCopyThatKnewIsGone.
func TestNoRelayGoesBackwardWhileTheOnlyHostThatKnowsIsOutOfReach(t *testing.T) {
	if knownbug.StillFails(t, `(?s)east-\w+-\d went back from version.*--- PASS: \w+/in_reach`) {
		return
	}
	for name, paused := range map[string]bool{"in reach": false, "out of reach": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWithRestores(t, oneRegionSeed(t))
			w.restore(w.loseSomePublishes())
			w.named("east-host-0").paused = paused
			for _, name := range []string{"east-relay-0", "east-relay-1", "east-host-1"} {
				w.wipe(name)
			}
			w.run(target)
			w.serveAllEverywhere()
		})
	}
}
