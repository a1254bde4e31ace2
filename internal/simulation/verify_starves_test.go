package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/knownbug"
)

// Before relays had to be verified, the host refused for no time at all.
func TestAHostGoesOnServingWhileBothItsRelaysAreVerified(t *testing.T) {
	if knownbug.StillFails(t, "east-host-0 refused for .* after its relays restarted") {
		return
	}
	restartRelaysBesideABusyLayer(t, "east-relay-0", "east-relay-1")
}

func TestAHostGoesOnServingWhileOneOfItsRelaysIsVerified(t *testing.T) {
	t.Parallel()
	restartRelaysBesideABusyLayer(t, "east-relay-0")
}

// The layer is always waiting to cross, and takes a fifth of the bound to do so.
func restartRelaysBesideABusyLayer(t *testing.T, relays ...string) {
	w, _, layer := newLayerWorld(t, 0, 24_000)
	train := func() { w.publish([]*history{layer}) }
	w.run(3*bound, train)
	for _, name := range relays {
		relay := w.named(name)
		for _, p := range partition.All(partitions) {
			w.save(relay, p)
		}
		w.stop(relay)
		w.start(relay)
	}
	host, refused := w.named("east-host-0"), time.Duration(0)
	w.run(5*bound, train, func() {
		if host.serving.Ready(w.clock(host)) != nil {
			refused += step
		}
	})
	if refused > 0 {
		t.Errorf("%s refused for %v after its relays restarted", host.Name, refused)
	}
}
