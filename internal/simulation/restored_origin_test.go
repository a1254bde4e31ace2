package simulation

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// restoring is the part of a world in which the origin can go back to a backup.
type restoring struct {
	// restores says that relays and hosts keep what they need for that, and that origin nodes go by package lineage.
	restores bool
	// seals says that the origin seals its versions, as it does once it has a key, and has cold starts.
	// Without that, a world shows what holds even if the operator answers each restore with a false `freshet resume`.
	seals bool
	// cold says that no member has been witnessed since the last cold start.
	cold bool
	// newer is the origin that the backup has replaced, until the operator has chosen. backedUp is the backup's last version.
	newer    *origin
	backedUp row.Version
	// alarmsUntil is when nodes must have stopped saying that the origin has lost publishes.
	alarmsUntil time.Duration
	// unaware is a region that cannot know that it is stale, as when it has never seen the lost publishes.
	unaware string
	// offRecord are relays that follow the restored origin's new versions, of which the record knows nothing.
	offRecord []*node
	// liars claim to have had a mark far above the origin's.
	liars []*node
}

// newWorldWithRestores returns a world in which every node has every row.
func newWorldWithRestores(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	w.caches, w.restores = true, true
	for _, n := range w.nodes {
		w.wipe(n.Name)
	}
	w.run(time.Second)
	w.publish(w.rows)
	w.converge()
	return w
}

// backUp returns the origin as it is now.
func (w *world) backUp() origin {
	backup := w.origin
	backup.log = slices.Clone(w.log)
	return backup
}

// restartOriginOn replaces the origin's log, and restarts its nodes with nothing else.
func (w *world) restartOriginOn(from origin) {
	from.leader, from.wallClock = nil, w.wallClock
	w.origin, w.cold = from, w.seals
	for _, n := range w.withRole(replica.Origin) {
		w.stop(n)
		n.disk, n.images = disk.NewMemory(), nil
		w.start(n)
	}
}

func (w *world) restore(backup origin) {
	w.logf("the origin goes back from %d to a backup at %d", w.version, backup.version)
	w.newer, w.backedUp = new(w.backUp()), backup.version
	w.restartOriginOn(backup)
}

// returnToNewerFolders is the first remedy. The second is an override.
func (w *world) returnToNewerFolders() {
	w.logf("the origin returns to its newer folders")
	w.restartOriginOn(*w.newer)
	w.endRestore()
}

func (w *world) endRestore() {
	if w.newer != nil {
		w.newer, w.alarmsUntil = nil, w.now+time.Hour
	}
}

// expectsAlarms reports whether a node may have reason to say that the origin has lost publishes.
func (w *world) expectsAlarms() bool {
	return w.newer != nil || w.now < w.alarmsUntil || w.liars != nil
}

// reviewClaims is what a ledger does with each confirmation. In every world, it must find no witness to a loss that never was.
func (w *world) reviewClaims(n *node) {
	now := w.clock(n)
	n.lineage.Confirm(w.version, now)
	doubts, halted := n.lineage.Review(now, n.exporter.Testimonies(0))
	if len(doubts) > 0 && w.newer == nil && w.liars == nil {
		w.fatalf("%s finds that it is behind %v, though it has lost nothing", n.Name, n.lineage.Ahead(now))
	}
	for _, p := range partition.All(partitions) {
		n.exporter.Copy(n.copyID(p)).SetWitnesses(now, doubts, halted || n.lineage.Unwitnessed() != nil)
	}
	n.lineage.SetFeeding(w.seals && n == w.leader)
	if w.seals && n == w.leader && n.lineage.WantsKey() {
		w.log = append(w.log, entry{key: &lineage.Key{1}})
	}
	for _, witness := range n.lineage.Unrecorded() {
		if n == w.leader {
			w.log = append(w.log, entry{witness: &witness})
		}
	}
	if w.seals {
		w.followRelays(n)
	}
}

// witnesses lists those in the log since its last override.
func (w *world) witnesses() (all []lineage.Witness) {
	for _, e := range w.log {
		if e.override {
			all = nil
		} else if e.witness != nil && !slices.ContainsFunc(all, func(earlier lineage.Witness) bool { return earlier.Relay == e.witness.Relay }) {
			all = append(all, *e.witness)
		}
	}
	return all
}

// lossIsSure reports whether the log, since its last override, has a good seal or two witnesses. Hearsay counts unless the origin seals.
func (w *world) lossIsSure() bool {
	proved, relays := false, map[string]bool{}
	for _, e := range w.log {
		if e.override {
			proved, relays = false, map[string]bool{}
		} else if e.witness != nil && !(w.seals && e.witness.Hearsay) {
			proved, relays[e.witness.Relay] = proved || e.witness.Proved, true
		}
	}
	return proved || len(relays) >= exporter.WitnessesToHalt
}

// mustKeepDisk spares the relays of a region of which the origin does not yet know that it is ahead. Nobody else might know.
func (w *world) mustKeepDisk(n *node) bool {
	inRegion := func(witness lineage.Witness) bool { return witness.Region == n.Site }
	return w.newer != nil && n.Role == replica.Relay && !slices.ContainsFunc(w.witnesses(), inRegion)
}

// halted reports whether the leader would refuse a publish.
func (w *world) halted() bool { return w.leader.lineage.Halted(w.clock(w.leader)) != nil }

// publishOntoBackup takes the restored origin's versions past the lost ones, whenever it would acknowledge a publish.
func (w *world) publishOntoBackup() {
	if w.leader == nil || w.leader.applied < len(w.log) || w.halted() {
		return
	}
	if w.lossIsSure() {
		w.fatalf("%s would acknowledge a publish, though %v are ahead of it", w.leader.Name, w.witnesses())
	}
	w.publish(nil)
}

// saveLostRows does what package regional does for that.
func (w *world) saveLostRows(n *node) {
	if w.now%time.Second == 0 {
		_ = n.cache.SaveKnown(n.replica.Known()) // the disk may be full
		seals, _ := n.replica.Seals()
		_ = n.cache.SaveSeals(seals)
	}
	open := func(name string) (disk.FS, error) {
		if n.quarantined[name] == nil {
			n.quarantined[name] = disk.NewMemory()
		}
		return n.quarantined[name], nil
	}
	for held := range n.replica.Copies {
		if n.Role == replica.Host {
			held.KeepIfWanted(func() bool { return n.cache.Keep(held.ID) })
		}
		if err := held.QuarantineIfWanted(func(state, outgrown string) error {
			return n.cache.Quarantine(held.ID, state, outgrown, n.replica.Overrides(), n.serving.Copy(held.ID), open)
		}); err != nil {
			w.fatalf("%s: %v", n.Name, err)
		}
	}
}

// lostRow is a state of a row that the origin lacks, and that a node held in one of its lives.
type lostRow struct {
	holder      *node
	incarnation uint64
	*history
	version row.Version
}

func (w *world) lostRows() (lost []lostRow) {
	for _, n := range w.withRole(replica.Relay, replica.Host) {
		for _, h := range w.rows {
			if n.replica == nil {
				break
			}
			if held, _ := w.read(n, h); !held.Deleted() && held.Version > w.backedUp {
				lost = append(lost, lostRow{n, n.Incarnation, h, held.Version})
			}
		}
	}
	return lost
}

// checkQuarantined fails if a node that has run throughout has let an override replace a lost row that it had not quarantined.
func (w *world) checkQuarantined(lost []lostRow) {
	saved := map[*node][]*rowset.Set{}
	for _, n := range w.withRole(replica.Relay, replica.Host) {
		for _, name := range slices.Sorted(maps.Keys(n.quarantined)) {
			for _, p := range partition.All(partitions) {
				err := checkpoint.ReadPartition(n.quarantined[name], ownerOf(n), n.cache.ClusterID(), partition.BaseModel.Copy(p), func(r io.Reader) error {
					rows, err := rowset.Load(r)
					saved[n] = append(saved[n], rows)
					return err
				})
				if err != nil && !errors.Is(err, fs.ErrNotExist) {
					w.fatalf("%s: %v", n.Name, err)
				}
			}
		}
	}
	for _, r := range lost {
		has := func(rows *rowset.Set) bool {
			held := rows.Get(rows.Existing(r.table), r.key)
			position := r.at(held.Version)
			return held.Version >= r.version && held.Version.Era() == r.version.Era() && slices.Equal(held.Value, r.states[position].value)
		}
		if r.holder.Incarnation == r.incarnation && !slices.ContainsFunc(saved[r.holder], has) {
			w.fatalf("%s held %v at the lost version %d, and has not set it aside", r.holder.Name, r.history, r.version)
		}
	}
	for _, sets := range saved {
		for _, rows := range sets {
			rows.Close()
		}
	}
}

// loseSomePublishes has every node serve new values of all rows, which a backup then lacks. It returns that backup.
func (w *world) loseSomePublishes() origin {
	backup := w.backUp()
	w.publish(w.rows)
	w.converge()
	w.run(2 * time.Second)
	w.serveAllEverywhere()
	return backup
}

func (w *world) serveAllEverywhere() {
	for _, n := range w.withRole(replica.Relay, replica.Host) {
		if n.running() {
			w.serveAll(n)
		}
	}
}

func TestFaultsWhileTheOriginIsRestoredFromBackups(t *testing.T) { eachSeed(t, runRestoreFromBackup) }

func TestAHostQuarantinesItsRowsBeforeAnOverrideDropsTheirTable(t *testing.T) {
	runRestoreFromBackup(t, 589)
}

func TestARelayConvergesAfterFaultsAroundAnOverride(t *testing.T) {
	for _, seed := range []uint64{127, 527} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runRestoreFromBackup(t, seed) })
	}
}

func runRestoreFromBackup(t *testing.T, seed uint64) {
	newWorldWithRestores(t, seed).restoreAmidFaults()
}

func (w *world) restoreAmidFaults() {
	backup := w.loseSomePublishes()
	w.run(w.between(0, target), w.train) // so that the copies differ in how much they have
	w.restore(backup)
	trainer := pick(w.random, w.publishOntoBackup, func() {})
	w.run(w.between(0, 3*bound), trainer, w.maybeFault)
	w.serveAllEverywhere()

	var lost []lostRow
	if w.chance(0.3) {
		w.returnToNewerFolders()
	} else {
		lost = w.lostRows()
		w.override(0)
	}
	w.run(bound, w.train, w.maybeFault)
	w.heal()
	w.run(target, w.train, w.resumeForEmptiedRelays)
	w.converge()
	w.expectWitnessed()
	w.serveAllEverywhere()
	w.checkQuarantined(lost)
}

// resumeForEmptiedRelays is an operator who stands in only for relays that have lost their folders. Any other wait must end by itself.
func (w *world) resumeForEmptiedRelays() {
	if !w.cold || w.leader == nil {
		return
	}
	_, wait := w.leader.lineage.ColdStart()
	if len(wait.Emptied) > 0 && len(wait.Absent) == 0 {
		w.mustResume()
	}
}

// twoRegions returns the first such world that is small.
func twoRegions(t *testing.T, mesh bool) *world {
	for seed := uint64(1); ; seed++ {
		if trial := newWorld(t, seed); len(trial.regions) == 2 && trial.mesh == mesh && len(trial.rows) < 300 {
			return newWorldWithRestores(t, seed)
		}
	}
}

func (w *world) expectRefusing(names ...string) {
	for _, name := range names {
		n := w.named(name)
		for _, p := range partition.All(partitions) {
			if n.serving.Copy(partition.BaseModel.Copy(p)).Ready(w.clock(n)) == nil {
				w.fatalf("%s answers for partition %d", name, p)
			}
		}
	}
}

func (w *world) expectAnswering(names ...string) {
	for _, name := range names {
		if err := w.named(name).serving.Ready(w.clock(w.named(name))); err != nil {
			w.fatalf("%s: %v", name, err)
		}
	}
}

// awaitWitness runs until the log has recorded a relay that is ahead. A relay may need
// its connection's timeout to notice that the origin has restarted, and then has half as long again.
func (w *world) awaitWitness() {
	deadline := w.now + silence + silence/2
	for !slices.ContainsFunc(w.log, func(e entry) bool { return e.witness != nil }) {
		if w.now > deadline {
			w.fatalf("no relay was recorded as a witness")
		}
		w.run(step)
	}
}

// The west is stopped while the publishes are made, so only one relay is ever seen to be ahead. Then that loses its folder too.
func TestOneWitnessStopsItsOwnRegionAndNoOther(t *testing.T) {
	for name, mesh := range map[string]bool{"direct": false, "mesh": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := twoRegions(t, mesh)
			west := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.Site != "west" })
			east := []string{"east-relay-0", "east-relay-1", "east-host-0", "east-host-1"}
			backup := w.backUp()
			for _, n := range west {
				w.stop(n)
			}
			w.publish(w.rows)
			w.run(2 * target)
			w.serveAllEverywhere()
			w.stop(w.named("east-relay-1"))
			w.restore(backup)
			w.awaitWitness()
			for _, name := range east {
				w.wipe(name)
			}
			w.restartOriginOn(w.backUp())
			w.unaware = "west"
			for _, n := range west {
				w.start(n)
			}
			w.run(4 * bound)
			w.expectRefusing(east...)
			w.expectAnswering("west-relay-0", "west-relay-1", "west-host-0", "west-host-1")
			if w.halted() {
				w.fatalf("one relay has stopped publishes")
			}
			w.override(0)
			w.converge()
			w.serveAllEverywhere()
		})
	}
}

// Of all nodes, one host is left that knows. Its relays and the other host start empty.
func TestAHostThatIsAheadKeepsItsRestartedRegionFromGoingBackward(t *testing.T) {
	for name, remedy := range map[string]func(*world){"newer folders": (*world).returnToNewerFolders, "override": func(w *world) { w.override(0) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorldWithRestores(t, oneRegionSeed(t))
			w.restore(w.loseSomePublishes())
			emptied := []string{"east-relay-0", "east-relay-1", "east-host-1"}
			for _, name := range emptied {
				w.wipe(name)
			}
			w.run(3 * bound)
			w.expectRefusing(emptied...)
			if w.halted() {
				w.fatalf("a host has stopped publishes")
			}
			remedy(w)
			w.converge()
			w.serveAllEverywhere()
		})
	}
}

func TestAHostSavesLostRowsAtItsFirstSightOfTheBackup(t *testing.T) {
	for name, trains := range map[string]bool{"idle": false, "training": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorldWithRestores(t, oneRegionSeed(t))
			w.restore(w.loseSomePublishes())
			host, relay := w.named("east-host-0"), w.named("east-relay-0")
			w.wipe("east-relay-0")
			w.wipe("east-relay-1")
			w.offRecord = w.withRole(replica.Relay)
			for relay.replica.Copy(partition.BaseModel.Copy(0)).Position().Highest == 0 {
				w.run(step, func() {
					if trains {
						w.publishOntoBackup()
					}
				})
			}
			w.run(3 * time.Second)
			w.stop(host)
			w.start(host)
			for _, h := range w.rows {
				if _, position := w.read(host, h); position != len(h.states)-1 {
					w.fatalf("the host has lost the last copy of %v", h)
				}
			}
		})
	}
}

// The relays are empty, so the origin feeds them. Its versions pass the host's, and only their terms show that the logs differ.
func TestAHostTakesNothingFromARelayOfAnotherLog(t *testing.T) {
	t.Parallel()
	w := newWorldWithRestores(t, oneRegionSeed(t))
	w.restore(w.loseSomePublishes())
	host, relay := w.named("east-host-0"), w.named("east-relay-0")
	w.wipe("east-relay-0")
	w.wipe("east-relay-1")
	w.offRecord = w.withRole(replica.Relay)
	lost := host.replica.Copy(partition.BaseModel.Copy(0)).Position().Highest
	w.run(bound, w.publishOntoBackup)
	if relay.replica.Copy(partition.BaseModel.Copy(0)).Position().Highest <= lost {
		w.fatalf("the relay has not passed the host")
	}
	if got := host.replica.Copy(partition.BaseModel.Copy(0)).Position().Highest; got != lost {
		w.fatalf("the host has followed another log from version %d to %d", lost, got)
	}
}

func oneRegionSeed(t *testing.T) uint64 {
	for seed := uint64(1); ; seed++ {
		if trial := newWorld(t, seed); len(trial.regions) == 1 && len(trial.rows) < 300 {
			return seed
		}
	}
}

// lie puts false claims into a liar's frame.
func (w *world) lie(n *node, encoded []byte) []byte {
	if !slices.Contains(w.liars, n) {
		return encoded
	}
	var frame wire.Frame
	_ = proto.Unmarshal(encoded, &frame) // it has just been made
	falsehood := &wire.Claim{Term: 7, Version: uint64(w.version) + 1e15, Kind: wire.Claim_KIND_KNOWN}
	for _, message := range frame.Messages {
		if request := message.GetSubscribe(); request != nil {
			request.Known = falsehood
		}
	}
	if frame.Ping != 0 {
		frame.Claims = &wire.Claims{Claims: []*wire.Claim{falsehood, falsehood}}
	}
	encoded, _ = proto.Marshal(feed.SumFrame(&frame))
	return encoded
}

func TestNoLiarStopsPublishesOrAnotherRegion(t *testing.T) {
	for name, liars := range map[string][]string{"hosts": {"east-host-0", "east-host-1"}, "a relay": {"east-relay-0"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := twoRegions(t, true)
			for _, name := range liars {
				w.liars = append(w.liars, w.named(name))
			}
			for _, n := range w.withRole(replica.Relay, replica.Host) {
				w.wipe(n.Name)
			}
			w.run(4*bound, w.train)
			w.expectAnswering("west-relay-0", "west-relay-1", "west-host-0", "west-host-1")
			if w.halted() {
				w.fatalf("publishes have stopped")
			}
		})
	}
}

func TestALyingHostKeepsNoRestartedNodeWaitingWhileARelayIsRestored(t *testing.T) {
	w := newWorldWithRestores(t, oneRegionSeed(t))
	w.liars = []*node{w.named("east-host-0")}
	for _, name := range []string{"east-host-0", "east-relay-0", "east-host-1", "east-relay-1", "east-host-1"} {
		w.wipe(name)
		w.run(time.Second, w.train)
		w.converge()
	}
}

// The origin feeds its backup at once, as after a false `freshet resume`. Only one relay's folder can keep the region from going backward.
func TestNoHostGoesBackwardOnAResumedBackupWhileOneFolderKnows(t *testing.T) {
	w := newWorldWithRestores(t, oneRegionSeed(t))
	w.restore(w.loseSomePublishes())
	w.restartRegionsEmptyBut("east-relay-1")
	w.run(3 * bound)
}

func (w *world) restartRegionsEmptyBut(kept string) {
	for _, n := range w.withRole(replica.Relay, replica.Host) {
		w.stop(n)
		if n.Name == kept {
			w.start(n)
		} else {
			w.wipe(n.Name)
		}
	}
}

// Nothing is left that could show the loss. But nor can anything show that there was none, so the origin waits for the operator.
func TestNoHostGoesBackwardAfterEveryCopyThatKnewIsGone(t *testing.T) {
	for name, kept := range map[string]string{"one folder is left": "east-relay-1", "none is": ""} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWithRestores(t, oneRegionSeed(t)).withSeals()
			w.restore(w.loseSomePublishes())
			w.restartRegionsEmptyBut(kept)
			w.run(3 * bound)
			w.override(0)
			w.converge()
			w.serveAllEverywhere()
		})
	}
}
