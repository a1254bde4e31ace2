package group

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// group is what a node knows of one group, whether or not it has a member in it.
type group struct {
	node    *Node
	number  int
	machine Machine
	log     *slog.Logger

	// busy says, in words, that the node is loading the group, quarantining it or giving it up. It then only says so to those who ask.
	busy   string
	member *member
	// lost says that the node once had a member, so the group must not be founded again.
	lost bool
	// check is whether the log is known to lack nothing; see checked.go.
	check checkState
	// doubtedAt is when it last had a reason to be unchecked.
	doubtedAt time.Duration
	// restarted has the last run of each node that is known to have asked while it was silent.
	restarted map[string]heardRestart
	// alsoRestarted goes into the node's questions until it vouches for the log again.
	alsoRestarted nodeRun
	// requestedID is the id under which the node asks for its seat, or zero.
	requestedID uint64
	// known is the newest membership that the node knows to be committed.
	known membership
	// informed says that a member of the working group has answered in this run. Until then
	// known may be from an old disk, or from a node as ignorant as this one, and may lack this node's seat.
	informed bool
	// soughtAt is when the node began to ask those without a seat whether they could take one; see Node.Replace.
	soughtAt time.Duration

	// answers holds each node's latest answer to a question of this run.
	answers map[string]heard
	// askAt is when the members are next asked, and askWidelyAt the earliest time to ask all nodes.
	askAt, askWidelyAt time.Duration
	// busyAt is when each node last said that it is busy.
	busyAt map[string]time.Duration
	// fullUntil has the other nodes that have said that they are short of memory; see full.go.
	fullUntil map[string]time.Duration
	// spares has what other nodes last said that they can take; see spare_memory.go.
	spares map[string]heardSpare
	// changedAt is the last time that the member had a leader, or that something happened which may lead to one.
	changedAt time.Duration
	// waiting is why the node cannot take part, in words.
	waiting      string
	waitingSince time.Duration
	warned       bool

	// override is an entry that has yet to get into the log, or nil; see record.go.
	override []byte

	// mayHaveCheckpoint is false once the checkpoint file is known not to exist.
	mayHaveCheckpoint bool
	// savedBytes is the group's leastImageBytes when its checkpoint was written.
	savedBytes int64
	// saving says that the checkpoint file is being replaced.
	saving  bool
	polling bool
	// leaving says that the node is about to stop, and wants no leadership back.
	leaving   bool
	condition Condition
	comparison
}

// bootstrap is the first record of a member in the log: its id, and the entry and membership
// that it starts from. With a zero ID it records that the member is gone.
type bootstrap struct {
	ID         uint64
	Base       position
	Membership membership `json:"Roster"`
	// Runs are the last terms up to Base, for when the checkpoint cannot tell them; see orphan.go.
	Runs []termRun `json:",omitempty"`
}

func (g *group) name() string { return g.node.options.Name }

// onMachine runs work that cannot fail on the machine's lane.
func (g *group) onMachine(work, then func(now time.Duration)) {
	g.node.run(Lane(g.number), func(now time.Duration) error { work(now); return nil }, then)
}

func (g *group) tick(now time.Duration) {
	if g.busy != "" {
		return
	}
	g.ask(now)
	g.reconsider(now)
	if g.member != nil && g.busy == "" {
		g.member.tick(now)
	}
	if g.seatless() {
		g.cleanUpAfterLeaving(now)
	}
}

// recover loads the checkpoint, and then joins it to the log. damagedLog says that the folder has one that was quarantined.
func (g *group) recover(log map[int]*wal.Group, damagedLog bool) {
	var c bootstrap
	stored := log[g.number]
	if stored != nil {
		if err := json.Unmarshal(stored.Bootstrap, &c); err != nil {
			g.node.fail(fmt.Errorf("group %d: the log's bootstrap: %w", g.number, err))
			return
		}
		g.known, g.lost = c.Membership, true
		g.mayHaveCheckpoint = true
	}
	g.busy = "it is loading its checkpoint"
	var saved imageHeader
	var failure error
	g.node.run(Lane(g.number), func(now time.Duration) error {
		saved, failure = g.loadCheckpointIf(now, g.node.options.Folder, func(member uint64) bool { return stored == nil || member == c.ID })
		if errors.Is(failure, fs.ErrNotExist) || errors.Is(failure, disk.ErrDamaged) {
			return nil
		}
		return failure
	}, func(now time.Duration) {
		g.busy, g.changedAt = "", now
		g.lost = g.lost || !errors.Is(failure, fs.ErrNotExist)
		switch {
		case stored == nil && failure == nil:
			needsRoom := g.node.damagedLogInTheWay
			g.giveUp("its log is damaged or missing", func(now time.Duration) (_ bool, err error) {
				if err = g.quarantineCheckpoint(now); err == nil && needsRoom {
					err = g.node.options.Folder.Remove(g.checkpointName())
				}
				if err == nil {
					_, err = g.quarantineDamagedLog(now, saved, true)
				}
				return true, err
			})
		case stored == nil && damagedLog:
			g.giveUp("its log is damaged", func(now time.Duration) (bool, error) { return g.quarantineDamagedLog(now, saved, false) })
		case stored == nil && errors.Is(failure, disk.ErrDamaged):
			g.onMachine(func(time.Duration) { g.machine.Drop() }, nil) // it may have loaded a part
		case c.ID == 0:
		case errors.Is(failure, disk.ErrDamaged):
			g.giveUpWithLog(failure.Error(), g.orphanOf(log, saved, g.node.log.Read, true), false)
		default:
			g.resume(c, log, saved)
		}
	})
}

func (g *group) resume(c bootstrap, log map[int]*wal.Group, saved imageHeader) {
	stored, loaded := log[g.number], saved.Member == c.ID
	if !loaded {
		saved = imageHeader{Membership: c.Membership}
		if c.Base == founding {
			saved.At = founding
			g.onMachine(g.machine.Reset, nil)
		}
	}
	s := &storage{node: g.node, base: c.Base, entries: stored.Entries}
	if len(s.entries) > 0 && s.entries[0].Index != s.base.Index+1 {
		// The front was trimmed, and with it the term of the entry before the first.
		if first := s.entries[0]; first.Index == saved.At.Index+1 {
			s.base = saved.At
		} else {
			s.base, s.entries = position{first.Term, first.Index}, s.entries[1:]
		}
	}
	if s.base.Index > saved.At.Index || stored.State.Commit > max(s.last().Index, saved.At.Index) {
		why := "its checkpoint is missing"
		if loaded {
			why = "its checkpoint is older than its log needs"
		}
		g.giveUpWithLog(why, g.orphanOf(log, saved, g.node.log.Read, true), loaded)
		return
	}
	g.node.cycles.grow(s.entries)
	m := g.newMember(c, s, stored.State)
	w := m.startFrom(saved)
	m.replayTo = m.hard.Commit
	m.findPending()
	m.restart(w)
	g.log.Info("member loaded", "id", m.id, "checkpoint", saved.At.Index, "last", m.last.Index, "term", m.hard.Term)
}

// seat makes a member with an empty log.
func (g *group) seat(c bootstrap) *member {
	m := g.newMember(c, &storage{node: g.node, base: c.Base}, wal.State{Term: c.Base.Term, Commit: c.Base.Index})
	m.membership = c.Membership
	m.handed, m.saved = c.Base, c.Base.Index
	m.outline = outlineAt(c.Base)
	m.sums = sums{log: sumsOf(c.Base, nil, nil)}
	g.known, g.requestedID, g.lost = c.Membership, 0, true
	m.restart(&wal.Write{Bootstrap: toJSON(c)})
	return m
}

// vacate gives up the member for good. If the node still has a seat, it will claim it under a new id.
func (g *group) vacate(why string) {
	g.log.Warn("giving up this node's member of the group", "reason", why)
	if g.member != nil {
		g.member.stop(gone)
	}
	g.member, g.condition, g.askAt = nil, Condition{}, 0
	for node, h := range g.answers {
		h.differs, h.contained = false, false
		g.answers[node] = h
	}
	// Until the machine has synced, a crash must find the member and its log. So no other may take its place yet.
	g.busy = "it is saving its history of the group"
	g.onMachine(func(time.Duration) { g.machine.Sync() }, func(time.Duration) {
		g.busy = ""
		g.node.write(&wal.Write{Group: g.number, Bootstrap: toJSON(bootstrap{Membership: g.known})}, func(time.Duration, []wal.Entry) {})
		g.onMachine(func(time.Duration) { g.machine.Drop() }, nil)
	})
}

func (g *group) learn(r membership) {
	if r.newerThan(g.known) {
		g.known = r
	}
}
