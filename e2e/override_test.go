package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// forwardWitness looks up the same users again and again, and fails if a host goes backward for one.
type forwardWitness struct {
	cluster
	ids    []uint64
	served map[*local.Process][]uint64
}

func (w forwardWitness) look(host *local.Process) *client.Rows {
	w.t.Helper()
	rows := w.awaitUsers(host, w.ids)
	for i, before := range w.served[host] {
		if rows.Versions[i] < before {
			w.t.Fatalf("%s went back from version %d to %d of user %d", host.Name, before, rows.Versions[i], w.ids[i])
		}
	}
	w.served[host] = rows.Versions
	return rows
}

// awaitOrigins waits until a host serves the origin's values, under the origin's versions.
func (w forwardWitness) awaitOrigins(host *local.Process) {
	w.t.Helper()
	origin := w.origin()
	w.await(func() error {
		got := w.look(host)
		want, err := origin.Read(w.ctx, "users", w.ids)
		for i := 0; err == nil && i < len(want); i++ {
			if !bytes.Equal(got.Value(i), want[i].Value) || got.Found[i] && got.Versions[i] != want[i].Version {
				err = fmt.Errorf("%s has user %d at version %d, and the origin at %d", host.Name, w.ids[i], got.Versions[i], want[i].Version)
			}
		}
		return err
	})
}

func TestAfterAnOverrideHostsGoForwardToWhatTheOriginHasLeft(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Cuttable = []string{"asia", "europe"}, true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	const changed, deleted, added, untouched = 1, 2, 3, 4
	witness := forwardWitness{c, []uint64{changed, deleted, added, untouched}, map[*local.Process][]uint64{}}
	asia, europe := c.Hosts[0], c.Hosts[1]

	// The survivor has these, since no quorum can do without it.
	survivor, others := c.Origins[0], c.Origins[1:]
	others[0].Kill()
	c.publishUsers(trainer, 1, []uint64{changed, deleted, untouched}, nil)
	c.must(others[0].Start())
	c.awaitWhole()

	survivor.Kill()
	c.publishUsers(trainer, 2, []uint64{changed, added}, []uint64{deleted})
	c.awaitEqual(trainer)
	witness.look(asia)
	witness.look(europe)
	c.SetCut("asia", c.Origins, true)
	others[0].Kill()
	others[1].Kill()
	c.must(survivor.Start())
	c.checkStuck(trainer.publisher, "freshet override")
	if output, err := c.command("override", "--accept-data-loss"); err == nil {
		t.Fatalf("the override went ahead before Europe's rows were safe:\n%s", output)
	}
	c.overrideWithoutReopening()
	c.restartOn(nil, others...)
	c.awaitWhole()
	c.mustCommand("reopen")

	// Nothing is published again. Asia comes back only when training has gone on, with other rows.
	witness.awaitOrigins(europe)
	c.publishUsers(newTrainer(c.publisher("restarted")), 3, []uint64{100, 101, 102, 103, 104, 105}, nil)
	c.SetCut("asia", c.Origins, false)
	witness.awaitOrigins(asia)

	c.must(c.AwaitReady(c.ctx))
	c.expectNothingToRepair()
	first := trainer.history[rowName{"users", changed}][0].value
	for _, host := range c.Hosts {
		if rows := witness.look(host); !bytes.Equal(rows.Value(0), first) || !rows.Found[1] || rows.Found[2] || !rows.Found[3] {
			t.Errorf("%s does not serve the survivor's rows: it finds %v", host.Name, rows.Found)
		}
	}

	// Every node has kept the lost rows, in the region that was cut off too.
	lost := []rowName{{"users", changed}, {"users", added}}
	for _, node := range slices.Concat(c.Serving("asia"), c.Serving("europe")) {
		files := strings.Join(slices.Collect(maps.Values(c.contents(c.salvageQuarantined(node)))), "")
		for _, name := range lost {
			if !strings.Contains(files, string(trainer.latest(name).value)) {
				t.Errorf("%s has not set %v aside", node.Name, name)
			}
		}
	}
	c.chooseForDoubtful("import", c.salvageQuarantined(c.Relays["asia"]...), "merge")
	c.must(c.originHas(c.origin(), trainer, "users", []uint64{changed, added, untouched}))
	witness.awaitOrigins(asia)
	witness.awaitOrigins(europe)
}

// learnRestampedVersions adds to a trainer's history the versions that an override has given its rows.
// Each live row must have kept its value, under a higher version.
func (c cluster) learnRestampedVersions(t *trainer) {
	c.t.Helper()
	origin, ids := c.origin(), map[string][]uint64{}
	for name := range t.history {
		if t.latest(name).value != nil {
			ids[name.table] = append(ids[name.table], name.id)
		}
	}
	for table, ids := range ids {
		rows, err := origin.Read(c.ctx, table, ids)
		c.must(err)
		for i, got := range rows {
			name := rowName{table, ids[i]}
			before := t.latest(name)
			if !bytes.Equal(got.Value, before.value) || got.Version <= before.version {
				c.t.Fatalf("%v was at version %d, and is at %d after the override, or has another value", name, before.version, got.Version)
			}
			t.history[name] = append(t.history[name], state{got.Version, before.value})
		}
	}
}
