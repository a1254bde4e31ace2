package group

// All groups of a node share one log, which can be cut only before the oldest entry that no checkpoint covers.
// This file keeps one group from holding up that cut, and lets a node whose disk has filled make it.

import (
	"encoding/json"
	"errors"
	"io"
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
		if first < 0 || m.farFromApplied(s.entries[first:]) {
			continue
		}
		again := &wal.Write{Group: m.number, Again: slices.Clone(s.entries[first:])}
		writes = append(writes, queuedWrite{again, func(_ time.Duration, copied []wal.Entry) { copy(s.entries[first:], copied) }})
	}
	return writes
}

// farFromApplied reports whether much of these entries is committed, as when the log is being replayed. That is
// too much to copy, and the member will apply it by itself. Raft bounds the part that is not committed.
func (m *member) farFromApplied(unapplied []wal.Entry) bool {
	var bytes int64
	for _, e := range unapplied {
		if e.Index <= m.hard.Commit {
			bytes += int64(e.Length)
		}
	}
	return bytes > 4*restingBytes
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
