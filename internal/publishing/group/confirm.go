package group

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// A leader's confirmations renew its lease and date its feeds. A follower's only show that it keeps up.
	// It asks at the first heartbeat after followEvery, which is every third.
	followEvery    = 3*beatEvery - TickEvery
	confirmTimeout = 2 * time.Second
	// maxConfirmations bounds those that wait for a quorum, and those that wait for the machine.
	maxConfirmations = 1024

	// A lease runs for leaseTime from the moment that a confirmation was asked for.
	// A quorum was still in the leader's term after that moment, so any successor is
	// elected after it, and need only wait leaseTime and a margin for the clocks' rates.
	leaseTime = 600 * time.Millisecond
	leaseWait = leaseTime + leaseTime/20
)

// confirmations are a member's ReadIndex requests.
type confirmations struct {
	member *member

	// followAt is the earliest time at which a follower asks again.
	followAt time.Duration
	asked    []confirmation
	// confirmed wait until their index has been handed to the machine.
	confirmed []confirmation
	// currentAsOf is the last moment at which the machine is known to have been up to date.
	currentAsOf time.Duration
	// untold, unless zero, is a later one, of which the machine will be told when it is next polled. That spares its lane a wake-up.
	untold time.Duration
}

type confirmation struct {
	serial, index uint64
	asOf          time.Duration
	// leadership is the member's at asOf, if it had one.
	leadership *leadership
	// isRoutine says that it is for Machine.Confirm.
	isRoutine bool
	// onQuorum is called at once, onApplied on the machine's lane. Any of the three may be nil.
	onQuorum, onApplied func(now time.Duration)
	onFailure           func()
}

func (c confirmation) fail() {
	if c.onFailure != nil {
		c.onFailure()
	}
}

func (cs *confirmations) confirm(now time.Duration, c confirmation) {
	m := cs.member
	// A lone voter would confirm itself, on the word of one disk.
	able := m.membership.voters() > 1 && (m.established() || m.leadership == nil && m.leader != raft.None)
	if !able || len(cs.asked)+len(cs.confirmed) >= maxConfirmations {
		c.fail()
		return
	}
	// The serial is random, so that an answer meant for an earlier run cannot match it.
	c.serial, c.asOf, c.leadership = m.node.options.Random.Uint64(), now, m.leadership
	cs.asked = append(cs.asked, c)
	m.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, c.serial))
}

func (cs *confirmations) barrier(now time.Duration, onApplied func(time.Duration), onFailure func()) {
	cs.confirm(now, confirmation{onApplied: onApplied, onFailure: onFailure})
}

func (cs *confirmations) tick(now time.Duration) {
	for len(cs.asked) > 0 && now-cs.asked[0].asOf > confirmTimeout {
		cs.asked[0].fail()
		cs.asked = cs.asked[1:]
	}
	if l := cs.member.leadership; l != nil && cs.member.node.rhythm.isBeat {
		l.beat(now)
	}
}

// follow is called at a heartbeat, so that a follower's request travels with its response.
func (cs *confirmations) follow(now time.Duration) {
	if now >= cs.followAt && now-max(cs.currentAsOf, cs.untold) >= followEvery {
		cs.followAt = now + beatEvery + TickEvery // the answer comes after the next heartbeat
		cs.confirm(now, confirmation{isRoutine: true})
	}
}

func (cs *confirmations) take(now time.Duration, states []raft.ReadState) {
	for _, state := range states {
		i := slices.IndexFunc(cs.asked, func(c confirmation) bool {
			return len(state.RequestCtx) == 8 && c.serial == binary.LittleEndian.Uint64(state.RequestCtx)
		})
		if i < 0 {
			continue
		}
		c := cs.asked[i]
		cs.asked = slices.Delete(cs.asked, i, i+1)
		if c.leadership != nil && c.leadership == cs.member.leadership {
			c.leadership.renewLease(now, c.asOf)
			if c.onQuorum != nil {
				c.onQuorum(now)
			}
		}
		c.index = state.Index
		if c.isRoutine || c.onApplied != nil {
			cs.confirmed = append(cs.confirmed, c)
		}
	}
}

// deliver passes on those whose entries the machine has been handed.
func (cs *confirmations) deliver() {
	for len(cs.confirmed) > 0 && cs.confirmed[0].index <= cs.member.handed.Index {
		c := cs.confirmed[0]
		cs.confirmed = cs.confirmed[1:]
		if c.isRoutine {
			cs.untold = max(cs.untold, c.asOf)
			continue
		}
		cs.member.onMachine(c.onApplied, func(time.Duration) { cs.currentAsOf = max(cs.currentAsOf, c.asOf) })
	}
}

func (cs *confirmations) failAll() {
	for _, c := range slices.Concat(cs.asked, cs.confirmed) {
		c.fail()
	}
	cs.asked, cs.confirmed = nil, nil
	cs.untold = 0 // the machine may be about to go back to a checkpoint
}

func (cs *confirmations) takeUntold() time.Duration {
	asOf := cs.untold
	cs.untold = 0
	return asOf
}

func (l *leadership) renewLease(now, asOf time.Duration) {
	if now < l.began+leaseWait {
		return
	}
	l.leaseEnd = max(l.leaseEnd, asOf+leaseTime)
	if !l.leased {
		l.leased = true
		l.member.onMachine(func(time.Duration) { l.member.machine.SetLeading(true) }, nil)
	}
}

// Leases returns groups on which this node alone holds a lease, from now until the
// time returned. One that is about to lapse is left out, so as not to cut the rest short.
func (n *Node) Leases(now time.Duration) (groups []int, until time.Duration) {
	until = now + leaseTime
	for _, g := range n.groups {
		if m := g.member; n.err == nil && m != nil && m.leadership != nil && m.leadership.leaseEnd > now+2*TickEvery {
			groups, until = append(groups, g.number), min(until, m.leadership.leaseEnd)
		}
	}
	return groups, until
}
