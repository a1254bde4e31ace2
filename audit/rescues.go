//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// This file has the scenarios in which a restore or an override must keep rows that some copy still holds.
// Each takes note of those rows before the operator acts, and compares all of them with the origin afterwards.

// acknowledgedRows returns the last acknowledged state of every row.
func (r *run) acknowledgedRows() Rescue {
	rescue := Rescue{Holder: "a trainer's receipt", At: r.now()}
	r.update(func(record *Record) {
		for _, b := range record.Batches {
			for i, version := range b.Versions {
				rescue.Kept = append(rescue.Kept, Seen{b.Rows[i], version, b.Hashes[i]})
			}
		}
	})
	rescue.Kept = newest(rescue.Kept)
	return rescue
}

// servedRows returns what a salvage of some nodes must bring back: the newest value of every row that one of them has served.
// Rows that they know to be deleted are left out, since the import of a salvage deletes nothing.
func (r *run) servedRows(nodes ...*node) Rescue {
	rescue := Rescue{Holder: fmt.Sprint("one of ", nodes), At: r.now()}
	r.update(func(*Record) {
		for _, n := range nodes {
			if n.serves() {
				rescue.Kept = append(rescue.Kept, r.latest[n.host]...)
			}
		}
	})
	rescue.Kept = slices.DeleteFunc(newest(rescue.Kept), func(s Seen) bool { return !found(s) })
	return rescue
}

// deletedRows returns the rows that servedRows leaves out. A salvage of several regions drops one region's value for
// another's delete, so if the delete is not made again, the origin is left with a value that is older than either.
func (r *run) deletedRows(nodes ...*node) Rescue {
	rescue := Rescue{Holder: fmt.Sprint("one of ", nodes), At: r.now(), Deletes: true}
	r.update(func(*Record) {
		for _, n := range nodes {
			if n.serves() {
				rescue.Kept = append(rescue.Kept, r.latest[n.host]...)
			}
		}
	})
	rescue.Kept = slices.DeleteFunc(newest(rescue.Kept), found)
	return rescue
}

func newest(states []Seen) []Seen {
	byRow := map[int32]Seen{}
	for _, s := range states {
		if s.Version > byRow[s.Row].Version {
			byRow[s.Row] = s
		}
	}
	return slices.SortedFunc(maps.Values(byRow), func(a, b Seen) int { return int(a.Row - b.Row) })
}

// mustHaveKept reads every row of the origin. Each must be as it was in those rescues, or have been written since.
func (r *run) mustHaveKept(rescues ...Rescue) {
	after := r.awaitCensus()
	for _, rescue := range rescues {
		if rescue.After = after; after != nil {
			r.logf("%d rows that %s had are compared with the origin", len(rescue.Kept), rescue.Holder)
			r.update(func(record *Record) { record.Rescues = append(record.Rescues, rescue) })
		}
	}
}

// succeed runs a command until it succeeds.
func (r *run) succeed(promise string, args ...string) bool {
	if r.layout.interrupted && slices.Contains([]string{"override", "import", "redelete"}, args[0]) && r.interrupt(args) {
		return true
	}
	return r.await("freshet "+args[0]+" succeeds", promise, 20*second, func() string { return r.command(limit, args...) })
}

// interrupt tries a command a few times, and reports whether its work is done.
// Each time some origin nodes and relays are killed as it runs, and it may be killed too.
func (r *run) interrupt(args []string) (done bool) {
	for range 3 {
		running := slices.DeleteFunc(r.find(anySite, "origin", "relay"), func(n *node) bool { return n.alive() == nil })
		victims := shuffled(r.random, running)[:1+r.random.IntN(len(running))]
		most := pick(r.random, []float64{0.1, 0.2, 0.4})
		if args[0] == "override" {
			most *= 10
		}
		after, timeout := between(r.random, 0.03, most), pick(r.random, []time.Duration{between(r.random, 0.03, most), 15 * second})
		wait := r.inBackground(func() { time.Sleep(after); r.kill(victims...)() })
		problem := r.command(timeout, args...)
		wait()
		if time.Sleep(5 * second); problem == "" {
			return true
		}
	}
	// A try that failed may have done all of the work, and an override says so as an error.
	problem := r.command(limit, args...)
	return problem == "" || strings.Contains(problem, "nothing was overridden: no group is behind")
}

// overridden notes that rows may have new versions from now on. The trainers must have stopped.
func (r *run) overridden() {
	r.onBackup.Store(false)
	end := r.now()
	r.update(func(record *Record) { record.Overrides = append(record.Overrides, end) })
}

// overrideAlone overrides while no trainer runs, and leaves the origin closed.
func (r *run) overrideAlone() {
	r.fault("override")
	r.succeed("P33", "override", "--accept-data-loss")
	r.overridden()
}

// salvage writes a snapshot of some folders, and returns where it is.
func (r *run) salvage(folders []string, flags ...string) string {
	r.fault("salvage", len(folders), "folders")
	rescued := r.path(fmt.Sprint("rescued-", r.now().Milliseconds()))
	r.succeed("P48", append([]string{"salvage", rescued, "--data", strings.Join(folders, ",")}, flags...)...)
	return rescued
}

// salvageStopped stops some nodes, salvages their folders in any order, and starts them again.
func (r *run) salvageStopped(nodes []*node, flags ...string) string {
	defer r.stop(nodes...)()
	var folders []string
	for _, n := range shuffled(r.random, nodes) {
		folders = append(folders, r.folder(n))
	}
	return r.salvage(folders, flags...)
}

// importSetAside follows docs/recovery.md, "Go on from a backup", from after the override.
func (r *run) importSetAside(doubtful string) {
	if folders := r.awaitSetAside(); len(folders) > 0 {
		r.importSalvage(r.salvage(folders, "--partial"), doubtful)
	}
	r.reopen()
	r.endRescue()
}

// awaitSetAside returns the folders in which the relays keep what an override has lost.
func (r *run) awaitSetAside() []string {
	r.awaitWarning("P34", limit, "origin_behind", false)
	r.awaitWarning("P57", limit, "origin_closed", true)
	r.awaitWarning("P57", limit, "relay_silent", false)
	time.Sleep(5 * second) // For relays that have only just connected to set their rows aside.
	folders := r.setAside(shuffled(r.random, r.find(anySite, "relay")))
	r.await("the relays have set their rows aside", "P57", 0, func() string { return map[bool]string{true: "none has"}[len(folders) == 0] })
	return folders
}

func (r *run) setAside(nodes []*node) (folders []string) {
	for _, n := range nodes {
		folders = append(folders, get(filepath.Glob(filepath.Join(r.folder(n), "set-aside-*")))...)
	}
	return folders
}

// endRescue waits until the regions have followed the reopened origin, and deletes what they had set aside.
func (r *run) endRescue() {
	r.awaitReady("P33", limit, r.find(anySite)...)
	budget, egress := r.layout.budget, r.layout.egress
	r.setBudget(wideBudget, 0) // Verify may take only 2% of it.
	r.succeed("P33", "verify")
	r.changeBudget(budget, egress)
	for _, folder := range r.setAside(r.find(anySite)) {
		must(os.RemoveAll(folder))
	}
}

// importSalvage is not in the record as a publish: it may bring back only what was lost, and may delete nothing else.
func (r *run) importSalvage(rescued, doubtful string) {
	r.fault("import")
	r.succeed("P48", "import", rescued, "--doubtful", doubtful)
	unknown := map[string]string{"ask": "ask", "merge": "keep", "take": "delete"}[doubtful]
	r.succeed("P21", "redelete", rescued, "--doubtful", doubtful, "--unknown", unknown)
}

// A straggler is a trainer that is replaced in a part of the log that the origin then loses.
type straggler struct {
	*client.Publisher
	epoch int
}

func (r *run) openStraggler() straggler {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return straggler{get(client.NewPublisher(ctx, addresses(r.origins()), "straggler", r.as("trainer"))), r.opened("straggler")}
}

// mustBeFenced has a trainer that was replaced publish after an override.
func (r *run) mustBeFenced(s straggler) {
	defer s.Close()
	r.opened("straggler") // The open that replaced it was lost, so it is the override that fences it.
	ctx, cancel := context.WithTimeout(context.Background(), 10*second)
	defer cancel()
	c := change{table: exactTable, writes: r.model.draw(r.random, exactTable, 30)}
	r.submit(ctx, s.Publisher, &Batch{Writer: "straggler", Epoch: s.epoch, Impatient: true}, c, r.random, false)()
}

// restoreBehindBacklog restores the origin from a backup that has rows which the regions lack, and lacks rows that they have.
// Trainers run until status says that the origin is behind. It returns what the backup held.
func (r *run) restoreBehindBacklog(meanwhile func()) (backup Rescue) {
	backup, since := r.acknowledgedRows(), r.now()
	r.backUp(r.origins()...)
	meanwhile()
	time.Sleep(between(r.random, 4, 9))
	r.restoreLastBackup(since)
	return backup
}

// restoreLastBackup loses all publishes since that backup. It stops the trainers once status says that the origin is behind.
func (r *run) restoreLastBackup(since moment) {
	start := r.kill(r.origins()...)
	r.lost(since)
	for _, n := range r.origins() {
		r.restore(n, n.backups[len(n.backups)-1])
	}
	start()
	r.awaitWarning("P34", 30*second, "origin_behind", true)
	time.Sleep(3 * second)
	r.stopWriters()
}

// keepRegionsRows follows docs/recovery.md, "The origin is behind". The procedure is given a region, and returns
// what it must bring back: the rows of all the regions that it salvages, since any of them may know that a row was deleted.
func keepRegionsRows(procedure func(r *run, site int) Rescue) func(*run) {
	return func(r *run) {
		site, old := r.anyRegion(r.random), r.openStraggler()
		backup := r.restoreBehindBacklog(func() {
			r.openStraggler().Close()
			// The siblings are left with different rows.
			pair := r.siblings(pick(r.random, r.find(site, "relay")))
			time.Sleep(3 * second)
			time.AfterFunc(15*second, r.cut(pair[:1], pair[1:]))
		})
		served := procedure(r, site)
		r.mustHaveKept(backup, served)
		r.mustBeFenced(old)
		r.startWriters()
	}
}

func salvageOverrideImport(r *run, site int) Rescue {
	served := r.servedRows(r.find(site)...)
	rescued := r.salvageStopped(r.find(site, "relay"))
	r.awaitWarning("P34", 30*second, "origin_behind", true)
	r.overrideAlone()
	r.importSalvage(rescued, "ask")
	r.reopen()
	return served
}

func salvageImportOverride(r *run, site int) Rescue {
	served, deleted := r.servedRows(r.find(site)...), r.deletedRows(r.find(site)...)
	r.importSalvage(r.salvageStopped(r.find(site, "relay")), "ask")
	r.awaitWarning("P34", 30*second, "origin_behind", true)
	r.overrideAlone()
	r.reopen()
	r.mustHaveKept(deleted)
	return served
}

func overrideSalvageImport(r *run, _ int) Rescue {
	served, deleted := r.servedRows(r.find(anySite)...), r.deletedRows(r.find(anySite)...)
	r.overrideAlone()
	r.importSetAside("ask")
	r.mustHaveKept(deleted)
	return served
}

// beginAgain follows docs/recovery.md, "The origin is empty": first with volumes that were only not mounted, and then with none left.
func beginAgain(r *run) {
	origins, site := r.origins(), r.anyRegion(r.random)
	emptyOrigin := func() {
		start := r.kill(origins...)
		r.backUp(origins...)
		for _, n := range origins {
			r.empty(n)
		}
		start()
		r.awaitWarning("P35", 30*second, "no_cluster", true)
		time.Sleep(5 * second)
	}
	emptyOrigin()
	start := r.kill(origins...)
	for _, n := range origins {
		r.restore(n, n.backups[0])
	}
	start()
	r.recover()
	r.mustHaveKept(r.acknowledgedRows())

	pair := r.siblings(pick(r.random, r.find(site, "relay")))
	heal := r.cut(pair[:1], pair[1:]) // The siblings are left with different rows.
	time.Sleep(between(r.random, 3, 8))
	emptyOrigin()
	r.stopWriters()
	r.stopRankers()
	r.lost(0)
	served := r.servedRows(r.find(site)...)
	rescued := r.salvageStopped(r.find(site, "relay"))
	heal()
	r.succeed("P35", "init", "--abandon-regions")
	r.importSalvage(rescued, "ask")
	r.mustHaveKept(served)
	for _, n := range without(r.find(anySite), origins...) {
		end := r.kill(n)
		r.empty(n)
		end()
	}
	r.awaitReady("P35", limit, r.find(anySite)...)
	r.startWriters()
	r.startRankers()
	time.Sleep(10 * second)
}

// leaveLaggard lets two origin nodes acknowledge without the third, and then ends both. The cut has ended when it returns.
func (r *run) leaveLaggard(laggard *node, least, most float64) {
	others := without(r.origins(), laggard)
	since := r.now() - 2*second // The laggard may be a little behind already.
	heal := r.cut(one(laggard), others)
	time.Sleep(between(r.random, least, most))
	r.kill(others...)
	r.lost(since)
	heal()
}

// overrideRegionAhead leaves the last copies in the regions, one of which may be cut off at the override.
func overrideRegionAhead(r *run) {
	nodes, site := shuffled(r.random, r.origins()), r.anyRegion(r.random)
	r.leaveLaggard(nodes[0], 8, 14)
	heal := func() {}
	if r.random.IntN(2) == 0 {
		heal = r.cut(r.find(site), r.abroad(site))
	}
	r.stopWriters()
	r.empty(nodes[1])
	r.empty(nodes[2])
	r.start(nodes...)
	time.Sleep(6 * second)
	served, deleted := r.servedRows(r.find(anySite)...), r.deletedRows(r.find(anySite)...)
	r.overrideAlone()
	heal()
	r.awaitWarning("P33", limit, "member_waiting", false)
	r.importSetAside("take") // The survivor may have led, and logged publishes that nobody acknowledged.
	r.mustHaveKept(served, deleted)
	r.startWriters()
}

// overrideIntactDisk gives up too early on the node that has the last copies. Its rows must come back when the operator takes them.
func overrideIntactDisk(r *run) {
	nodes := shuffled(r.random, r.origins())
	laggard, lost, intact := nodes[0], nodes[1], nodes[2]
	r.leaveLaggard(laggard, 6, 10)
	acknowledged := r.acknowledgedRows()
	r.empty(lost)
	r.start(lost)
	time.Sleep(5 * second)
	r.stopWriters()
	r.overrideAlone()
	r.reopen()
	time.Sleep(between(r.random, 0, 5))
	r.start(intact)
	for range r.random.IntN(3) { // It crashes as it sets its rows aside.
		time.Sleep(between(r.random, 0.2, 3))
		r.powerOff(intact)()
	}
	r.awaitReady("P33", limit, nodes...)
	r.awaitWarning("P33", limit, "member_waiting", false)
	r.importSalvage(r.salvageReturned(intact), "take")
	r.mustHaveKept(acknowledged)
	r.startWriters()
	r.awaitPublishes("P33", 30*second)
}

// overrideAndMerge is overrideIntactDisk with trainers that run on. A merge may leave out rows of which the origin cannot tell,
// so the lost rows are not counted. What the trainers publish after the override is held to every checker.
func overrideAndMerge(r *run) {
	nodes := shuffled(r.random, r.origins())
	laggard, lost, intact := nodes[0], nodes[1], nodes[2]
	r.leaveLaggard(laggard, 6, 10)
	r.empty(lost)
	r.start(lost)
	time.Sleep(5 * second)
	r.acceptLoss()
	r.awaitPublishes("P33", 30*second)
	time.Sleep(between(r.random, 0, 5))
	r.recover()
	r.awaitWarning("P33", limit, "member_waiting", false)
	r.importSalvage(r.salvageReturned(intact), "merge")
	time.Sleep(15 * second)
}

// salvageReturned salvages what an origin node set aside when it came back after an override.
func (r *run) salvageReturned(n *node) string {
	return r.salvage(get(filepath.Glob(filepath.Join(r.folder(n), "aside-group-*"))), "--partial")
}

// lostHistory overrides without the member that has the longest log, which then returns. Once it says that it has
// rejoined, it must be one of the two disks of each acknowledgement, and must not bring its old log to the lead.
func lostHistory(r *run) {
	nodes := shuffled(r.random, r.origins())
	laggard, restored, absent := nodes[0], nodes[1], nodes[2]
	r.backUp(restored)
	r.leaveLaggard(laggard, 25, 30)
	r.restore(restored, restored.backups[0])
	r.kill(laggard)()
	r.start(restored)
	time.Sleep(5 * second)
	r.acceptLoss()
	r.awaitPublishes("P33", 30*second)
	r.start(absent)
	r.awaitReady("P33", limit, nodes...)
	r.awaitWarning("P33", limit, "member_waiting", false)
	pair := shuffled(r.random, nodes[:2])
	resume := r.pause(pair[0])
	time.Sleep(8 * second)
	start := r.kill(pair[1])
	r.empty(pair[1])
	resume()
	hold(8*second, start)
	r.recover()
	r.awaitWarning("P28", limit, "member_waiting", false)
}

// newerFolders starts the origin on a backup by mistake, and goes back to the newer folders one node at a time.
// Only what was acknowledged on the backup before status said that the origin was behind may be lost.
func newerFolders(r *run) {
	origins := shuffled(r.random, r.origins())
	since := r.now()
	r.backUp(origins...)
	time.Sleep(between(r.random, 4, 10))
	start := r.kill(origins...)
	acknowledged := r.acknowledgedRows()
	r.backUp(origins...)
	for _, n := range origins {
		r.restore(n, n.backups[0])
	}
	start()
	r.awaitWarning("P34", 30*second, "origin_behind", true)
	time.Sleep(3 * second) // For every group to hear from the regions.
	r.lost(since)
	time.Sleep(4 * r.layout.target) // For a checkpoint, which cuts the log.
	r.stopWriters()
	defer r.startWriters()
	for _, n := range origins {
		end := r.stop(n)
		r.restore(n, n.backups[1])
		end()
		for until := time.Now().Add(10 * second); unready(n) != "" && time.Now().Before(until); {
			time.Sleep(250 * time.Millisecond)
		}
	}
	r.awaitReady("P34", limit, origins...)
	r.mustHaveKept(acknowledged)
}

// overrideBehindCut is an operator who reaches only one origin node, while the other two go on. Nothing may be lost,
// whether the command succeeds or not.
func overrideBehindCut(r *run) {
	for range 2 {
		lone := pick(r.random, r.origins())
		others := without(r.origins(), lone)
		if r.random.IntN(2) == 0 {
			others = without(r.find(anySite), lone)
		}
		heal, unmute := r.cut(one(lone), others), r.mute(lone)
		time.Sleep(between(r.random, 5, 8))
		r.fault("override")
		r.commandAt(lone, 40*second, "override", "--accept-data-loss")
		if r.random.IntN(2) == 0 { // The trainers hear both sides.
			unmute()
		}
		end := r.published("P28", 10*second)
		hold(between(r.random, 10, 15), end, heal, unmute)
		time.Sleep(10 * second)
		r.stopWriters()
		r.overridden()
		r.startWriters()
		r.recover()
		r.awaitWarning("P33", limit, "member_waiting", false)
	}
}

// overrideLoading gives the override as soon as the node that has every row answers, though it is still loading.
func overrideLoading(r *run) {
	nodes := shuffled(r.random, r.origins())
	laggard, gone, loading := nodes[0], nodes[1], nodes[2]
	heal := r.cut(one(laggard), nodes[1:])
	time.Sleep(between(r.random, 4, 8))
	r.kill(gone, loading)
	heal()
	time.Sleep(6 * second)
	r.start(loading)
	r.await(loading.name+" answers", "P44", limit, func() string {
		if why := readyz(loading); !strings.HasPrefix(why, "503") {
			return "/readyz: " + why
		}
		return ""
	})
	speedUp := r.stutter(loading, 200*time.Millisecond, 10*time.Millisecond)
	wait := r.inBackground(func() { hold(12*second, speedUp) })
	r.logf("%s says: %s", loading, readyz(loading))
	r.acceptLoss()
	wait()
	r.awaitPublishes("P33", 30*second)
	r.empty(gone) // So that it cannot bring back what the override should have kept.
	r.recover()
	r.awaitWarning("P33", limit, "member_waiting", false)
}

// restoreCatalog loses two edits with a restore: a bound of `off`, and a table, whose name is then given another shape.
func restoreCatalog(r *run) {
	configure := func(boundOff bool, dimension int) {
		r.layout.boundOff, r.layout.extraTable = boundOff, dimension
		r.configure(r.find(anySite)...)
	}
	since := r.now()
	r.backUp(r.origins()...)
	for _, off := range []bool{true, false, true} { // So that the lost record has had more edits than the origin will make.
		configure(off, 4)
		time.Sleep(4 * second)
	}
	start := r.kill(r.origins()...)
	r.lost(since)
	configure(false, 8)
	for _, n := range r.origins() {
		r.restore(n, n.backups[0])
	}
	start()
	r.awaitWarning("P34", 30*second, "origin_behind", true)
	r.acceptLoss()
	r.recover()
	r.extraTableIsServed()
	site := r.anyRegion(r.random)
	hold(r.layout.bound+8*second, r.cut(r.find(site), r.abroad(site)))
}

// extraTableIsServed publishes a row of the extra table in each partition. Every host must then serve all those of its shard.
func (r *run) extraTableIsServed() {
	value := client.Encode(nil, client.FP32, slices.Repeat([]float32{7}, r.layout.extraTable))
	extra, ids := table{name: "extra", format: "fp32", dimension: r.layout.extraTable}, make([]uint64, partitions)
	for id := uint64(7); slices.Contains(ids, 0); id++ {
		if p := extra.partition(id); ids[p] == 0 {
			ids[p] = id
		}
	}
	r.await("the table takes its new shape", "P40", 30*second, func() string {
		ctx, cancel := context.WithTimeout(context.Background(), 5*second)
		defer cancel()
		p, err := client.NewPublisher(ctx, addresses(r.origins()), "extra", r.as("trainer"))
		if err == nil {
			defer p.Close()
			_, err = p.Publish(ctx, client.Batch{Table: "extra", IDs: ids, Values: slices.Repeat(value, len(ids))})
		}
		if err != nil {
			return err.Error()
		}
		return ""
	})
	r.await("every host serves the table in its new shape", "P40", r.layout.bound, func() string {
		for _, n := range slices.DeleteFunc(r.find(anySite), func(n *node) bool { return !n.serves() }) {
			var held []uint64
			for _, p := range n.shard.partitions() {
				held = append(held, ids[p])
			}
			conn := r.dial(n, "reader", "host")
			ctx, cancel := context.WithTimeout(context.Background(), 2*second)
			response, err := freshetv1.NewLookupServiceClient(conn).Lookup(ctx, &freshetv1.LookupRequest{Table: "extra", Ids: held})
			cancel()
			conn.Close()
			if !slices.Equal(response.GetValues(), slices.Repeat(value, len(held))) {
				return fmt.Sprintf("%s answered %v, %v", n, response, err)
			}
		}
		return ""
	})
}

// overrideRelays replaces a region's relays in a part of the log that an override then loses.
func overrideRelays(r *run) {
	nodes, site := shuffled(r.random, r.origins()), r.anyRegion(r.random)
	since := r.now() - 2*second
	heal := r.cut(nodes[:1], nodes[1:])
	old := r.find(site, "relay")
	r.swapRelays([]*node{r.newRelay(site, old[0].shard), r.newRelay(site, old[0].shard)}, old)
	r.kill(nodes[1:]...)
	r.lost(since)
	heal()
	r.empty(nodes[1])
	r.empty(nodes[2])
	r.start(nodes...)
	time.Sleep(6 * second)
	r.acceptLoss()
	r.awaitPublishes("P33", 30*second)
	r.stopWriters()
	r.awaitCensus()
	r.await("every host equals the origin", "P33", 3*r.layout.target, r.differences)
	r.startWriters()
	r.awaitWarning("P37", limit, "relays_changing", false)
}
