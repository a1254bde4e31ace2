package group

import (
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/internal/model/seating"
	"github.com/larkfeed/freshet/internal/publishing/fitness"
	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// maxQueuedWrites is where members stop listening to appends. Raft bounds the
// entries that wait for a stuck disk, but not the answers that wait behind them.
const maxQueuedWrites = 1 << 16

// Node is one origin node's part in all groups. Calls must take turns. Callbacks
// passed to it must neither block nor call it.
type Node struct {
	options Options
	// start names this run of the node.
	start  uint64
	groups []*group
	// foundingSeats is where each group is placed if the cluster is new.
	foundingSeats []seating.Seats
	log           *wal.Log
	// queued goes to disk, under one fsync, when the frame being written is done.
	queued  []queuedWrite
	writing bool
	// gathering is set during Together.
	gathering bool
	cycles    cycles
	rhythm    rhythm
	crowd     crowd
	giveWay   giveWay
	bulk      bulk
	// queuedAt is the first tick that found queued not empty, and writingSince the same for the writes under way.
	queuedAt, writingSince time.Duration
	// fitness is what the node says of itself, and toldFitness what it has last said to each other node. See fitness.go.
	fitness       *fitness.Report
	toldFitness   map[string]*fitness.Report
	othersFitness map[string]heardFitness
	// answeredAt is when any node last answered a question, or zero.
	answeredAt time.Duration
	// askForClocksAt is the end of a pause in AskForClocks.
	askForClocksAt time.Duration
	// depositions counts the times that it has lost a group which it was not handing over.
	depositions int
	work        fitness.Work
	// full is from SetFull, and room is what the node says of it.
	full bool
	room room
	// spare is from SetSpareMemory, and nil if the node cannot tell.
	spare *nodeSpare
	// relays is from SetRelays.
	relays Relays
	// damagedLogInTheWay says that the disk cannot keep a damaged log beside the rows that are set aside from it.
	damagedLogInTheWay bool
	// cacheShare is each member's part of Options.CacheBytes.
	cacheShare int64
	// blank is the data of all placeholders; see reads.go.
	blank []byte
	// err is final. Once it is set, nothing is sent, written or applied.
	err error
}

type queuedWrite struct {
	write *wal.Write // nil to wait only for earlier writes
	then  func(now time.Duration, stored []wal.Entry)
}

// Open reads the node's log, and starts to load its checkpoints.
func Open(now time.Duration, options Options) (*Node, error) {
	log, contents, err := openLog(options.Folder)
	if err != nil {
		return nil, err
	}
	if contents.Damage != nil {
		options.Log.Error("the log is damaged and was set aside; this node will rejoin its groups from the others", "error", contents.Damage)
	}
	n := &Node{options: options, start: options.Random.Uint64(), log: log}
	n.SetNodes(options.Nodes)
	n.toldFitness, n.othersFitness = map[string]*fitness.Report{}, map[string]heardFitness{}
	n.cycles = cycles{segment: contents.Segment, began: now, ended: now, urgent: contents.NearlyFull, free: freeOrAmple(options.Folder)}
	damagedBytes, err := wal.DamagedBytes(options.Folder)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	n.damagedLogInTheWay = damagedBytes > n.cycles.free/damagedLogParts
	if contents.NearlyFull {
		options.Log.Warn("the disk is nearly full, so this node will take part only once it has cut its log: give it more room")
	}
	for number, machine := range options.Machines {
		g := &group{
			node: n, number: number, machine: machine, log: options.Log.With("group", number),
			answers: map[string]heard{}, busyAt: map[string]time.Duration{}, fullUntil: map[string]time.Duration{}, spares: map[string]heardSpare{},
			lost: contents.Quarantined,
		}
		g.auditAt = now + options.AuditEvery
		n.groups = append(n.groups, g)
		g.recover(contents.Groups, contents.Quarantined)
	}
	return n, nil
}

// Close fails all that is pending and closes the log. No work may be running.
func (n *Node) Close() error {
	for _, g := range n.groups {
		if g.member != nil {
			g.member.failRequests()
		}
	}
	n.fail(errors.New("the node is closed"))
	return n.log.Close()
}

// Err returns why the node has stopped, if it has. After a failed write nobody
// knows what the disk holds, so the process must end and start afresh.
func (n *Node) Err() error { return n.err }

// SetNodes replaces the names of all origin nodes.
func (n *Node) SetNodes(nodes []string) {
	n.options.Nodes = nodes
	n.foundingSeats = seating.Founding(len(n.options.Machines), nodes)
}

// Tick lets time pass.
func (n *Node) Tick(now time.Duration) {
	if n.err != nil {
		return
	}
	n.rhythm.tick(now)
	n.shareCache()
	n.room = n.judgeRoom()
	for _, g := range n.groups {
		g.tick(now)
	}
	n.releaseDamagedLog()
	n.maybeStartCycle(now)
	n.dateWrites(now)
	n.tickGiveWay(now)
}

// Together has the calls of the node that are made within it share one write to the log.
func (n *Node) Together(calls func()) {
	n.gathering = true
	calls()
	n.gathering = false
	n.flush()
}

// Receive takes a message from another node.
func (n *Node) Receive(now time.Duration, from string, message Message) {
	if n.err != nil || message.Group >= len(n.groups) || message.damaged {
		return
	}
	switch g := n.groups[message.Group]; {
	case message.question != nil && message.question.Busy:
		g.busyAt[from], g.changedAt = now, now
	case g.busy != "" && message.question != nil:
		n.send(from, Message{Group: g.number, question: &question{Start: n.start, Busy: true}})
	case g.busy != "":
	case message.question != nil:
		g.answerQuestion(now, from, message.question)
	case message.answer != nil:
		g.takeAnswer(now, from, message.answer)
	case g.member != nil:
		g.member.receive(now, from, message)
	}
}

// Propose adds an entry to a group that this node leads. Unless it returns an
// error, done is called once: with ErrNotLeader, or with the machine's results
// after two nodes have fsynced the entry. The entry is copied, so the caller may use its memory again.
func (n *Node) Propose(now time.Duration, group int, entry []byte, done func(uint64, error)) error {
	m, err := n.leader(group)
	if err != nil {
		return err
	}
	if n.checkpointsOverdue() || n.logNeedsCutting() {
		return fmt.Errorf("%w: checkpoints have fallen behind the log", ErrBusy)
	}
	if !m.hasCommittedInTerm() { // see restart.go
		return fmt.Errorf("%w: its leader has only just been elected", ErrBusy)
	}
	// One that has been paused has yet to find that it is deposed. If an override has fenced the
	// writers meanwhile, what it logged now would be quarantined, and merged as if it had come before.
	if r := m.leadership; now-max(r.began, r.leaseEnd-leaseTime) >= absence {
		return fmt.Errorf("%w: no other member has confirmed its leader lately", ErrBusy)
	}
	m.leadership.renameAfterJump(n.options.Wall())
	return m.propose(now, entry, done)
}

// Barrier calls done once the machine of a group that this node leads has applied
// all that was committed before the call, or else with ErrNotLeader.
func (n *Node) Barrier(now time.Duration, group int, done func(error)) {
	m, err := n.leader(group)
	if err != nil {
		done(err)
		return
	}
	m.confirmations.barrier(now, func(time.Duration) { done(nil) }, func() { done(ErrNotLeader) })
	m.drive(now)
}

func (n *Node) leader(group int) (*member, error) {
	if m := n.groups[group].member; n.err == nil && m != nil && m.leadership != nil {
		return m, nil
	}
	return nil, ErrNotLeader
}

// establishedLeader returns a member that leads, and whose membership is therefore the group's.
func (n *Node) establishedLeader(group int) (*member, error) {
	m, err := n.leader(group)
	if err == nil && !m.established() {
		return nil, fmt.Errorf("%w: its leader is new", ErrBusy)
	}
	return m, err
}

func (n *Node) fail(err error) {
	if n.err == nil {
		n.err = err
	}
}

func (n *Node) send(to string, message Message) {
	if n.err == nil {
		n.options.World.Send(to, message)
	}
}

// run hands work to a lane. An error from it stops the node.
func (n *Node) run(lane Lane, work func(now time.Duration) error, then func(now time.Duration)) {
	if n.err != nil {
		return
	}
	var err error
	n.options.World.Go(lane, func(now time.Duration) { err = work(now) }, func(now time.Duration) {
		n.fail(err)
		if n.err == nil && then != nil {
			then(now)
		}
	})
}

// write calls then once w, and every write before it, is durable.
func (n *Node) write(w *wal.Write, then func(now time.Duration, stored []wal.Entry)) {
	n.queued = append(n.queued, queuedWrite{w, then})
	n.cycles.unwritten += entryBytes(w)
	n.flush()
}

func (n *Node) flush() {
	if n.writing || n.gathering || len(n.queued) == 0 {
		return
	}
	queued := n.queued
	if n.cycles.copyDue {
		n.cycles.copyDue = false
		queued = append(n.copyUnapplied(), queued...)
	}
	n.queued, n.writing = nil, true
	n.queuedAt, n.writingSince = 0, n.queuedAt
	var writes []wal.Write
	for _, q := range queued {
		if q.write != nil {
			writes = append(writes, *q.write)
		}
	}
	var stored [][]wal.Entry
	var free int64
	n.run(LogLane, func(time.Duration) (err error) {
		if len(writes) > 0 {
			stored, err = n.log.Append(writes)
		}
		free = freeOrAmple(n.options.Folder)
		return err
	}, func(now time.Duration) {
		n.cycles.free = free
		for _, q := range queued {
			n.cycles.unwritten -= entryBytes(q.write)
			n.giveWay.logged += entryBytes(q.write)
			var entries []wal.Entry
			if q.write != nil {
				entries, stored = stored[0], stored[1:]
				n.cycles.grow(entries[len(q.write.Again):])
			}
			q.then(now, entries)
		}
		n.writing, n.writingSince = false, 0
		n.flush()
	})
}
