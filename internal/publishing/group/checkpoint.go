package group

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	// A node with little to write still checkpoints, so that tombstones can go: after
	// idleRest, or restFactor times as long as the last cycle took if that is more, up to Options.LongestRest.
	idleRest   = 30 * time.Second
	restFactor = 100
	// overdueFactor times the usual growth, and the node takes no more proposals.
	overdueFactor = 8
	// mostSkippedCycles in a row may save nothing. That takes at most fewTombstones, and one more for every rowsPerTombstone.
	mostSkippedCycles = 3
	fewTombstones     = 1024
	rowsPerTombstone  = 32
	// A folder in memory also takes spareCyclesOfMemory, since the other processes of the machine may be growing too.
	spareCyclesOfMemory = 8
	// maxHeaderBytes has room for the outline of a million terms.
	maxHeaderBytes = 128 << 20

	checkpointPrefix = "group-"
)

// cycles paces checkpoints. A cycle starts a segment, copies to it the entries that its checkpoints
// may not cover (space.go), saves each group in turn, and deletes the log from before the previous cycle. What is left lets a member catch
// up without a snapshot, or with one that took a whole cycle to arrive.
//
// On a large node every other cycle saves nothing. It only deletes the log that the cycle before has covered.
// That halves the cost of checkpoints, and the log takes no more room. A start has twice as much to replay.
//
// A node that can afford it saves in only every fourth cycle, and its log is then up to four cycles long.
// journal/one-pass-at-the-origin.md has what that gains and costs.
type cycles struct {
	running bool
	// urgent says that the node started on a nearly full disk, and has not finished a cycle since.
	// Its members take no Raft message meanwhile, or new entries would use up the room that the cycle needs.
	urgent bool
	// saved says that the latest cycle of this run saved the groups, and maySkip how many more may save nothing.
	saved   bool
	maySkip int
	// long says that the log could afford to be long when the latest cycle began, as it last could at longAt.
	long   bool
	longAt time.Duration
	// copyDue says that the next frame of the log must begin with copyUnapplied's writes.
	copyDue bool
	// segment is the one that the latest cycle started, and grown what was logged since.
	segment uint64
	grown   int64
	// kept is what was logged between the last two cycles, which only the next one deletes.
	kept int64
	// toSave is about the bytes of the checkpoints that the cycle has yet to finish.
	toSave int64
	// freeAfter is the room that the disk had at the end of the last cycle.
	freeAfter int64
	// free is the room as last measured, which it is after each write to the log. unwritten is the bytes of entries that wait for a write.
	free, unwritten int64
	// began and ended are of the last cycle that saved.
	began, ended time.Duration
}

func (r *cycles) grow(entries []wal.Entry) {
	for _, e := range entries {
		r.grown += int64(e.Length) + entryOverhead
	}
}

func (r *cycles) rested(now, longest time.Duration) bool {
	return now-max(r.ended, r.longAt) > max(idleRest, min(restFactor*(r.ended-r.began), longest))
}

// cycleBytes is the growth at which a cycle is due. It follows the size of the
// state, so that checkpoints cost a fixed amount for each byte published.
func (n *Node) cycleBytes() int64 {
	var held int64
	for _, g := range n.groups {
		held += g.condition.Held
	}
	return max(n.options.CheckpointBytes, held)
}

func (n *Node) checkpointsOverdue() bool {
	return n.cycles.running && n.cycles.grown > overdueFactor*n.cycleBytes()
}

func (n *Node) maybeStartCycle(now time.Duration) {
	r := &n.cycles
	unsaved := r.kept > 2*n.cycleBytes() // the state has shrunk, and the log should follow
	for _, g := range n.groups {
		if g.busy != "" {
			return
		}
		if m := g.member; m != nil && m.holdsUpCut() {
			return
		}
		unsaved = unsaved || g.condition.Unsaved > 0
	}
	mustSave := r.urgent || n.logNeedsCutting() || unsaved && r.rested(now, n.options.LongestRest)
	due := mustSave || r.grown >= n.cycleBytes()
	if r.running || !due {
		return
	}
	keep := r.segment
	n.planCycle(now, mustSave)
	r.running, r.kept, r.grown = true, r.grown, 0
	var segment uint64
	n.run(LogLane, func(time.Duration) (err error) {
		segment, err = n.log.Rotate()
		return err
	}, func(time.Duration) {
		r.segment, r.copyDue = segment, true
		n.write(nil, func(time.Duration, []wal.Entry) { n.continueCycle(0, keep) })
	})
}

// planCycle decides whether the cycle that begins now saves the groups.
func (n *Node) planCycle(now time.Duration, mustSave bool) {
	r := &n.cycles
	r.long = !mustSave && n.affordsLongLog()
	if r.long {
		r.longAt = now
	}
	r.saved = mustSave || !n.maySkipSaving()
	if r.saved {
		r.began, r.maySkip = now, mostSkippedCycles
	} else {
		r.maySkip--
	}
}

// maySkipSaving reports whether the next cycle can leave the checkpoints as they are. Afterwards they cover none
// of the log, so a start on a full disk would have nothing to delete. So there must be ample room.
func (n *Node) maySkipSaving() bool {
	usual := n.cycleBytes()
	isLarge := usual > n.options.CheckpointBytes
	isLate := n.cycles.grown > 2*usual
	hasRoom := n.cycles.freeAfter > 2*usual
	return n.cycles.maySkip > 0 && (n.cycles.saved || n.cycles.long) && isLarge && !isLate && hasRoom
}

// affordsLongLog reports whether the node is large, has room for two more cycles as it is, and has little memory that waits for a checkpoint.
func (n *Node) affordsLongLog() bool {
	var rows, tombstones int
	for _, g := range n.groups {
		rows, tombstones = rows+g.condition.Rows, tombstones+g.condition.Tombstones
	}
	usual := n.cycleBytes()
	if n.options.SpareMemory != nil {
		if spare, known := n.options.SpareMemory(); !known || spare < float64(spareCyclesOfMemory*usual) {
			return false
		}
	}
	// If one more cycle took the room that every save needs, the history would be deleted to make it.
	needed, _ := n.Room()
	_, extra := n.checkpointSizes()
	return usual > n.options.CheckpointBytes && n.cycles.free > usual+max(usual, needed-extra) && tombstones <= fewTombstones+rows/rowsPerTombstone
}

func (n *Node) continueCycle(next int, keep uint64) {
	n.cycles.toSave = 0
	for ; n.cycles.saved && next < len(n.groups); next++ {
		if m := n.groups[next].member; m != nil && !m.saving && m.handed.Index > m.saved {
			for _, g := range n.groups[next:] {
				n.cycles.toSave += g.condition.leastImageBytes()
			}
			m.saveCheckpoint(func() { n.continueCycle(next+1, keep) })
			return
		}
	}
	trim := (*wal.Log).Trim
	if n.shortOfRoom() {
		keep = n.cycles.segment // a member that lags must then fetch a snapshot
	} else if n.cycles.long {
		trim = (*wal.Log).Recycle
	}
	needed := keep
	for _, g := range n.groups {
		if m := g.member; m != nil {
			needed = min(needed, m.storage.compact(m.saved, keep))
			m.sums.trim(m.storage.base.Index)
			m.queueTerms()
		}
	}
	// A bootstrap record that made some of those segments needless may still be on its way to the disk.
	n.write(nil, func(time.Duration, []wal.Entry) {
		n.afterReads(func(time.Duration) { n.endCycle(func() error { return trim(n.log, needed) }) })
	})
}

func (n *Node) endCycle(trim func() error) {
	var free int64
	var unknown error
	n.run(CheckpointLane, func(time.Duration) error {
		err := trim()
		free, unknown = n.options.Folder.Free()
		return err
	}, func(now time.Duration) {
		n.cycles.running, n.cycles.urgent, n.cycles.freeAfter = false, false, free
		if unknown == nil {
			n.cycles.free = free
		}
		if n.cycles.saved {
			n.cycles.ended = now
		}
	})
}

// imageHeader comes before a machine's image, in checkpoints and snapshots.
type imageHeader struct {
	Member     uint64
	At         position
	Membership membership `json:"Roster"`
	// Term is one by which At was committed. Leaders of earlier terms may lack it.
	Term uint64
	// CopiedFrom is the member's; see compare.go.
	CopiedFrom string
	// Runs are the terms up to At. An earlier version of Freshet kept none.
	Runs []termRun `json:",omitempty"`
	// Sums and Told are the member's sums.termEnds and sums.told. An earlier version of Freshet kept none.
	Sums []summed            `json:",omitempty"`
	Told map[string][]summed `json:",omitempty"`
}

func (h imageHeader) outline() outline {
	if len(h.Runs) == 0 {
		return outlineAt(h.At)
	}
	return outline{Runs: h.Runs, Last: h.At.Index}
}

func (h imageHeader) writeTo(w io.Writer) error {
	text := toJSON(h)
	_, err := w.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...))
	return err
}

func readImageHeader(r io.Reader) (h imageHeader, err error) {
	var length uint32
	if err := binary.Read(r, binary.LittleEndian, &length); err != nil {
		return h, err
	}
	text, err := io.ReadAll(io.LimitReader(r, int64(min(length, maxHeaderBytes))))
	if err != nil {
		return h, err
	}
	return h, json.Unmarshal(text, &h)
}

func (g *group) checkpointName() string { return checkpointName(g.number) }

func checkpointName(group int) string { return fmt.Sprint(checkpointPrefix, group) }

// freeze passes to then the machine's state as of all that has been handed to it.
func (m *member) freeze(then func(Image, func(io.Writer) error)) {
	header := imageHeader{Member: m.id, At: m.handed, Membership: m.membership, Term: m.hard.Term, CopiedFrom: m.rowCheck.copiedFrom}
	header.Runs = m.outline.upTo(m.handed.Index).Runs
	header.Sums, header.Told = m.sums.termEnds(m.handed.Index), maps.Clone(m.sums.told)
	var image Image
	m.onMachine(func(time.Duration) { image = m.machine.Freeze() }, func(time.Duration) {
		then(image, func(w io.Writer) error {
			if err := header.writeTo(w); err != nil {
				return err
			}
			return image.Save(w)
		})
	})
}

func (m *member) saveCheckpoint(then func()) {
	m.saving = true
	index, bytes, name := m.handed.Index, m.condition.leastImageBytes(), m.checkpointName()
	m.freeze(func(image Image, save func(io.Writer) error) {
		var err error
		m.node.run(CheckpointLane, func(time.Duration) error {
			err = m.inBulk(func(folder disk.FS) error { return checkpoint.Write(folder, name, name, save) })
			if err == nil {
				image.Saved()
			}
			return nil
		}, func(time.Duration) {
			m.saving = false
			switch {
			case err == nil:
				m.saved, m.savedBytes = index, bytes
			case errors.Is(err, ErrMemory): // the next poll finds that, and the log is kept meanwhile
			case m.phase != gone: // the save of a member that was given up is expected to fail
				m.node.fail(fmt.Errorf("checkpoint of group %d: %w", m.number, m.node.withRoomNeeded(err)))
			}
			then()
		})
	})
}

// loadCheckpoint runs on the machine's lane. It leaves alone the checkpoint of another id.
func (g *group) loadCheckpoint(now time.Duration, folder disk.FS, id uint64) (imageHeader, error) {
	return g.loadCheckpointIf(now, folder, func(member uint64) bool { return member == id })
}

func (g *group) loadCheckpointIf(now time.Duration, folder disk.FS, wanted func(member uint64) bool) (header imageHeader, err error) {
	name := g.checkpointName()
	err = checkpoint.Read(folder, name, name, func(r io.Reader) (err error) {
		header, err = readImageHeader(r)
		if err != nil || !wanted(header.Member) {
			return err
		}
		return g.machine.Load(now, r)
	})
	return header, err
}

// startFrom brings the member in line with a checkpoint that the machine has loaded.
// No write may be on its way. It returns what the log must be told, if anything.
func (m *member) startFrom(saved imageHeader) (w *wal.Write) {
	m.handed, m.saved, m.membership, m.rowCheck.copiedFrom = saved.At, saved.At.Index, saved.Membership, saved.CopiedFrom
	m.rowCheck.loaded = saved.At != founding
	m.learn(saved.Membership)
	m.hard.Commit = max(m.hard.Commit, saved.At.Index)
	if saved.Term > m.hard.Term {
		m.raiseTerm(saved.Term)
	}
	for len(m.pending) > 0 && m.pending[0].index <= saved.At.Index {
		m.pending = m.pending[1:]
	}
	m.outline = saved.outline()
	if m.storage.holds(saved.At) {
		for i, e := range m.storage.entries {
			if e.Index > saved.At.Index {
				m.extendOutline(position{e.Term, e.Index}, e.Type, int(e.Length), func() []byte { return m.storage.entry(i).Data })
			}
		}
		m.sums = sums{sumsOf(m.storage.base, m.storage.entries, saved.Sums), saved.Told}
		return nil
	}
	// The log stops short of a committed entry or contradicts it, so none of it is of use.
	m.storage, m.last, m.pending = &storage{node: m.node, base: saved.At}, saved.At, nil
	m.sums = sums{sumsOf(saved.At, nil, saved.Sums), saved.Told}
	return &wal.Write{Bootstrap: toJSON(bootstrap{ID: m.id, Base: saved.At, Membership: saved.Membership, Runs: m.outline.excerpt(m.saved).Runs})}
}
