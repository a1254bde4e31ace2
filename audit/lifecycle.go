//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/audit/lifecycle"
)

// operatedModels are the two that package lifecycle writes. The usual writers train base meanwhile, and it is checked as in any run.
var operatedModels = [2]string{"news", "shop"}

func withOperatedModels(l *layout) {
	l.origins, l.shards, l.hostShards = 4, 1, 0
	l.operatedTables = [2]string{lifecycle.Tables, lifecycle.Tables}
}

func (l *layout) operatedConfiguration() string {
	text := "models:\n"
	for i, name := range operatedModels {
		text += fmt.Sprintf("  - {name: %s, share: 10%%, staleness: {target: 20s, bound: 15m}, tables: %s}\n", name, l.operatedTables[i])
	}
	return text
}

func playLifecycle(r *run) {
	must(os.Mkdir(r.path("lifecycle"), 0o755))
	wait := r.inBackground(func() { // A breach ends the goroutine.
		lifecycle.Play(r.ctx, &operated{r: r}, lifecycle.Options{
			Seed: r.seed, Rounds: 1, Age: 70, Models: operatedModels,
			Folder: r.path("lifecycle"), History: r.layout.history, RestorePeriod: restorePeriod,
		})
	})
	wait()
}

// operated is a run as a lifecycle.Cluster.
type operated struct {
	r      *run
	backup Rescue   // The rows of base in the last backup.
	held   []Rescue // Those that the regions had at the restore.
}

func (o *operated) Origins() []string               { return addresses(o.r.origins()) }
func (o *operated) As(role string) grpc.DialOption  { return o.r.as(role) }
func (o *operated) Logf(format string, args ...any) { o.r.logf(format, args...) }

func (o *operated) Relays() map[string][]string {
	byRegion := map[string][]string{}
	for site := 1; site <= o.r.layout.regions; site++ {
		byRegion[sites[site]] = addresses(o.r.find(site, "relay"))
	}
	return byRegion
}

func (o *operated) Hosts() []string {
	return addresses(slices.DeleteFunc(o.r.find(anySite), func(n *node) bool { return !n.serves() }))
}

func (o *operated) Fatalf(format string, args ...any) {
	o.r.logf(format, args...)
	o.r.update(func(record *Record) {
		record.Lifecycle = fmt.Sprintf("at %s, ", seconds(o.r.now())) + fmt.Sprintf(format, args...)
	})
	runtime.Goexit()
}

func (o *operated) Command(args ...string) error {
	o.r.fault(args[0])
	if problem := o.r.command(limit, args...); problem != "" {
		return errors.New(problem)
	}
	return nil
}

func (o *operated) SetTables(model, tables string) {
	o.r.layout.operatedTables[slices.Index(operatedModels[:], model)] = tables
	o.r.configure(o.r.find(anySite)...)
}

func (o *operated) BackUp() {
	o.backup = o.r.acknowledgedRows()
	o.r.backUp(o.r.origins()...)
}

func (o *operated) Restore() []string {
	r := o.r
	r.restoreLastBackup(o.backup.At)
	o.held = []Rescue{r.servedRows(r.find(anySite)...), r.deletedRows(r.find(anySite)...)}
	r.overrideAlone()
	return r.awaitSetAside()
}

func (o *operated) EndRescue() {
	o.r.endRescue()
	o.r.mustHaveKept(append(o.held, o.backup)...)
	o.r.startWriters()
}

func (o *operated) MoveGroups(random *rand.Rand) {
	nodes := shuffled(random, o.r.origins())
	if !o.r.moveSeats(nodes[1:], "drain", nodes[0].name) || !o.r.moveSeats(nodes, "rebalance") {
		o.Fatalf("failed: a move did not end")
	}
}

func (o *operated) ReplaceRelay(random *rand.Rand) {
	old := pick(random, o.r.find(anySite, "relay"))
	if !o.r.swapRelays(one(o.r.newRelay(old.site, old.shard)), one(old)) {
		o.Fatalf("failed: a change of relays did not end")
	}
}

func (o *operated) Crash(random *rand.Rand) {
	nodes := shuffled(random, o.r.find(anySite))
	o.r.powerOff(nodes[:1+random.IntN(len(nodes))]...)()
	o.r.recover()
}
