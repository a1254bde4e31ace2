package group

// All groups of a node share one log, which can be cut only before the oldest entry that no checkpoint covers.
// This file keeps one group from holding up that cut, keeps the log from filling the disk meanwhile, and lets a node whose disk has filled make it.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// leastGrowthParts: however short of room a node is, its log may grow by one such part of the usual between two cycles.
const leastGrowthParts = 8

// damagedLogParts: a damaged log is kept for people to study only if it takes at most one such part of the free room.
const damagedLogParts = 4

// copyUnapplied returns writes that repeat each member's entries that have not been applied. With the checkpoints
// that follow, they make all earlier segments needless.
//
// A member that is cut off from its leader may hold an entry that it does not know to be committed. It can neither
// apply that nor drop it. Left where it is, the entry would keep all that the other groups log from then on.
//
// No frame may be on its way, and these writes must be the first of the next. Only then
// is a member's storage the end of its log, so that the copy undoes no other write.
func (n *Node) copyUnapplied() (writes []queuedWrite) {
	needed, _ := n.Room()
	room := max(n.cycles.free-n.cycles.unwritten-needed, 0) + n.options.CheckpointBytes
	for _, g := range n.groups {
		m := g.member
		if m == nil {
			continue
		}
		s := m.storage
		first := slices.IndexFunc(s.entries, func(e wal.Entry) bool { return e.Index > m.handed.Index })
		if first < 0 || m.farFromApplied() {
			continue
		}
		var bytes int64
		for _, e := range s.entries[first:] {
			bytes += int64(e.Length)
		}
		if bytes > room && m.uncopiedAfter != m.handed {
			m.uncopiedAfter = m.handed
			continue // unless the member is stuck, the next cycle will find them applied
		}
		room -= bytes
		again := &wal.Write{Group: m.number, Again: slices.Clone(s.entries[first:])}
		writes = append(writes, queuedWrite{again, func(_ time.Duration, copied []wal.Entry) { copy(s.entries[first:], copied) }})
	}
	return writes
}

// farFromApplied reports whether much is committed and not yet applied, as when the log is being replayed. That is
// too much to copy, and the member will apply it by itself. Raft bounds the part that is not committed.
func (m *member) farFromApplied() bool {
	const farBytes = 4 * restingBytes
	var bytes int64
	for index := m.handed.Index + 1; index <= m.hard.Commit && bytes <= farBytes; index++ {
		bytes += int64(m.storage.record(index).Length)
	}
	return bytes > farBytes
}

// logNeedsCutting reports whether the log is about to take the room that a cycle needs. A cycle then begins, and the node takes
// no entries, as leader or follower, until it has cut the log. That slows the trainers, where a full disk would stop the node.
//
// The log may always grow a little between two cycles. Otherwise a disk that something else has filled would hold the groups up for good.
func (n *Node) logNeedsCutting() bool {
	usual := n.cycleBytes()
	hasGrown := n.cycles.grown+n.cycles.unwritten > usual/leastGrowthParts
	wasLate := n.cycles.running && n.cycles.kept > usual+usual/leastGrowthParts
	return (hasGrown || wasLate) && n.shortOfRoom()
}

func (n *Node) shortOfRoom() bool {
	needed, _ := n.Room()
	return n.cycles.free-n.cycles.unwritten < needed
}

// Room returns how much of its disk the node must keep free, and how many bytes its groups hold. That allows for each checkpoint
// that is written beside its old one, for rows and tags that none has yet, for the log's least growth before and during a cycle, and for two entries on top of that.
// An Image must leave out whatever can be recomputed rather than take any of it.
func (n *Node) Room() (needed, held int64) {
	for _, g := range n.groups {
		held += g.condition.Held
	}
	return n.RoomForCheckpoints() + 2*n.cycleBytes()/leastGrowthParts + 2*n.options.CheckpointBytes, held
}

// RoomForCheckpoints is the part of Room without which no cycle can end, though the log does not grow.
func (n *Node) RoomForCheckpoints() int64 {
	largest, extra := n.checkpointSizes()
	return largest + extra
}

// checkpointSizes returns the bytes of the largest checkpoint, and by how much they will all grow at the next save.
func (n *Node) checkpointSizes() (largest, extra int64) {
	for _, g := range n.groups {
		image := g.condition.leastImageBytes()
		largest = max(largest, image)
		if g.member != nil && g.member.phase == fetching {
			extra += image
		} else {
			extra += max(image-g.savedBytes, 0)
		}
	}
	return largest, extra
}

// holdsUpCut reports whether a cycle that began now would leave the log uncut for this member's sake, where a later one will not.
func (m *member) holdsUpCut() bool {
	return m.isReplaying() || (m.phase == fetching || m.farFromApplied()) && m.node.shortOfRoom()
}

// hasRoomToFetch has a node that is short of room replace its checkpoints one at a time.
func (n *Node) hasRoomToFetch() bool {
	if !n.shortOfRoom() {
		return true
	}
	return !n.logNeedsCutting() && !slices.ContainsFunc(n.groups, func(g *group) bool { return g.saving })
}

// spareForFetch returns how much a snapshot may hold beyond its rows. All seats may fetch at once, and share half of what is to spare.
func (n *Node) spareForFetch() int64 {
	var seated int64
	for _, g := range n.groups {
		if !g.seatless() {
			seated++
		}
	}
	needed, _ := n.Room()
	return max(n.cycles.free-n.cycles.unwritten-needed, 0) / 2 / max(seated, 1)
}

// releaseDamagedLog empties one that is in the way, once every group has set aside the rows in it, and the new log says so.
func (n *Node) releaseDamagedLog() {
	if !n.damagedLogInTheWay || slices.ContainsFunc(n.groups, func(g *group) bool { return g.busy != "" }) {
		return
	}
	n.damagedLogInTheWay = false
	n.write(nil, func(time.Duration, []wal.Entry) {
		n.options.Log.Warn("emptying the damaged log to make room; its rows are set aside")
		n.run(CheckpointLane, func(time.Duration) error { return wal.EmptyDamaged(n.options.Folder) }, nil)
	})
}

// withRoomNeeded adds advice to the error of a write, if the disk is short of room.
func (n *Node) withRoomNeeded(err error) error {
	needed, _ := n.Room()
	if free := freeOrAmple(n.options.Folder); free < needed {
		return fmt.Errorf("%w: the disk needs %d MiB more room", err, (needed-free)>>20+1)
	}
	return err
}

// entryBytes counts a write's new entries.
func entryBytes(w *wal.Write) (bytes int64) {
	if w != nil {
		for _, e := range w.Entries {
			bytes += int64(len(e.Data))
		}
	}
	return bytes
}

// freeOrAmple holds back no publish for a disk that cannot say how full it is.
func freeOrAmple(folder disk.FS) int64 {
	free, err := folder.Free()
	if err != nil {
		return math.MaxInt64
	}
	return free
}

// openLog opens a node's log. A cycle needs room for a new segment and a new checkpoint before it frees any,
// so on a disk that is nearly full, what the checkpoints already cover is deleted first.
func openLog(folder disk.FS) (*wal.Log, wal.Contents, error) {
	if err := removeUnfinishedCheckpoints(folder); err != nil {
		return nil, wal.Contents{}, err
	}
	return wal.OpenMakingRoom(folder, func(group int, stored *wal.Group) int { return countSaved(folder, group, stored) })
}

func removeUnfinishedCheckpoints(folder disk.FS) error {
	names, err := folder.List()
	for _, name := range names {
		if strings.HasPrefix(name, checkpointPrefix) && strings.HasSuffix(name, disk.Unfinished) {
			err = errors.Join(err, folder.Remove(name))
		}
	}
	return err
}

// countSaved returns how many of a group's first entries its checkpoint covers. In any doubt that is none.
func countSaved(folder disk.FS, group int, stored *wal.Group) int {
	var header imageHeader
	name := checkpointName(group)
	err := checkpoint.Read(folder, name, name, func(r io.Reader) (err error) {
		header, err = readImageHeader(r)
		return err
	})
	var first bootstrap
	if err != nil || json.Unmarshal(stored.Bootstrap, &first) != nil || header.Member != first.ID {
		return 0
	}
	for i, e := range stored.Entries {
		if e.Index > header.At.Index {
			return i
		}
		if e.Index == header.At.Index && e.Term != header.At.Term {
			return 0 // a snapshot has replaced this log, and only this entry shows it
		}
	}
	return len(stored.Entries)
}
