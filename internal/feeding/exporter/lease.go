package exporter

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A lease says that one relay, in one life, is the only one of its region to have been fed since it was complete
// (feed/complete.go). It has no expiry. It ends when another relay is fed, and the Raft log is how every later leader knows:
//
//   - Every note names the region's lease, and every member remembers the last one that it has applied.
//   - A relay that subscribes with that lease keeps it. Any other subscription replaces it with a new one.
//   - The session sends no row and no Progress until a note with its lease has been committed. So nobody is fed without
//     the log saying so, and a deposed leader can begin no session, even with a relay whose lease it takes to be current.
//   - The relay learns a new lease only once it is complete, and forgets it when it restarts or discards a row.
//
// Not every leader follows those rules: it may run an earlier release, or its file may give the region links to other
// regions. Its notes name no lease, but it may feed a relay and die before any of them is committed. So a lease also
// ends with any term in which no note has named it.
//
// A member that has loaded an image knows of no lease until the next note. Nor does it take one from the log
// that it replays when it starts, which may be a backup's. All that costs time, and never a row.

// lease is what a member knows of one region's.
type lease struct {
	id uint64
	// named says that a committed note of the present term has named it.
	named bool
	// On the leader: the session that is waiting for its note to be committed, and the number by which that note names it.
	waiting *replica.Outbound
	serial  uint64
}

// HandleAccepted is part of replica.Policy. It has a session with a region that only the origin feeds wait for its lease.
func (c *Copy) HandleAccepted(out *replica.Outbound, request *wire.Subscribe) {
	site := out.Peer.Remote.Site
	if !slices.Contains(c.node.options.DirectRegions, site) {
		return
	}
	next := lease{id: c.leases[site].id, named: c.leases[site].named, waiting: out, serial: c.Node.NewSessionNumber()}
	renewal := next.id != 0 && request.Lease == next.id
	if !renewal {
		next.named = false
		next.id = c.Options.Self.Incarnation + next.serial // an incarnation is random, so no other leader has this id
	}
	c.leases[site] = next
	out.Feed.ProveCompleteness()
	out.Sender.AwaitLease(renewal)
}

// applyLease takes in what a committed note says of a region's lease. own says that this process wrote the note.
func (c *Copy) applyLease(delivery *wire.Delivery, own bool) {
	present := c.leases[delivery.Region]
	switch {
	case !slices.Contains(c.node.options.DirectRegions, delivery.Region):
		// This member would feed any relay at once, so its own notes must name no lease.
	case !c.leading && c.AsOf() == frontier.Never:
		delete(c.leases, delivery.Region)
	case !c.leading:
		c.leases[delivery.Region] = lease{id: delivery.Lease, named: true}
	case own && present.waiting == nil && present.id == delivery.Lease:
		c.leases[delivery.Region] = lease{id: present.id, named: true}
	case own && present.waiting != nil && present.serial == delivery.AwaitedBy:
		c.leases[delivery.Region] = lease{id: present.id, named: true}
		if present.waiting.Sender != nil {
			present.waiting.Sender.GrantLease(present.id)
			c.NotifyAll()
		}
	}
}

// BeginTerm says that the log has come to a new leader's first entry. It precedes that leader's notes, and its SetLeading.
func (c *Copy) BeginTerm() {
	c.Lock()
	defer c.Unlock()
	for site, present := range c.leases {
		if present.named {
			c.leases[site] = lease{id: present.id}
		} else {
			delete(c.leases, site)
		}
	}
}
