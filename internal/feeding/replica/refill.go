package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// When both of a partition's relays have lost rows, the one that imports takes them back from a
// host, which spares the link. But a host is not trusted. So what it sends goes into a partition of its
// own, which feeds nobody, and a row moves to the copy only once the import's sender has vouched for
// it. Nothing else is kept: the frontier, marks, drops and deletes all come from that sender.
//
// A refill is part of the import's session, and comes before its opening comparison:
//
//	subscribed ──Start──► fetching ──► checking ──► over
//	                         ▲────────────┘ another host, if this one had too little
//
// A host that lies, stalls or floods therefore costs a bounded time and memory, and then the link's bytes.

const (
	// refillAttempts is how many hosts are tried.
	refillAttempts = 3
	// After fetchGrace a host must keep a pace that would deliver the partition within the target, and at least slowestFetch.
	fetchGrace   = 2 * gather
	slowestFetch = 64 << 10 // bytes a second
	// A host may send a quarter more than the import's sender holds, and this much on top.
	spareBytes  = 1 << 20
	spareTables = 64
)

// refillStage is how far a relay's copy is with the one refill that it may have after a start.
type refillStage uint8

const (
	// refillUnneeded: no host has been seen to be ahead of both relays.
	refillUnneeded refillStage = iota
	// refillWanted: one has, so import sessions begin with a refill until one has got through it.
	refillWanted
	refillOver
)

// refill is the hosts that one import session has turned to.
type refill struct {
	began time.Duration
	tried []string
	// fetch is the present attempt, or nil.
	fetch *fetch
}

// fetch is a session in which a host sends rows, and those rows.
type fetch struct {
	session
	receiver *feed.Receiver // nil once the host has finished, or has been given up
	rows     *feed.Partition
	began    time.Duration
	// above is the copy's frontier at the start. The host sends only newer rows.
	above row.Version
	// accepted counts the rows that were vouched for.
	accepted int
}

// hostToRefillFrom returns a host that claims to be ahead of both relays, and has not been tried.
func (c *Copy) hostToRefillFrom(tried []string) *Peer {
	if c.options.Self.Role != Relay || c.options.NoRefill || c.restored || c.repairing {
		return nil
	}
	best := c.partition.Rows.Frontier
	for _, in := range c.inbound {
		if !in.peer.local() {
			continue
		}
		if in.receiver.Restored {
			return nil // the sibling has all that any host was fed
		}
		best = max(best, in.receiver.SenderFrontier)
	}
	for _, out := range c.outbound {
		if out.peer.remote.Role == Host && out.claimed > best && !slices.Contains(tried, out.peer.remote.Name) {
			return out.peer
		}
	}
	return nil
}

// wantsRefill reports whether an import should begin with a refill. Once it has said so
// it does until one is over, or a host that comes and goes could interrupt the import for ever.
func (c *Copy) wantsRefill() bool {
	if c.refillStage == refillUnneeded && c.hostToRefillFrom(nil) != nil {
		c.refillStage = refillWanted
	}
	return c.refillStage == refillWanted
}

// tickRefill gives up on a host that is too slow, and makes room for one that has connected late.
func (c *Copy) tickRefill(now time.Duration) {
	if c.refused != nil && c.asOf() >= c.fetchedAt {
		c.judgeRefused(now)
	}
	in := c.importSession()
	switch {
	case in == nil:
	case in.refill == nil && c.wantsRefill():
		c.unsubscribe(in) // the next session will begin with a refill
	case in.fetching():
		f := in.refill.fetch
		_, _, bytes := f.rows.Rows.Size()
		_, expected := in.receiver.SenderSize()
		pace := max(float64(expected)/c.options.Target.Seconds(), slowestFetch)
		switch {
		case f.peer.closed.Load():
			c.endFetch(now, in, errors.New("it has gone"))
		case (now - f.began - fetchGrace).Seconds() > float64(bytes)/pace:
			c.endFetch(now, in, errors.New("it is too slow"))
		}
	}
}

// fetching reports whether the session is waiting for a host.
func (in *inbound) fetching() bool {
	return in.refill != nil && in.refill.fetch != nil && in.refill.fetch.receiver != nil
}

// beginFetch turns to the next host, and reports whether there is one to turn to.
func (c *Copy) beginFetch(now time.Duration, in *inbound) bool {
	r := in.refill
	if len(r.tried) == 0 {
		r.began = now
	}
	host := c.hostToRefillFrom(r.tried)
	if host == nil || len(r.tried) == refillAttempts || now-r.began > max(c.options.Target/2, refillAttempts*fetchGrace) {
		return false
	}
	f := &fetch{
		session: session{copy: c, peer: host, number: c.node.sessions.Add(1)},
		rows:    c.newPartition(rowset.New(), &feed.Memory{}), began: now, above: c.partition.Rows.Frontier,
	}
	f.rows.Rows.Advance(f.above)
	receiver, request := f.rows.Subscribe()
	request.CanCheck = false
	f.receiver = receiver
	r.fetch, r.tried = f, append(r.tried, host.remote.Name)
	f.post(&wire.Message{Body: &wire.Message_Subscribe{Subscribe: request}})
	return true
}

// handleFetched takes a message from a host. What belongs to no current fetch is ignored.
func (c *Copy) handleFetched(host *Peer, context feed.Context, message *wire.Message) {
	in := c.importSession()
	if in == nil || !in.fetching() || in.refill.fetch.peer != host || in.refill.fetch.number != message.Session {
		return
	}
	f := in.refill.fetch
	if err := f.take(context, message, in.receiver); err != nil || f.receiver.Drained {
		c.endFetch(context.Now, in, err)
	}
}

// take applies a host's message, within the limits that the import's sender has set by its own size.
func (f *fetch) take(context feed.Context, message *wire.Message, importer *feed.Receiver) error {
	if start := message.GetStart(); start != nil {
		start.Drops = nil
	}
	named := max(message.GetRows().GetTable(), message.GetPiece().GetTable(), message.GetGone().GetTable())
	if named != 0 && !importer.SenderHas(row.Table(named)) {
		return errors.New("it sent rows of a table that is not known upstream")
	}
	reply, err := f.receiver.Handle(context, message)
	if err != nil {
		return err
	}
	if reply != nil {
		f.post(&wire.Message{Body: &wire.Message_Differences{Differences: reply}})
	}
	_, expected := importer.SenderSize()
	_, _, bytes := f.rows.Rows.Size()
	if bytes > expected+expected/4+spareBytes || len(f.rows.Rows.Tables()) > len(importer.SenderTables)+spareTables {
		return errors.New("it sent more than the partition holds")
	}
	return nil
}

// endFetch stops listening to the host, and begins to check whatever it has sent.
func (c *Copy) endFetch(now time.Duration, in *inbound, cause error) {
	f := in.refill.fetch
	if cause != nil {
		c.log.Warn("cutting a refill short", "host", f.peer.remote.Name, "reason", cause)
	}
	f.hangUp()
	c.fetchedAt = now
	candidates := in.receiver.FetchedRows(f.rows, f.above, &f.accepted)
	candidates.Refuse = func(table row.Table, r row.Row) { c.noteRefused(f.peer.remote.Name, table, r) }
	c.beginChecks(in, candidates)
	c.continueChecks(now, in)
}

func (f *fetch) hangUp() {
	if f.receiver != nil {
		f.receiver = nil
		f.post(&wire.Message{Body: &wire.Message_Unsubscribe{Unsubscribe: &wire.Unsubscribe{}}})
	}
}

// close frees what the present attempt has fetched.
func (r *refill) close() {
	if r.fetch != nil {
		r.fetch.hangUp()
		r.fetch.rows.Close()
		r.fetch = nil
	}
}

// continueRefill follows the session's Start, and the checks of each attempt. It begins another, or ends the refill.
func (c *Copy) continueRefill(now time.Duration, in *inbound) {
	enough := false
	if f := in.refill.fetch; f != nil {
		fetched, _, _ := f.rows.Rows.Size()
		held, _, _ := c.partition.Rows.Size()
		expected, _ := in.receiver.SenderSize()
		c.log.Info("checked a host's rows", "host", f.peer.remote.Name, "against", in.peer.remote.Name, "rows", fetched, "accepted", f.accepted)
		enough = 2*f.accepted >= fetched && 2*held >= expected
		in.refill.close()
	}
	if enough || !c.beginFetch(now, in) {
		in.refill, c.refillStage = nil, refillOver
	}
}

// maxRefused is how many refused rows a copy remembers.
const maxRefused = 256

// refusedRow is a row that a host offered, and nobody vouched for. It may be a lie, or only
// have been replaced upstream. That shows once the copy has caught up.
type refusedRow struct {
	host    string
	table   row.Table
	key     row.Key
	version row.Version
	value   uint64 // a hash
}

func (c *Copy) noteRefused(host string, table row.Table, r row.Row) {
	if len(c.refused) < maxRefused {
		c.refused = append(c.refused, refusedRow{host, table, r.Key, r.Version, xxh3.Hash(r.Value)})
	}
}

// judgeRefused warns of a host whose rows were never published. The copy must hold all that had been
// published when the last fetch ended, and so each of those rows that is true, or a later state of it.
func (c *Copy) judgeRefused(now time.Duration) {
	rows := c.partition.Rows
	for _, offered := range c.refused {
		var held row.Row
		if table := rows.Existing(offered.table); table != nil {
			if slot, present := table.Find(offered.key); present {
				held = rows.Read(table, slot)
			}
			if held.Deleted() { // it may have lived, and been deleted again without a trace
				held.Version = max(held.Version, table.Dropped, rows.Horizon)
			}
		}
		madeUp := held.Version < offered.version
		altered := held.Version == offered.version && !held.Deleted() && xxh3.Hash(held.Value) != offered.value
		if madeUp || altered {
			c.log.Error("a host offered a row that the origin has no record of", "host", offered.host, "table", offered.table, "id", offered.table.ID(offered.key))
			c.node.incidents.noteFalseRows(now, offered.host)
			break
		}
	}
	c.refused = nil
}
