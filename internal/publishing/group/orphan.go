package group

// A log is an orphan if it cannot be applied to a checkpoint: because that is damaged, missing or too old, or because the
// log itself has gaps. It may all the same be the last copy of some publishes. So the rows in it are quarantined before the
// member is given up, with a record of the log's terms. Once the group proves to have that log, they are of no more use.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// Orphan is a log without the state that came before it.
type Orphan struct {
	// Entries must be read during Options.Quarantine. Whole says that none is missing between the first and the last.
	Entries iter.Seq2[[]byte, error]
	Whole   bool
	// Terms is for Node.Covers.
	Terms []byte
}

// orphanTerms is Orphan.Terms.
type orphanTerms struct {
	Log *excerpt
	// Era is the last that the member is known to have been in.
	Era uint64
}

// orphanLog is where an Orphan is read from.
type orphanLog struct {
	entries []wal.Entry
	read    func(wal.Entry) ([]byte, error)
	whole   bool
	// known is the outline of some of the log, from its start, and commit how much of the log was committed.
	known       outline
	commit, era uint64
}

// A term is known by its first entry, which is soon trimmed. So before each trim the log is given, for each member, a bootstrap
// as of its checkpoint. A group's own would drop its entries, so this one goes under the group's number plus trimmedGroups.
// The log repeats it in every segment.
const trimmedGroups = 1 << 30

// bootstrapAtCheckpoint describes a log that would start from the member's checkpoint.
func (m *member) bootstrapAtCheckpoint() bootstrap {
	runs := m.outline.upTo(m.saved).excerpt(m.saved).Runs
	return bootstrap{ID: m.id, Base: position{runs[len(runs)-1].Number, m.saved}, Membership: m.membership, Runs: runs}
}

// queueTerms has the next frame record the terms of the entries that the member's checkpoint lets go.
func (m *member) queueTerms() {
	if m.saved > founding.Index {
		w := &wal.Write{Group: trimmedGroups + m.number, Bootstrap: toJSON(m.bootstrapAtCheckpoint())}
		m.node.queued = append(m.node.queued, queuedWrite{w, func(time.Duration, []wal.Entry) {}})
	}
}

// orphanOf is for the log of a member that was stored. saved is as much of the checkpoint's header as could be read.
func (g *group) orphanOf(groups map[int]*wal.Group, saved imageHeader, read func(wal.Entry) ([]byte, error), whole bool) orphanLog {
	var first, later bootstrap
	stored := groups[g.number]
	_ = json.Unmarshal(stored.Bootstrap, &first) // a damaged log may have lost it
	if trimmed := groups[trimmedGroups+g.number]; trimmed != nil && json.Unmarshal(trimmed.Bootstrap, &later) == nil &&
		later.ID == cmp.Or(first.ID, saved.Member) && later.Base.Index > first.Base.Index { // or else it is an earlier member's
		first = later
	}
	log := orphanLog{
		entries: stored.Entries, read: read, whole: whole, known: imageHeader{At: first.Base, Runs: first.Runs}.outline(),
		commit: max(stored.State.Commit, first.Base.Index), era: first.Membership.Era,
	}
	if saved.Member == first.ID && saved.At.Index > 0 {
		log.known, log.commit, log.era = saved.outline(), max(log.commit, saved.At.Index), max(log.era, saved.Membership.Era)
	}
	return log
}

// orphan reads the log's terms. It returns nil if the log has no entry for the machine.
func (log orphanLog) orphan(isAfterRestart func(entry []byte) bool) (*Orphan, error) {
	forMachine := func(e wal.Entry) bool { return e.Type == raftpb.EntryNormal && e.Length > 0 }
	if !slices.ContainsFunc(log.entries, forMachine) {
		return nil, nil
	}
	terms := log.known
	for _, e := range log.entries {
		switch {
		case e.Index <= terms.Last:
		case len(terms.Runs) == 0 || e.Index > terms.Last+1 && e.Term != terms.Runs[len(terms.Runs)-1].Number:
			terms = outlineAt(position{e.Term, e.Index}) // where this term began is lost
		default:
			if err := terms.addStored(e, log.read, isAfterRestart); err != nil {
				return nil, err
			}
		}
	}
	return &Orphan{
		Whole: log.whole, Terms: toJSON(orphanTerms{terms.excerpt(min(log.commit, terms.Last)), log.era}),
		Entries: func(yield func([]byte, error) bool) {
			for _, e := range log.entries {
				if forMachine(e) && !yield(log.read(e)) {
					return
				}
			}
		},
	}, nil
}

// quarantineOrphan runs on the machine's lane. It reports whether the log had anything to quarantine.
func (g *group) quarantineOrphan(now time.Duration, log orphanLog) (bool, error) {
	orphan, err := log.orphan(g.node.options.IsAfterRestart)
	if err == nil && orphan != nil {
		g.log.Warn("setting aside the rows in a log that no checkpoint leads up to")
		err = g.node.options.Quarantine(now, QuarantinedState{Group: g.number, Orphan: orphan})
	}
	return orphan != nil, err
}

// quarantineDamagedLog is quarantineOrphan for what the damaged log has beyond a checkpoint, which may be none.
func (g *group) quarantineDamagedLog(now time.Duration, saved imageHeader, loaded bool) (found bool, err error) {
	remains, err := wal.ReadDamaged(g.node.options.Folder)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, remains.Close()) }()
	stored := remains.Groups[g.number]
	if stored == nil {
		return false, nil
	}
	if loaded {
		stored.Entries = slices.DeleteFunc(stored.Entries, func(e wal.Entry) bool { return e.Index <= saved.At.Index })
	}
	return g.quarantineOrphan(now, g.orphanOf(remains.Groups, saved, remains.Read, false))
}

// giveUp is for a member that cannot be made from its files. It gives that up once work has quarantined what they hold. Until
// then they stay as they are, so after a crash it starts again. If work finds nothing, there was no member to give up.
func (g *group) giveUp(why string, work func(now time.Duration) (found bool, _ error)) {
	g.busy = "it is setting its rows aside"
	var found bool
	g.node.run(Lane(g.number), func(now time.Duration) (err error) {
		if found, err = work(now); err != nil {
			return fmt.Errorf("set the rows of group %d aside: %w", g.number, err)
		}
		g.machine.Drop()
		return nil
	}, func(time.Duration) {
		if g.busy, g.saving = "", false; found {
			g.vacate(why)
		}
	})
}

// giveUpWithLog is giveUp for a member whose log is intact. loaded says that the machine has its checkpoint.
func (g *group) giveUpWithLog(why string, log orphanLog, loaded bool) {
	g.giveUp(why, func(now time.Duration) (_ bool, err error) {
		if loaded {
			err = g.quarantineCheckpoint(now)
		}
		if err == nil {
			_, err = g.quarantineOrphan(now, log)
		}
		return true, err
	})
}

// orphanInMemory reads a stopped member's log at once, since a cycle that is running may trim it.
func (m *member) orphanInMemory() orphanLog {
	data := map[uint64][]byte{}
	for i, e := range m.storage.entries {
		_, data[e.Index] = cutChecksum(m.storage.entry(i).Data)
	}
	return orphanLog{
		entries: slices.Clone(m.storage.entries), read: func(e wal.Entry) ([]byte, error) { return data[e.Index], nil }, whole: true,
		known: m.outline.upTo(m.outline.Last), commit: m.hard.Commit, era: m.membership.Era,
	}
}

// Covers reports whether this node's member has committed every entry of an orphan that may have been acknowledged.
func (n *Node) Covers(group int, terms []byte) bool {
	var orphan orphanTerms
	m := n.groups[group].member
	if m == nil || m.admission == silent || json.Unmarshal(terms, &orphan) != nil || orphan.Log == nil || len(orphan.Log.Runs) == 0 {
		return false
	}
	// Numbers prove nothing: a restore or an override uses them again. So it takes a term's id, or a log that is known from its very start.
	first := orphan.Log.Runs[0]
	named := first.NamedAt != 0 && first.NamedAt <= orphan.Log.Committed || first.First == founding.Index && orphan.Era == m.membership.Era
	return named && m.outline.upTo(min(m.hard.Commit, m.outline.Last)).covers(orphan.Log)
}
