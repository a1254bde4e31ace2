package simulation

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// A relay that the importer feeds has no session with the third, which is no sign that the third would refuse it.
func TestOneOfThreeRelaysGetsItsImportBackAfterARestart(t *testing.T) {
	tried := false
	eachRecorded(t, func(w *world, relays []*node, _ *node) {
		if len(w.regions) > 1 {
			return // they would only take longer
		}
		tried = true
		w.listRelays("east", 0, 1, 2)
		w.run(5*target, w.train)
		holders, _ := relays[0].replica.Holders(0)
		preferred := w.named(holders.Importers[0])
		w.stop(preferred)
		w.run(target, w.train)
		w.start(preferred)
		w.run(3*target, w.train)
		status := preferred.replica.Copy(partition.BaseModel.Copy(0)).Status(w.clock(preferred))
		if len(holders.Importers) != 3 || status.ImportsFrom == "" {
			w.fatalf("%s comes first of %v, and does not import", preferred.Name, holders.Importers)
		}
	})
	if !tried {
		t.Error("no world had a single region")
	}
}
