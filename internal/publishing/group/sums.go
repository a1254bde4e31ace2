package group

// A term's id tells two logs apart only if the second began with an election. A leader whose machine is rolled back,
// memory and all, goes on in its term, and writes other entries under indexes that it has used. So each entry has a
// *sum*, of the checksums of its term's entries up to it. Logs that share a term and a sum share all those entries.
//
//   - An append, a heartbeat and an acknowledgement each rest on one entry, and carry its sum. One that contradicts
//     the receiver's log is dropped. So nothing is applied on top of another future, or counted for it.
//   - A logCheck (proof.go) has the sums of the last entries that both logs have, so that the two are known to differ.
//
// A sum of zero is unknown, and contradicts nothing: the oldest format of checkpoint has none.
// Nor are the sums of trimmed entries known, but for those that another node last asked about. A Landmark stands in for them.
//
// Every sum has even parity. One with a flipped bit is odd, as are all that are made from it, and those are unknown too.

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// summed is an entry of a log, and its sum.
type summed struct {
	position
	Sum uint64
}

// isKnown reports whether a sum is there, and undamaged.
func isKnown(sum uint64) bool { return sum != 0 && bits.OnesCount64(sum)%2 == 0 }

// weight is what an entry adds to its term's sum, by exclusive or. Its parity is even.
func weight(e wal.Entry) uint64 {
	var words [5 * 8]byte
	for i, word := range [...]uint64{e.Term, e.Index, uint64(e.Type), uint64(e.Length), uint64(e.Checksum)} {
		binary.LittleEndian.PutUint64(words[8*i:], word)
	}
	hash := xxh3.Hash(words[:])
	return hash ^ uint64(bits.OnesCount64(hash)%2)
}

// next is for the entry that follows s.
func (s summed) next(e wal.Entry) summed {
	next := summed{position: position{e.Term, e.Index}}
	if e.Term != s.Term {
		next.Sum = weight(e)
	} else if s.Sum != 0 {
		next.Sum = s.Sum ^ weight(e)
	}
	return next
}

// sums describes a member's log.
type sums struct {
	// log runs from storage.base to the last entry that Raft has, durable or not. It is never empty.
	log []summed
	// told has the sums of the last logCheck for each node. They outlast their entries,
	// so that a member which differs is not taken for one that lags once the log has been trimmed.
	told map[string][]summed
}

// sumsOf is for a stored log. Sums begin anew with each term, so only the first needs one of the known ones.
func sumsOf(base position, entries []wal.Entry, known []summed) []summed {
	first := summed{position: base}
	for _, k := range known {
		if k.Term == base.Term && k.Sum != 0 && base.Index <= k.Index && k.Index <= base.Index+uint64(len(entries)) {
			first.Sum = k.Sum
			for _, e := range entries[:k.Index-base.Index] {
				first.Sum ^= weight(e)
			}
			break
		}
	}
	log := append(make([]summed, 0, 1+len(entries)), first)
	for i, e := range entries {
		log = append(log, log[i].next(e))
	}
	return log
}

// at returns zero for an index that is not in the log.
func (s *sums) at(index uint64) summed {
	if first := s.log[0].Index; first <= index && index-first < uint64(len(s.log)) {
		return s.log[index-first]
	}
	return summed{}
}

// of returns zero unless the sum is known.
func (s *sums) of(p position) uint64 {
	if p.Index >= s.log[0].Index {
		if own := s.at(p.Index); own.position == p {
			return own.Sum
		}
		return 0
	}
	for _, node := range slices.Sorted(maps.Keys(s.told)) {
		for _, told := range s.told[node] {
			if told.position == p {
				return told.Sum
			}
		}
	}
	return 0
}

// add puts entries at the end, in place of any at their indexes or later.
func (s *sums) add(entries []*raftpb.Entry) {
	for _, e := range entries {
		s.log = s.log[:e.GetIndex()-s.log[0].Index]
		s.log = append(s.log, s.log[len(s.log)-1].next(asLogged(e)))
	}
}

func (s *sums) trim(base uint64) { s.log = slices.Delete(s.log, 0, int(base-s.log[0].Index)) }

// termEnds returns the last sum of each term up to an index: enough for sumsOf, wherever the log is trimmed.
func (s *sums) termEnds(last uint64) (ends []summed) {
	for i, e := range s.log {
		if e.Sum != 0 && (e.Index == last || e.Index < last && s.log[i+1].Term != e.Term) {
			ends = append(ends, e)
		}
	}
	return ends
}

// contradict reports whether another log has other entries in some term, up to an index that this one has too.
func (s *sums) contradict(theirs summed) bool {
	own := s.of(theirs.position)
	return isKnown(own) && isKnown(theirs.Sum) && own != theirs.Sum
}

// restsOn returns the index of the entry whose sum a message carries, if it is of such a kind.
// The sum goes in RejectHint, which Raft reads only in a rejection.
func restsOn(message *raftpb.Message) (index uint64, carries bool) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp:
		return message.GetIndex(), !message.GetReject()
	case raftpb.MsgHeartbeat:
		return message.GetCommit(), true
	}
	return 0, false
}

// sign prepares a message that is about to be sent.
func (s *sums) sign(message *raftpb.Message) {
	if index, carries := restsOn(message); carries {
		message.RejectHint = new(s.at(index).Sum)
	}
}

// contradictMessage reports whether Raft would take some entry of the sender's for another of this log's.
func (s *sums) contradictMessage(message *raftpb.Message) bool {
	index, carries := restsOn(message)
	if !carries {
		return false
	}
	theirs := summed{position{message.GetLogTerm(), index}, message.GetRejectHint()}
	if message.GetType() == raftpb.MsgAppResp {
		theirs.Term = s.at(index).Term // it says that it has this log's entry
	}
	// Raft skips the entries that it thinks it has.
	for _, e := range message.Entries {
		if s.contradict(theirs) || e.GetIndex() > s.log[len(s.log)-1].Index {
			break
		}
		theirs = theirs.next(asLogged(e))
	}
	return s.contradict(theirs)
}

// sumsFor returns the sums by which another node can check that its log is this one, as far as both go:
// in each term that they share, that of the last entry that both have, and of the last that it has committed.
func (m *member) sumsFor(node string, other *excerpt) (shared []summed) {
	for i, theirs := range other.Runs {
		at, found := m.outline.find(theirs.Number)
		if !found {
			continue
		}
		end := min(m.outline.end(at), other.end(i))
		for _, index := range slices.Compact([]uint64{min(end, other.Committed), end}) {
			p := position{theirs.Number, index}
			if sum := m.sums.of(p); sum != 0 {
				shared = append(shared, summed{p, sum})
			}
		}
	}
	if m.sums.told == nil {
		m.sums.told = map[string][]summed{}
	}
	m.sums.told[node] = shared
	return shared
}

// checkSums returns the answer with its LogCheck as the sums in it show that to be.
func (m *member) checkSums(a *answer) *answer {
	if a.LogCheck == nil || a.LogCheck.Of.ID != m.id || !slices.ContainsFunc(a.LogCheck.Sums, m.sums.contradict) {
		return a
	}
	checked, v := *a, *a.LogCheck
	v.Clash, v.HoldsAll = true, false
	v.Holds = v.Holds && !slices.ContainsFunc(v.Sums, func(s summed) bool { return s.Index <= v.Of.Committed && m.sums.contradict(s) })
	checked.LogCheck = &v
	return &checked
}
