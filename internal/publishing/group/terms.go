package group

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
)

// termRun is the entries that one leader wrote in one term. They end where the next run begins.
type termRun struct {
	Number uint64
	// First is the index of the first entry. It is zero if that was written before runs were recorded.
	First uint64
	// ID is a hash of the entry at NamedAt, which is the run's first for the machine. That is Options.TermEntry
	// or Options.OverrideEntry, so no other run has it, whatever its number. Both are zero until there is one.
	ID, NamedAt uint64 `json:",omitempty"`
	// AfterRestart is what Options.IsAfterRestart says of that entry.
	AfterRestart bool `json:",omitempty"`
}

// outline describes a log by its terms, including the entries that have been trimmed.
type outline struct {
	// Runs is in order, with none left out after the first.
	Runs []termRun
	Last uint64
}

// outlineAt is the outline of a log that is known only by its last entry.
func outlineAt(last position) outline {
	switch last {
	case position{}:
		return outline{}
	case founding:
		return outline{Runs: []termRun{{Number: founding.Term, First: founding.Index}}, Last: last.Index}
	}
	return outline{Runs: []termRun{{Number: last.Term}}, Last: last.Index}
}

// truncate forgets the entries after an index.
func (o *outline) truncate(last uint64) {
	for len(o.Runs) > 0 && o.Runs[len(o.Runs)-1].First > last {
		o.Runs = o.Runs[:len(o.Runs)-1]
	}
	if count := len(o.Runs); count > 0 && o.Runs[count-1].NamedAt > last {
		o.Runs[count-1] = termRun{Number: o.Runs[count-1].Number, First: o.Runs[count-1].First}
	}
	o.Last = last
}

// upTo returns a copy that ends at an index.
func (o outline) upTo(last uint64) outline {
	o.Runs = slices.Clone(o.Runs)
	o.truncate(last)
	return o
}

// add puts an entry at the end, in place of any at its index or later. It calls data only if it needs that.
func (o *outline) add(at position, kind raftpb.EntryType, length int, data func() []byte) {
	o.truncate(at.Index - 1)
	if len(o.Runs) == 0 || o.Runs[len(o.Runs)-1].Number != at.Term {
		o.Runs = append(o.Runs, termRun{Number: at.Term, First: at.Index})
	}
	if run := &o.Runs[len(o.Runs)-1]; run.First != 0 && run.NamedAt == 0 && kind == raftpb.EntryNormal && length > 0 {
		_, entry := cutChecksum(data())
		run.ID, run.NamedAt = xxh3.Hash(entry), at.Index
	}
	o.Last = at.Index
}

// find returns the place of a term's run, or where it would be.
func (o outline) find(term uint64) (run int, found bool) {
	return slices.BinarySearchFunc(o.Runs, term, func(run termRun, number uint64) int { return cmp.Compare(run.Number, number) })
}

// end returns the index of a run's last entry.
func (o outline) end(run int) uint64 {
	if run+1 < len(o.Runs) {
		return o.Runs[run+1].First - 1
	}
	return o.Last
}

// excerpt is the end of an outline: enough for another node to judge the log.
type excerpt struct {
	outline
	Committed uint64
}

// excerpt begins with the last run whose id is committed. A log that shares that entry shares all before it.
func (o outline) excerpt(committed uint64) *excerpt {
	first := len(o.Runs) - 1
	for first > 0 && (o.Runs[first].NamedAt == 0 || o.Runs[first].NamedAt > committed) {
		first--
	}
	return &excerpt{outline{Runs: slices.Clone(o.Runs[max(first, 0):]), Last: o.Last}, committed}
}

// judge holds another log against this one. holds says that this one has all of the other's committed entries.
// clash says that the two use one term number for different entries, which Raft would take for the same.
func (o outline) judge(other *excerpt) (holds, clash bool) {
	holds = other.Committed <= o.Last
	for i, theirs := range other.Runs {
		committed := theirs.First <= other.Committed
		at, found := o.find(theirs.Number)
		if !found {
			beforeTheRecord := at == 0 && len(o.Runs) > 0 && o.Runs[0].First == 0
			holds = holds && (!committed || beforeTheRecord)
			continue
		}
		ours := o.Runs[at]
		same := true
		if ours.First != 0 && theirs.First != 0 {
			bothReachAName := ours.NamedAt != 0 && ours.NamedAt <= other.end(i) || theirs.NamedAt != 0 && theirs.NamedAt <= o.end(at)
			samePredecessor := i == 0 || at == 0 || other.Runs[i-1].Number == o.Runs[at-1].Number
			same = ours.First == theirs.First && samePredecessor && (ours.ID == theirs.ID || !bothReachAName)
		}
		clash = clash || !same
		if committed && (!same || o.end(at) < min(other.end(i), other.Committed)) {
			holds = false
		}
	}
	return holds, clash
}
