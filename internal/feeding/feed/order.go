package feed

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/backlog"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// order decides which of a backlog's entries is sent next. No promise depends on it.
//
// Invariant: each entry of the backlog is in the queue or in layers, unless
// it is being sent, the feed is on standby, or the queuing walk has yet to come to it.
type order struct {
	partition *Partition
	backlog   *backlog.Backlog
	policy    priority.Policy
	// delta is from Options, and says what a row without a base costs.
	delta bool

	queue priority.Queue
	// layers is the dense layers in the backlog.
	layers layerQueue
	// standby: the queue is empty, and is filled from the backlog when a session opens.
	// That spares the origin's followers the cost of ordering rows that they will not send.
	standby bool
	// queuing is the walk that fills it. queuesAll says that it is for every row, and not only for those that our marks cannot date.
	queuing   backlog.Walk
	queuesAll bool
	// hints are marks from the receiver, for floors that are older than all of ours; see dating.go.
	hints frontier.Timeline
	// inflow counts the changes since the feed last asked whether it could share; see draining.go.
	inflow inflow
}

func (o *order) standBy() {
	if !o.standby {
		o.standby = true
		o.queue = o.partition.planner.NewQueue(o.policy)
		o.queuing.Stop()
	}
}

// reset follows the emptying of the backlog.
func (o *order) reset() {
	o.standBy()
	o.layers = layerQueue{}
}

// remove precedes the removal of an entry from the backlog.
func (o *order) remove(ticket backlog.Ticket) {
	var entry backlog.Entry
	if o.backlog.Load(ticket, &entry); o.partition.table(entry.Ref).ID().Dense() {
		o.layers.remove(ticket)
	} else if !o.standby {
		o.queue.Remove(ticket)
	}
}

// added follows every addition to the backlog. It does not queue a row.
func (o *order) added(ticket backlog.Ticket, ref priority.Ref) backlog.Ticket {
	if o.partition.table(ref).ID().Dense() {
		entry := o.backlog.At(ticket)
		o.layers.add(ticket, entry.Floor, int64(entry.Bytes))
	}
	return ticket
}

func (o *order) schedule(now time.Duration, ticket backlog.Ticket, item *priority.Item) {
	o.backlog.SetBytes(ticket, item.Bytes)
	if o.partition.table(item.Ref).ID().Dense() {
		o.layers.resize(ticket, int64(item.Bytes))
	} else if !o.standby {
		o.queue.Put(now, ticket, *item)
	}
}

// requeue ends a standby, and begins to queue the backlog. A feed that was not on standby goes through its rows again only if
// the new session's hints are the first to date them. wasDated says that our marks or the last hints dated the oldest.
func (o *order) requeue(now time.Duration, wasDated bool) {
	if o.standby || !wasDated && o.oldestBirth() != frontier.Never {
		o.queuesAll = o.standby || o.queuesAll && o.queuing.Running()
		o.queuing.Begin(o.backlog)
	}
	o.standby = false
	o.inflow = inflow{}
	left := o.partition.step
	o.continueQueuing(now, &left)
}

func (o *order) needsQueuing(floor row.Version) bool {
	return o.queuesAll || o.partition.Timeline.AsOf(floor) == frontier.Never
}

func (o *order) continueQueuing(now time.Duration, left *backlog.Work) {
	for ticket := range o.queuing.Tickets(o.backlog, left) {
		*left -= backlog.ChangeWork // for the search among the marks
		if !o.backlog.IsOrphan(ticket) && o.needsQueuing(o.backlog.At(ticket).Floor) {
			*left -= queueWork - backlog.ChangeWork
			o.queue.Remove(ticket)
			o.reschedule(now, ticket)
		}
	}
}

// reschedule queues a row of the backlog from what the backlog knows of it.
func (o *order) reschedule(now time.Duration, ticket backlog.Ticket) {
	p, entry := o.partition, o.backlog.At(ticket)
	current := p.row(entry.Ref)
	arrival := Arrival{Born: o.born(entry.Floor), Importance: o.backlog.Importance(ticket)}
	item := new(priority.Item)
	o.measure(&change{Arrival: arrival, table: p.table(entry.Ref).ID(), ref: entry.Ref, old: current, new: current}, &entry, item)
	o.schedule(now, ticket, item)
}

// chosenRow has been taken off the queue, and is still in the backlog.
type chosenRow struct {
	backlog.Entry
	ticket backlog.Ticket
}

// choose takes a message's worth of the rows whose turn it is off the queue.
func (o *order) choose(now time.Duration, pace Pace, scratch *Scratch) []chosenRow {
	tables := o.partition.Rows.Tables()
	scratch.tickets = scratch.tickets[:0]
	for bytes, raw := 0, 0; bytes < pace.Bytes && raw < maxBlockBytes; {
		choice, popped := o.queue.Pop(now, pace.BytesPerSecond)
		if !popped {
			break
		}
		scratch.tickets = append(scratch.tickets, choice.Ticket)
		bytes += int(choice.Bytes)
		raw += tables[choice.Table].ID().Width()
	}
	o.backlog.PrefetchTickets(scratch.tickets)
	scratch.chosen = slices.Grow(scratch.chosen[:0], len(scratch.tickets))[:len(scratch.tickets)]
	for i, ticket := range scratch.tickets {
		scratch.chosen[i].ticket = ticket
		if !o.backlog.Checked(ticket, &scratch.chosen[i].Entry) {
			return nil
		}
	}
	o.backlog.PrefetchRemovals(scratch.tickets)
	return scratch.chosen
}

func (o *order) wantsReadRates() bool {
	listener, listens := o.queue.(priority.Listener)
	return listens && !listener.Heard()
}
