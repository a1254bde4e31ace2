package group

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// entryOverhead is roughly what an entry costs beside its data.
const entryOverhead = 64

func entrySize(e *raftpb.Entry) int { return len(e.Data) + entryOverhead }

// storage is a member's durable entries, as Raft reads them. Only the newest keep
// their data in memory, so the log can be long enough for a member to catch up from.
type storage struct {
	node *Node
	// base is the entry before the first.
	base    position
	entries []wal.Entry
	// cache is the last len(cache) entries.
	cache       []*raftpb.Entry
	cachedBytes int64
	// sent is the highest index that has been sent to each id.
	sent map[uint64]uint64
	// What a new RawNode starts from.
	hard       wal.State
	membership membership
}

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.hard.Term), Vote: new(s.hard.Vote), Commit: new(s.hard.Commit)}, s.membership.confState(), nil
}

func (s *storage) FirstIndex() (uint64, error) { return s.base.Index + 1, nil }
func (s *storage) LastIndex() (uint64, error)  { return s.last().Index, nil }

func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.Index:
		return 0, raft.ErrCompacted
	case index == s.base.Index:
		return s.base.Term, nil
	case index > s.last().Index:
		return 0, raft.ErrUnavailable
	}
	return s.entries[index-s.base.Index-1].Term, nil
}

// record returns what the log has noted of the entry at an index, or zero.
func (s *storage) record(index uint64) wal.Entry {
	if index <= s.base.Index || index > s.last().Index {
		return wal.Entry{}
	}
	return s.entries[index-s.base.Index-1]
}

// Entries gives placeholders for those that have left the cache; see reads.go.
func (s *storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	var found []*raftpb.Entry
	var bytes uint64
	for index := low; index < high; index++ {
		i := int(index - s.base.Index - 1)
		bytes += uint64(s.entries[i].Length) + entryOverhead
		if bytes > maxBytes && index > low {
			break
		}
		if e := s.cached(i); e != nil {
			found = append(found, e)
		} else {
			found = append(found, s.node.placeholder(s.entries[i]))
		}
	}
	return found, nil
}

// cached returns nil if an entry has left the cache.
func (s *storage) cached(i int) *raftpb.Entry {
	if cached := i - (len(s.entries) - len(s.cache)); cached >= 0 {
		return s.cache[cached]
	}
	return nil
}

// entry may read the disk while the node waits. It is only for a member that is being loaded or given up.
func (s *storage) entry(i int) *raftpb.Entry {
	if e := s.cached(i); e != nil {
		return e
	}
	e := s.entries[i]
	data, err := s.node.log.Read(e)
	s.node.fail(err) // a failed node sends and applies nothing, so the empty entry goes nowhere
	return withData(e, fromDisk(e, data))
}

// Snapshot is only an offer: it says how far a member must be before the log is
// of use to it. The member then fetches a fresh snapshot itself.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.base.Index), Term: new(s.base.Term)}}, nil
}

func (s *storage) last() position {
	if len(s.entries) == 0 {
		return s.base
	}
	e := s.entries[len(s.entries)-1]
	return position{e.Term, e.Index}
}

func (s *storage) holds(p position) bool {
	term, err := s.Term(p.Index)
	return err == nil && term == p.Term
}

// append adds entries that have become durable, in place of any at their indexes or later.
func (s *storage) append(stored []wal.Entry, entries []*raftpb.Entry) {
	if len(stored) == 0 {
		return
	}
	kept := int(stored[0].Index - s.base.Index - 1)
	if kept < len(s.entries) {
		s.evict(len(s.cache))
	}
	s.entries = append(s.entries[:kept], stored...)
	s.cache = append(s.cache, entries...)
	for _, e := range entries {
		s.cachedBytes += int64(len(e.Data)) + entryOverhead
	}
	// The newest stay whatever their size: they are about to be applied.
	for s.cachedBytes > s.node.cacheShare && len(s.cache) > len(entries) {
		s.evict(1)
	}
}

// shareCache divides the cache among the groups in which the node has a member. In a large cluster those are few of all.
// With too small a share, a follower that lags by a moment would be fed from the disk.
func (n *Node) shareCache() {
	var members int64
	for _, g := range n.groups {
		if g.member != nil {
			members++
		}
	}
	n.cacheShare = n.entryLimits().cached / max(members, 1)
}

// evictThrough drops the data of entries up to an index from memory.
func (s *storage) evictThrough(index uint64) {
	if count := slices.IndexFunc(s.cache, func(e *raftpb.Entry) bool { return e.GetIndex() > index }); count >= 0 {
		s.evict(count)
	} else {
		s.evict(len(s.cache))
	}
}

func (s *storage) evict(count int) {
	for _, e := range s.cache[:count] {
		s.cachedBytes -= int64(len(e.Data)) + entryOverhead
	}
	clear(s.cache[:count])
	s.cache = s.cache[count:]
}

// compact forgets the entries up to an index that lie in segments before keep.
// It returns the oldest segment still needed.
func (s *storage) compact(index, keep uint64) uint64 {
	count := 0
	for ; count < len(s.entries) && s.entries[count].Index <= index && s.entries[count].Segment < keep; count++ {
		s.base = position{s.entries[count].Term, s.entries[count].Index}
	}
	s.entries = slices.Delete(s.entries, 0, count)
	s.evict(max(0, len(s.cache)-len(s.entries)))
	if len(s.entries) > 0 {
		return min(keep, s.entries[0].Segment)
	}
	return keep
}
