package group

// A member that gives up its seat may hold the last copy of some publishes: those that an override went on
// without. So unless it has proof that the group has them, it first has its rows quarantined, with all of its log
// applied. The entries that it does not know to be committed may have been acknowledged too. But those that an election
// has proved void are left out: importing them would publish what a writer sent before it was fenced.

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// QuarantinedState is a member's state, which is about to be given up.
type QuarantinedState struct {
	Group int
	// Entries follow those that the machine has applied.
	Entries [][]byte
	// Orphan, unless it is nil, takes the place of both the machine's state and Entries.
	Orphan *Orphan
	// Outvoted says that the rows are thought to be wrong. Otherwise they are good, and the group may lack some.
	Outvoted bool
}

// leave is for a member that cannot go on under its id. It gives that up once it can tell what becomes of its rows.
func (m *member) leave(now time.Duration) (waiting string) {
	if m.admission == admitted {
		m.admission = silent
		if m.phase == running {
			m.restart(nil)
		}
	}
	if m.isReplaying() { // which records again the history that a loss of power took
		return "its seat has gone to another, and it is replaying its log before it leaves"
	}
	const why = "its seat has gone to another"
	if m.handed.Index <= founding.Index && m.last.Index <= founding.Index {
		m.vacate(why)
		return ""
	}
	answered, last, sameEra := false, m.last.Index, m.membership.Era == m.known.Era
	for _, s := range m.known.Seats {
		h := m.answers[s.Node]
		if !s.Voter || !m.seated(now, s.Node) {
			continue
		}
		if h.LogCheck == nil || h.LogCheck.Of != m.proof.subject() && !m.proof.heldBy(h.answer) {
			continue
		}
		v, held := h.LogCheck, m.proof.heldBy(h.answer)
		// After an override the voter's disk may be the only other one, so its word is not enough.
		if held && (m.overruled() || sameEra && !h.differs && (v.HoldsAll || v.Void != 0)) {
			m.vacate(why)
			return ""
		}
		if held && !v.Clash && v.Void != 0 {
			last = min(last, v.Void-1)
		}
		// A follower that merely lags shows nothing.
		answered = answered || !sameEra || h.differs || v.MayHaveLost || h.Leading && h.Term >= m.last.Term
	}
	if !answered || m.saving {
		return "the group has gone on without it, and it keeps its data until a member answers: start the other origin nodes"
	}
	m.quarantine(why, false, last)
	return ""
}

// overruled reports whether the member went on alone, and the group that it left was working, and has said so.
func (m *member) overruled() bool {
	own, known := m.membership, m.known
	self, _ := own.find(m.id)
	return self.Voter && own.voters() == 1 && !known.has(m.id) && known.Era > own.Era && known.Parent == own.Parent && known.Base == 0
}

// quarantine gives up the member once its rows are safe. Until then its checkpoint and log stay as
// they are, so after a crash it starts again. Its checkpoint must not be being replaced. Entries after last are left out.
func (m *member) quarantine(why string, outvoted bool, last uint64) {
	m.log.Warn("setting this node's rows of the group aside", "reason", why)
	m.beginQuarantine()
	m.node.write(nil, func(time.Duration, []wal.Entry) {
		state := QuarantinedState{Group: m.number, Outvoted: outvoted}
		for i := slices.IndexFunc(m.storage.entries, func(e wal.Entry) bool { return e.Index > m.handed.Index }); i >= 0 && i < len(m.storage.entries); i++ {
			if e := m.storage.entries[i]; e.Type == raftpb.EntryNormal && e.Length > 0 && e.Index <= last {
				entry, intact := VerifyChecksum(m.storage.entry(i).Data)
				if !intact {
					m.node.fail(errDamagedEntry)
				}
				state.Entries = append(state.Entries, entry)
			}
		}
		m.node.run(Lane(m.number), func(now time.Duration) error {
			err := m.node.options.Quarantine(now, state)
			if err != nil && outvoted {
				// Two other members hold the group, and a restart would load these rows again.
				m.log.Error("the outvoted rows could not be kept", "error", err)
			} else if err != nil {
				return fmt.Errorf("set the rows of group %d aside: %w", m.number, err)
			}
			return nil
		}, func(time.Duration) {
			m.saving, m.busy = false, ""
			m.vacate(why)
		})
	})
}

// quarantineCheckpoint is for a checkpoint that the machine has loaded, and from which no member can be made.
// The next member's snapshot will replace it, and an override may have gone on without its rows by then.
// It runs on the machine's lane.
func (g *group) quarantineCheckpoint(now time.Duration) error {
	g.log.Warn("setting this node's checkpoint of the group aside")
	return g.node.options.Quarantine(now, QuarantinedState{Group: g.number})
}
