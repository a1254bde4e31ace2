package group

// All groups of a node share one log, which can be cut only before the oldest entry that no checkpoint covers.
// This file keeps one group from holding up that cut, keeps the log from filling the disk meanwhile, and lets a node whose disk has filled make it.

import (
	"encoding/json"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// copyUnapplied returns writes that repeat each member's entries that have not been applied. With the checkpoints
// that follow, they make all earlier segments needless.
//
// A member that is cut off from its leader may hold an entry that it does not know to be committed. It can neither
// apply that nor drop it. Left where it is, the entry would keep all that the other groups log from then on.
//
// No frame may be on its way, and these writes must be the first of the next. Only then
// is a member's storage the end of its log, so that the copy undoes no other write.
func (n *Node) copyUnapplied() (writes []queuedWrite) {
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

// logOutrunsRound reports whether the log is about to take the room that the running round needs. The node then
// takes no entries, as leader or follower, until the round has cut the log. That slows the trainers, where a full disk would stop the node.
func (n *Node) logOutrunsRound() bool {
	if !n.rounds.running {
		return false
	}
	usual := n.roundBytes()
	growsFast := n.rounds.grown > usual/8 || n.rounds.kept > usual+usual/8
	return growsFast && n.rounds.freeMeanwhile < n.roomForARound()
}

// roomForARound allows for a checkpoint beside its old one, which its bases can double, and for the entries that are under way.
func (n *Node) roomForARound() int64 {
	var largest int64
	for _, g := range n.groups {
		largest = max(largest, g.condition.Held)
	}
	return 2*largest + 2*n.options.CheckpointBytes
}

// freeOrAmple holds back no publish for a disk that cannot say how full it is.
func freeOrAmple(folder disk.FS) int64 {
	free, err := folder.Free()
	if err != nil {
		return math.MaxInt64
	}
	return free
}

// openLog opens a node's log. A round needs room for a new segment and a new checkpoint before it frees any,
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
