package group

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// A leader's confirmations renew its lease and date its feeds. A follower's only show that it keeps up.
	confirmEvery   = 100 * time.Millisecond
	followEvery    = leaseTime / 2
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
	confirmAt time.Duration
	asked     []confirmation
	// confirmed wait until their index has been handed to the machine.
	confirmed []confirmation
	// currentAsOf is the last moment at which the machine is known to have been up to date.
	currentAsOf time.Duration
}

type confirmation struct {
	serial, index uint64
	asOf          time.Duration
	// leadership is the member's at asOf, if it had one.
	leadership *leadership
	// onQuorum is called at once, onApplied on the machine's lane. Any of the three may be nil.
	onQuorum, onApplied func(now time.Duration)
	onFailure           func()
}

func (c confirmation) fail() {
	if c.onFailure != nil {
		c.onFailure()
	}
}

func (m *member) confirm(now time.Duration, c confirmation) {
	// A lone voter would confirm itself, on the word of one disk.
	able := m.membership.voters() > 1 && (m.established() || m.leadership == nil && m.leader != raft.None)
	if !able || len(m.asked)+len(m.confirmed) >= maxConfirmations {
		c.fail()
		return
	}
	// The serial is random, so that an answer meant for an earlier run cannot match it.
	c.serial, c.asOf, c.leadership = m.node.options.Random.Uint64(), now, m.leadership
	m.asked = append(m.asked, c)
	m.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, c.serial))
}

func (m *member) barrier(now time.Duration, onApplied func(time.Duration), onFailure func()) {
	m.confirm(now, confirmation{onApplied: onApplied, onFailure: onFailure})
}

func (m *member) confirmRegularly(now time.Duration) {
	for len(m.asked) > 0 && now-m.asked[0].asOf > confirmTimeout {
		m.asked[0].fail()
		m.asked = m.asked[1:]
	}
	if now >= m.confirmAt {
		m.confirmAt = now + confirmEvery - TickEvery/2
		if m.leadership == nil && now-m.currentAsOf < followEvery {
			return
		}
		m.barrier(now, func(time.Duration) { m.machine.Confirm(now) }, nil)
	}
}

func (m *member) takeConfirmations(now time.Duration, states []raft.ReadState) {
	for _, state := range states {
		i := slices.IndexFunc(m.asked, func(c confirmation) bool {
			return len(state.RequestCtx) == 8 && c.serial == binary.LittleEndian.Uint64(state.RequestCtx)
		})
		if i < 0 {
			continue
		}
		c := m.asked[i]
		m.asked = slices.Delete(m.asked, i, i+1)
		if c.leadership != nil && c.leadership == m.leadership {
			m.renewLease(now, c.asOf)
			if c.onQuorum != nil {
				c.onQuorum(now)
			}
		}
		c.index = state.Index
		if c.onApplied != nil {
			m.confirmed = append(m.confirmed, c)
		}
	}
}

// deliverConfirmations passes on those whose entries the machine has been handed.
func (m *member) deliverConfirmations() {
	for len(m.confirmed) > 0 && m.confirmed[0].index <= m.handed.Index {
		c := m.confirmed[0]
		m.confirmed = m.confirmed[1:]
		m.onMachine(c.onApplied, func(time.Duration) { m.currentAsOf = max(m.currentAsOf, c.asOf) })
	}
}

func (m *member) failConfirmations() {
	for _, c := range slices.Concat(m.asked, m.confirmed) {
		c.fail()
	}
	m.asked, m.confirmed = nil, nil
}

func (m *member) renewLease(now, asOf time.Duration) {
	r := m.leadership
	if now < r.began+leaseWait {
		return
	}
	r.leaseEnd = max(r.leaseEnd, asOf+leaseTime)
	if !r.leased {
		r.leased = true
		m.onMachine(func(time.Duration) { m.machine.SetLeading(true) }, nil)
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
