package replica

import (
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

const forever = time.Duration(math.MaxInt64)

// lending is a node's part in the loans between relays; see package loan.
// It is guarded by the node's lock.
type lending struct {
	// votes is by the share's owner. The node has been a voter since votingSince, and is until votingUntil.
	votes                    map[string]*loan.Vote
	votingSince, votingUntil time.Duration
	// A relay is backed until these times for its own share, and for the one that it inherits.
	ownUntil, inheritedUntil time.Duration
}

// Witness says that this origin node, and no other, is the witness of loans from now until some time.
func (n *Node) Witness(now, until time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.voteUntil(now, until)
}

func (l *lending) voteUntil(now, until time.Duration) {
	if now >= l.votingUntil {
		l.votes, l.votingSince = map[string]*loan.Vote{}, now // another may have voted meanwhile
	}
	l.votingUntil = until
}

func (l *lending) voteOn(owner string) *loan.Vote {
	if l.votes[owner] == nil {
		l.votes[owner] = loan.NewVote(l.votingSince)
	}
	return l.votes[owner]
}

// Shares returns how many relays' shares of its region's budgets this relay may
// spend, beyond [loan.Kept], and until when. One that is about to lapse is left
// out, so as not to cut the other short.
func (n *Node) Shares(now time.Duration) (shares float64, until time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.voteUntil(now, forever)
	soon := now + loan.Term/10
	until = now + loan.Term
	if n.ownUntil > soon {
		shares, until = 1-loan.Kept, min(until, n.ownUntil)
	}
	if n.inheritedUntil > soon && n.voteOn(n.options.Inherits[n.options.Self.Name]).ForHeir(now) {
		shares, until = shares+1-loan.Kept, min(until, n.inheritedUntil)
	}
	return shares, until
}

// backing answers a relay's last ping, or is nil if this node has nothing to grant it.
func (p *Peer) backing(t *turn) *wire.Backing {
	n := p.node
	inherited, lends := n.options.Inherits[p.remote.Name]
	witness := n.options.Self.Role == Origin
	if !lends || p.remote.Role != Relay || t.ping == 0 || !witness && n.options.Inherits[n.options.Self.Name] != p.remote.Name {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if max(t.now, t.pingArrived) >= n.votingUntil || !p.offered().atWork() {
		return nil
	}
	backing := &wire.Backing{
		Ping:      t.ping,
		Own:       n.voteOn(p.remote.Name).ForOwner(t.pingArrived),
		Inherited: witness && n.voteOn(inherited).ForHeir(t.pingArrived),
	}
	if !backing.Own && !backing.Inherited {
		return nil
	}
	return backing
}

func (p *Peer) receiveBacking(backing *wire.Backing) {
	n := p.node
	witness := p.remote.Role == Origin
	heir := p.remote.Role == Relay && n.options.Inherits[p.remote.Name] == n.options.Self.Name // a host may go by any name
	if backing.GetPing() == 0 || !witness && !heir {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	until := p.sentAt(backing.Ping) + loan.Term
	if backing.Own {
		n.ownUntil = max(n.ownUntil, until)
	}
	if backing.Inherited && witness {
		n.inheritedUntil = max(n.inheritedUntil, until)
	}
}
