package group_test

// These worlds lose and bring back any number of disks, restore the whole origin, and are overridden, beside the
// usual faults. So a group may have several histories, and the checks of history_test.go give way to these:
//
//   - a publish is acknowledged only once it is on two disks;
//   - an entry is only ever applied on top of one past;
//   - an acknowledged row is in the end at the origin or in quarantine, unless an operator took away the last disk that held it;
//   - it stays in quarantine only if the origin has another value for it.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// rescues is the record of a world with one group, whose histories may fork.
type rescues struct {
	*world
	writes []*write
	// pasts has the chain on top of which each write and each term's entry was first applied.
	pasts map[string]uint64
	// shelves has each machine's folders that are not in use.
	shelves map[*machine][]*disk.Memory
	// provenances has that of each file that was quarantined. takesGuesses is an operator who takes the rows of an orphan that are in doubt.
	provenances  map[string]ledger.Provenance
	takesGuesses bool
}

// write is a publish of one row. No two have the same value, and a row has at most two.
type write struct {
	id           uint64
	value, entry []byte
	// later is the row's second write, and isSecond says that this is one.
	later    *write
	isSecond bool
	// appliedOn has the machines that have applied it, whose logs may have been trimmed since.
	appliedOn []*machine
	// owed says that it was acknowledged, and that some disk in use held it after the last one was changed.
	acknowledged, owed bool
}

func (r *rescues) applied(w *watcher, entry []byte, past uint64) {
	i := slices.IndexFunc(r.writes, func(w *write) bool { return bytes.Equal(w.entry, entry) })
	if i >= 0 {
		r.writes[i].appliedOn = append(r.writes[i].appliedOn, w.process.machine)
	} else if entry[0] != ledger.TermEntry(0)[0] {
		return
	}
	if first, seen := r.pasts[string(entry)]; seen && first != past {
		r.violate("%s applied entry %d on top of another history", w.process.name, w.Count)
	}
	r.pasts[string(entry)] = past
}

// publish goes on for ever. It sends each write once, to one node that claims to lead.
func (r *rescues) publish() {
	r.after(r.upTo(200*time.Millisecond), r.publish)
	p := r.anyMachine().process
	if !r.calm && p != nil && len(p.node.Terms()) > 0 && r.now >= p.pausedUntil {
		r.send(p)
	}
}

func (r *rescues) send(p *process) {
	w := &write{id: uint64(len(r.writes))}
	if len(r.writes) > 0 && r.chance(0.3) {
		if first := r.writes[len(r.writes)-1-r.random.IntN(min(len(r.writes), 20))]; first.acknowledged && first.later == nil && !first.isSecond {
			first.later, w.id, w.isSecond = w, first.id, true
		}
	}
	for range table.Dimension() {
		w.value = binary.LittleEndian.AppendUint32(w.value, r.random.Uint32()>>2)
	}
	w.entry, _ = entry.EncodePublish(p.wall(), entry.Stamp{}, batch.Batch{Table: table, IDs: []uint64{w.id}, Values: w.value}, r.shape, 0)
	r.writes = append(r.writes, w)
	proposed := r.counts["disks changed"]
	_ = p.node.Propose(p.clock(), 0, w.entry, func(_ uint64, err error) {
		if err != nil {
			return
		}
		w.acknowledged, w.owed = true, true
		r.counts["acknowledged"]++
		if r.counts["disks changed"] == proposed {
			r.checkOnTwoDisks(w)
		}
	})
}

func (r *rescues) checkOnTwoDisks(w *write) {
	var holders []string
	for _, m := range r.machines {
		if slices.Contains(w.appliedOn, m) || bytes.Contains(readFiles(m.folder.Crash(r.random), ""), w.value) {
			holders = append(holders, m.name)
		}
	}
	if len(holders) < 2 {
		r.violate("row %d was acknowledged, and is only on the disk of %v", w.id, holders)
	}
}

func readFiles(folder disk.FS, prefix string) (all []byte) {
	names, _ := folder.List()
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && !strings.HasSuffix(name, disk.Unfinished) {
			file, _ := folder.Open(name)
			contents, _ := io.ReadAll(file)
			all = append(all, contents...)
		}
	}
	return all
}

// heldIn returns the bytes that a folder is sure to keep: its member's checkpoint and log, and what it has quarantined.
func (r *rescues) heldIn(folder *disk.Memory) []byte {
	held := readFiles(folder, quarantinePrefix)
	folder = folder.Clone()
	folder.SetCapacity(1 << 40)
	log, contents, err := wal.Open(folder)
	if err != nil || contents.Groups[0] == nil {
		return held
	}
	id, _, _ := bytes.Cut(bytes.TrimPrefix(contents.Groups[0].Bootstrap, []byte(`{"ID":`)), []byte(","))
	if saved := readFiles(folder, "group-0"); bytes.Contains(saved, fmt.Appendf(nil, `{"Member":%s,`, id)) {
		held = append(held, saved...)
	}
	for _, e := range contents.Groups[0].Entries {
		data, _ := log.Read(e)
		held = append(held, data...)
	}
	return held
}

// changeDisks shelves some machines' folders, and restarts those on others.
func (r *rescues) changeDisks(folders map[*machine]*disk.Memory) {
	r.counts["disks changed"]++
	var held []byte
	for _, m := range r.machines {
		if folder := folders[m]; folder != nil {
			r.note("%s is given another disk", m.name)
			r.shelves[m] = append(r.shelves[m], m.folder.Clone())
			m.swapDisk(folder.Clone())
		}
		held = append(held, r.heldIn(m.folder)...)
	}
	for _, w := range r.writes {
		w.owed = w.acknowledged && bytes.Contains(held, w.value)
	}
}

const quarantinePrefix = "aside-"

// quarantine is group.Options.Quarantine. It writes one file: the image of each partition, after its length.
func (p *process) quarantine(now time.Duration, state group.QuarantinedState) error {
	p.counts["members set aside"]++
	if p.rescues == nil || state.Outvoted {
		return nil
	}
	name := fmt.Sprint(quarantinePrefix, p.serial)
	if state.Orphan != nil {
		name += "-guessed"
	}
	return checkpoint.Write(p.folder, name, quarantinePrefix, func(w io.Writer) error {
		from, err := p.watchers[state.Group].Quarantine(now, state, func(_ partition.CopyID, save func(io.Writer) error) error {
			var image bytes.Buffer
			if err := save(&image); err != nil {
				return err
			}
			_, err := w.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(image.Len())), image.Bytes()...))
			return err
		})
		if p.rescues.provenances == nil {
			p.rescues.provenances = map[string]ledger.Provenance{}
		}
		p.rescues.provenances[name] = from
		return err
	})
}

// merge is an operator who imports with --doubtful merge.
func (r *rescues) merge() (kept int) { return r.importQuarantined(ledger.Mergeable) }

// importQuarantined imports each file that was quarantined, and takes the rows in doubt that have one of some relations to the group's.
// It deletes the files that leave none in doubt, and counts the others.
func (r *rescues) importQuarantined(chosen ...ledger.Relation) (kept int) {
	for _, m := range r.machines {
		names, _ := m.folder.List()
		for _, name := range names {
			if !strings.HasPrefix(name, quarantinePrefix) || strings.HasSuffix(name, disk.Unfinished) {
				continue
			}
			var images []byte
			_ = checkpoint.Read(m.folder, name, quarantinePrefix, func(from io.Reader) (err error) {
				images, err = io.ReadAll(from)
				return err
			})
			merged, from := true, r.provenances[name]
			salvage := ledger.Salvage{ID: xxh3.HashString(name), Guessed: from.Guessed()}
			for range r.shape.Partitions {
				if from.Guessed() && m.process.node.Covers(0, from.Orphan) {
					break
				}
				length := binary.LittleEndian.Uint32(images)
				merged = r.importPartition(images[4:][:length], salvage, chosen) && merged
				images = images[4+length:]
			}
			if merged {
				r.counts["folders merged"]++
				_ = m.folder.Remove(name)
				_ = m.folder.SyncFolder()
			} else {
				kept++
			}
		}
	}
	return kept
}

func (r *rescues) importPartition(image []byte, from ledger.Salvage, chosen []ledger.Relation) (whole bool) {
	rows, err := rowset.Load(bytes.NewReader(image))
	if err != nil {
		r.violate("what was set aside does not load: %v", err)
	}
	defer rows.Close()
	from.Position = rows.History.At(rows.Frontier)
	var salvaged []row.Row
	for slot := range rows.Table(table).Scan(row.Range{}.Keys()) {
		salvaged = append(salvaged, rows.Read(rows.Table(table), slot))
	}
	leader := r.leader(0).process
	judgedAt := r.proposeAndWait(leader, ledger.SalvageEntry(leader.wall(), from.ID))
	judgements, whole := leader.watchers[0].View().Judge(table, salvaged, from)
	lost := batch.Batch{Table: table}
	for i, judged := range judgements {
		switch {
		case judged.Relation == ledger.Same, judged.Relation == ledger.Superseded, judged.Relation == ledger.Unknown:
		case judged.Relation == ledger.Lost, slices.Contains(chosen, judged.Relation), from.Guessed && r.takesGuesses:
			lost.IDs = append(lost.IDs, table.ID(salvaged[i].Key))
			lost.Values = append(lost.Values, salvaged[i].Value...)
		default:
			whole = false
		}
	}
	if lost.Len() > 0 {
		r.counts["rows brought back"] += lost.Len()
		data, _ := entry.EncodePublish(leader.wall(), entry.Stamp{}, lost, r.shape, 0)
		r.proposeAndWait(leader, entry.AsRescue(data, row.Version(judgedAt)))
	}
	return whole
}

// expectOneRowToAwaitTheOperator checks that a row which both histories wrote is kept in quarantine, and comes back once the operator takes it.
func (r *rescues) expectOneRowToAwaitTheOperator() {
	if kept := r.merge(); kept != 1 || r.counts["rows brought back"] != 0 {
		r.violate("a row that both histories wrote was judged: %d folders are kept", kept)
	}
	if kept := r.importQuarantined(ledger.Conflicting); kept != 0 || r.counts["rows brought back"] != 1 {
		r.violate("the acknowledged row has not come back, though the operator chose it")
	}
}

func (r *rescues) proposeAndWait(leader *process, entry []byte) (version uint64) {
	outcome := "no answer"
	err := leader.node.Propose(leader.clock(), 0, entry, func(given uint64, err error) {
		if version, outcome = given, ""; err != nil {
			outcome = err.Error()
		}
	})
	if err != nil {
		r.violate("a merge was refused: %v", err)
	}
	r.await(5*time.Second, func() string { return outcome })
	return version
}

// mishaps are what goes wrong, and what an operator then tries.
var mishaps = []struct {
	name   string
	happen func(r *rescues, m *machine)
}{
	{"a machine stays down", func(_ *rescues, m *machine) { m.keepDown() }},
	{"two machines stay down", func(r *rescues, m *machine) { m.keepDown(); r.anyMachine().keepDown() }},
	{"a machine returns", func(_ *rescues, m *machine) { m.bringUp() }},
	{"a long cut", func(r *rescues, m *machine) { r.isolate(m, r.upTo(15*time.Second)) }},
	{"a disk is lost", func(r *rescues, m *machine) { r.changeDisks(map[*machine]*disk.Memory{m: disk.NewMemory()}) }},
	{"another disk is mounted", func(r *rescues, m *machine) {
		r.changeDisks(map[*machine]*disk.Memory{m: r.shelves[m][r.random.IntN(len(r.shelves[m]))]})
	}},
	{"the origin is restored, and a newer disk returns", func(r *rescues, m *machine) {
		backups := map[*machine]*disk.Memory{}
		for _, m := range r.machines {
			backups[m] = r.shelves[m][0]
		}
		r.changeDisks(backups)
		r.run(r.upTo(5 * time.Second))
		r.changeDisks(map[*machine]*disk.Memory{m: r.shelves[m][len(r.shelves[m])-1]})
	}},
	{"a laggard is all that is left", func(r *rescues, m *machine) {
		m.keepDown()
		r.run(r.upTo(3 * time.Second))
		for _, other := range r.machines {
			other.keepDown()
		}
		m.bringUp()
		r.run(4 * time.Second)
		r.overrideAsOperator(0)
	}},
	{"an override", func(r *rescues, _ *machine) { r.run(4 * time.Second); r.overrideAsOperator(0) }},
	{"an override behind a cut", func(r *rescues, m *machine) {
		r.isolate(m, 5*time.Second+r.upTo(5*time.Second))
		r.run(5 * time.Second)
		if p := m.process; p != nil && r.now >= p.pausedUntil {
			p.node.Override(p.clock(), 0, unasked)
		}
	}},
}

// disaster plays some mishaps among the faults that lose no data.
func (r *rescues) disaster() {
	for _, m := range r.machines {
		r.shelves[m] = []*disk.Memory{m.folder.Clone()}
	}
	r.calm = false
	r.run(500*time.Millisecond + r.upTo(2*time.Second))
	for range 1 + r.random.IntN(5) {
		if fault := faults[r.random.IntN(len(faults))]; !fault.wounds && fault.name != "new trainer" {
			r.note("FAULT %s", fault.name)
			fault.inject(r.world, r.anyMachine())
		}
		mishap, m := mishaps[r.random.IntN(len(mishaps))], r.anyMachine()
		r.note("MISHAP %s (%s)", mishap.name, m.name)
		r.counts["mishap: "+mishap.name]++
		mishap.happen(r, m)
		r.run(r.upTo(4 * time.Second))
	}
}

// recover starts every machine, and overrides until the group is whole. It reports false if no member is left to go on from.
func (r *rescues) recover() bool {
	r.heal()
	for _, m := range r.machines {
		m.bringUp()
		r.run(r.upTo(2 * time.Second))
	}
	since := r.now + 15*time.Second // every cut has ended by then
	for r.now < since || r.unwhole(since) != "" {
		r.run(2 * time.Second)
		r.overrideAsOperator(0)
		if asking := r.askingToChoose(); asking != nil && r.now >= since {
			r.counts["histories chosen by the operator"]++
			r.overrideRepeatedly(r.anyMachine().name)
			r.overrideRepeatedly(r.askingToChoose()...) // that node may be of neither history
		}
		if r.now < since+60*time.Second {
			continue
		}
		if slices.ContainsFunc(r.machines, func(m *machine) bool { return m.process == nil || m.process.node.Eligible(m.process.clock(), 0) }) {
			r.violate("overrides do not help: %s%s", r.unwhole(since), r.plans())
		}
		return false
	}
	r.calm = true
	r.awaitWhole()
	return true
}

// askingToChoose names the machines that leave the choice of a history to the operator.
func (r *rescues) askingToChoose() (names []string) {
	for _, m := range r.machines {
		if p := m.process; p != nil && p.node.PlanOverride(p.clock(), 0, group.OverrideRequest{Reached: r.names}).NeedsChoice {
			names = append(names, m.name)
		}
	}
	return names
}

// overrideAlone stops the other machines for an override, and starts them again.
func (r *rescues) overrideAlone(survivor *machine) {
	for _, m := range r.machines {
		if m != survivor {
			m.keepDown()
		}
	}
	r.run(4 * time.Second)
	r.overrideAsOperator(0)
	for _, m := range r.machines {
		m.bringUp()
	}
}

func (r *rescues) plans() (all string) {
	for _, m := range r.machines {
		if p := m.process; p != nil {
			all += fmt.Sprintf("\n%s would: %+v", m.name, p.node.PlanOverride(p.clock(), 0, group.OverrideRequest{Reached: r.names}))
		}
	}
	return all
}

// checkRows looks for each row that is owed in the leader's ledger if there is one, and else on the disks.
func (r *rescues) checkRows(leader *machine, keptFolders int) {
	var kept []byte
	for _, m := range r.machines {
		if leader == nil {
			kept = append(kept, r.heldIn(m.folder)...)
		} else {
			kept = append(kept, readFiles(m.folder, quarantinePrefix)...)
		}
	}
	for _, w := range r.writes {
		var got []byte
		if leader != nil {
			leader.process.watchers[0].View().Read(table, []row.Key{table.Key(w.id)}, func(_ int, found row.Row) { got = bytes.Clone(found.Value) })
		}
		switch {
		case !w.owed, bytes.Equal(got, w.value), w.later != nil && bytes.Equal(got, w.later.value):
		case !bytes.Contains(kept, w.value) && (w.later == nil || !bytes.Contains(kept, w.later.value)):
			r.violate("row %d was acknowledged and on a disk, and is gone", w.id)
		case leader != nil && got == nil:
			r.violate("row %d is only in one of %d folders that were set aside, though nothing else has written it", w.id, keptFolders)
		default:
			r.counts["rows that stay aside"]++
		}
	}
}

func (w *world) disasters() {
	r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
	w.rescues = r
	for _, m := range w.machines {
		m.start()
	}
	r.publish()
	w.await(5*time.Second, func() string { return w.unwhole(time.Second) })
	for range 2 {
		r.disaster()
		if !r.recover() {
			r.counts["worlds with no member left"]++
			r.checkRows(nil, 0)
			return
		}
		kept := r.merge()
		r.checkRows(r.leader(0), kept)
		r.run(time.Second)
	}
}

// newerByOnePublish restores the origin from a backup that lacks one publish, and then puts a follower back
// on its newer folder. That has the publish, and has not recorded that it was committed.
func newerByOnePublish(t *testing.T, othersRestart bool) {
	w := newWorld(*from, 3, 1)
	r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
	w.rescues, w.calm = r, true
	if err := w.play(func() {
		for _, m := range w.machines {
			m.start()
		}
		w.await(5*time.Second, func() string { return w.unwhole(time.Second) })
		backups, follower := map[*machine]*disk.Memory{}, w.machines[2]
		for _, m := range w.machines {
			backups[m] = m.folder.Clone()
		}
		r.send(w.leader(0).process)
		w.run(10 * time.Millisecond)
		r.changeDisks(backups)
		r.awaitWhole()
		if othersRestart {
			follower.keepDown()
			w.machines[0].stop(0)
			w.machines[1].stop(0)
			follower.held = 0
		}
		r.changeDisks(map[*machine]*disk.Memory{follower: r.shelves[follower][0]})
		if !r.writes[0].owed {
			w.violate("the story did not unfold")
		}
		r.awaitWhole()
		r.checkRows(w.leader(0), r.merge())
	}); err != nil {
		t.Error(err)
	}
}

func (r *rescues) awaitWhole() {
	r.run(8 * time.Second) // for the first seat to lead
	r.await(20*time.Second, func() string { return r.unwhole(r.now - time.Second) })
}

func TestAFolderThatIsNewerByOnePublishKeepsIt(t *testing.T) { newerByOnePublish(t, false) }

// Only the log can now tell the follower's last entry from a deposed leader's.
func TestAFolderThatIsNewerByOnePublishKeepsItThoughTheOthersHaveRestarted(t *testing.T) {
	newerByOnePublish(t, true)
}

func TestRestoresAndOverrides(t *testing.T) {
	playSeeds(t, func(seed uint64) (*world, func()) {
		w := newWorld(seed, []int{3, 3, 3, 4}[seed%4], 1)
		return w, w.disasters
	})
}
