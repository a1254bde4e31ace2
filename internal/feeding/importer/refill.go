package importer

import (
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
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
// Each fetched row is freed once it has been checked, so rows that the copy lacks are held only once. Those
// that it will have no room of its own for, since it has older versions of them, are charged to the feeds' memory.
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

// refilling is what a copy remembers of refills, from one import session to the next.
type refilling struct {
	refillStage refillStage
	// offers outlives the hosts' sessions. The import's Start ends those if it has news of a dropped table, just before the first fetch.
	offers []offer
	// refused is some of the rows that a refill did not accept. All had arrived by fetchedAt.
	refused   []refusedRow
	fetchedAt time.Duration
}

// offer is the frontier that a host claimed when it last subscribed.
type offer struct {
	host     *replica.Peer
	frontier row.Version
}

// refill is the hosts that one import session has turned to. It is a replica.Refill.
type refill struct {
	copy  *relayCopy
	in    *replica.Inbound
	began time.Duration
	tried []string
	// fetch is the present attempt, or nil.
	fetch *fetch
}

// fetch is a session in which a host sends rows, and those rows.
type fetch struct {
	replica.Session
	receiver *feed.Receiver // nil once the host has finished, or has been given up
	rows     *feed.Partition
	began    time.Duration
	// above is the copy's frontier at the start. The host sends only newer rows.
	above row.Version
	// fetched counts the rows that had come when the host finished, and accepted those that were vouched for.
	fetched, accepted int
}

// hostToRefillFrom returns a host that claims to be ahead of both relays, and has not been tried.
func (c *relayCopy) hostToRefillFrom(tried []string) *replica.Peer {
	if c.node.options.NoRefill || c.Restored() || c.Repairing() {
		return nil
	}
	best := c.Partition.Rows.Frontier
	for _, in := range c.Inbound {
		if !in.Peer.Local() {
			continue
		}
		if in.Receiver.Restored {
			return nil // the sibling has all that any host was fed
		}
		best = max(best, in.Receiver.SenderFrontier)
	}
	c.noteOffers()
	for _, offer := range c.offers {
		if offer.frontier > best && !slices.Contains(tried, offer.host.Remote.Name) {
			return offer.host
		}
	}
	return nil
}

// noteOffers keeps one offer for each host that is still connected.
func (c *relayCopy) noteOffers() {
	var offers []offer
	subscribed := map[*replica.Peer]bool{}
	for _, out := range c.Outbound {
		if out.Peer.Remote.Role == replica.Host {
			offers, subscribed[out.Peer] = append(offers, offer{out.Peer, out.OpeningFrontier}), true
		}
	}
	for _, earlier := range c.offers {
		if !subscribed[earlier.host] && !earlier.host.Closed() {
			offers = append(offers, earlier)
		}
	}
	c.offers = offers
}

// wantsRefill reports whether an import should begin with a refill. Once it has said so
// it does until one is over, or a host that comes and goes could interrupt the import for ever.
func (c *relayCopy) wantsRefill() bool {
	if c.refillStage == refillUnneeded && c.hostToRefillFrom(nil) != nil {
		c.refillStage = refillWanted
	}
	return c.refillStage == refillWanted
}

// tickRefill gives up on a host that is too slow, and makes room for one that has connected late.
func (c *relayCopy) tickRefill(now time.Duration) {
	if c.refused != nil && c.AsOf() >= c.fetchedAt {
		c.judgeRefused(now)
	}
	in := c.RemoteInbound()
	switch {
	case in == nil:
	case in.Refill == nil && c.wantsRefill():
		in.Unsubscribe() // the next session will begin with a refill
	case fetchOf(in) != nil:
		f := fetchOf(in)
		_, _, bytes := f.rows.Rows.Size()
		_, expected := in.Receiver.SenderSize()
		pace := max(float64(expected)/c.Options.Target.Seconds(), slowestFetch)
		switch {
		case f.Peer.Closed():
			c.endFetch(now, in, errors.New("it has gone"))
		case (now - f.began - fetchGrace).Seconds() > float64(bytes)/pace:
			c.endFetch(now, in, errors.New("it is too slow"))
		}
	}
}

// Fetching reports whether the session is waiting for a host.
func (r *refill) Fetching() bool { return r.fetch != nil && r.fetch.receiver != nil }

// fetchOf returns the fetch that a session is waiting for, or nil.
func fetchOf(in *replica.Inbound) *fetch {
	if r, refills := in.Refill.(*refill); refills && r.Fetching() {
		return r.fetch
	}
	return nil
}

// beginFetch turns to the next host, and reports whether there is one to turn to.
func (r *refill) beginFetch(now time.Duration) bool {
	c := r.copy
	if len(r.tried) == 0 {
		r.began = now
	}
	host := c.hostToRefillFrom(r.tried)
	if host == nil || len(r.tried) == refillAttempts || now-r.began > max(c.Options.Target/2, refillAttempts*fetchGrace) {
		return false
	}
	f := &fetch{
		Session: c.NewSession(host),
		rows:    c.NewPartition(rowset.New(), &feed.Memory{}), began: now, above: c.Partition.Rows.Frontier,
	}
	f.rows.Rows.Advance(f.above)
	receiver, request := f.rows.Subscribe()
	request.CanCheck = false
	request.TakesUnverified = true // our sender must vouch for each value
	receiver.AskForFill(request)
	f.receiver = receiver
	r.fetch, r.tried = f, append(r.tried, host.Remote.Name)
	message := &wire.Message{Body: &wire.Message_Subscribe{Subscribe: request}}
	message.PositionChecksum = feed.SumOfPosition(message)
	f.Post(message)
	return true
}

// handleFetched takes a message from a host. What belongs to no current fetch is ignored.
func (c *relayCopy) handleFetched(host *replica.Peer, context feed.Context, message *wire.Message) {
	in := c.RemoteInbound()
	if in == nil {
		return
	}
	f := fetchOf(in)
	if f == nil || f.Peer != host || f.Number != message.Session {
		return
	}
	_, _, before := f.rows.Rows.Size()
	err := f.take(c.ReserveLayer(context, message), message, in.Receiver)
	if _, _, after := f.rows.Rows.Size(); err == nil && c.Node.Outgrows(after-before) {
		err = errors.New("this relay has no memory for more rows")
	}
	if err == nil && !c.Partition.Borrow(c.surplus(f, in.Receiver)) {
		err = errors.New("feeds.memory has no room for more of its rows, so the rest will cross the link")
	}
	if err != nil || f.receiver.State() == feed.CaughtUp {
		c.endFetch(context.Now, in, err)
	}
}

// surplus returns how many bytes a fetch and the copy hold beyond what the copy will once it has caught up.
func (c *relayCopy) surplus(f *fetch, importer *feed.Receiver) int64 {
	_, expected := importer.SenderSize()
	_, _, held := c.Partition.Rows.Size()
	_, _, fetched := f.rows.Rows.Size()
	return max(0, fetched-max(0, expected-held)-spareBytes)
}

// take applies a host's message, within the limits that the import's sender has set by its own size.
func (f *fetch) take(context feed.Context, message *wire.Message, importer *feed.Receiver) error {
	if start := message.GetStart(); start != nil {
		// A host's drops are not believed. Making the checksum anew hides no damage that matters: the sender vouches for each row.
		start.Drops = nil
		feed.Summed(message)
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
		f.Post(&wire.Message{Body: &wire.Message_Differences{Differences: reply}})
	}
	_, expected := importer.SenderSize()
	_, _, bytes := f.rows.Rows.Size()
	if bytes > expected+expected/4+spareBytes || len(f.rows.Rows.Tables()) > len(importer.SenderTables)+spareTables {
		return errors.New("it sent more than the partition holds")
	}
	return nil
}

// endFetch stops listening to the host, and begins to check whatever it has sent.
func (c *relayCopy) endFetch(now time.Duration, in *replica.Inbound, cause error) {
	f := fetchOf(in)
	if cause != nil {
		c.Log.Warn("cutting a refill short", "host", f.Peer.Remote.Name, "reason", cause)
	}
	f.hangUp()
	c.fetchedAt = now
	candidates := in.Receiver.FetchedRows(f.rows, f.above, &f.accepted, c.receivers)
	f.fetched, _, _ = f.rows.Rows.Size()
	accept := candidates.Accept
	candidates.Accept = func(table row.Table, r row.Row) {
		accept(table, r)
		f.free(table, r.Key)
	}
	candidates.Refuse = func(table row.Table, r row.Row) {
		c.noteRefused(f.Peer.Remote.Name, table, r)
		f.free(table, r.Key)
	}
	in.BeginChecks(candidates)
	in.ContinueChecks(now)
}

// receivers yields those of the copy's present sessions.
func (c *relayCopy) receivers(yield func(*feed.Receiver) bool) {
	for _, in := range c.Inbound {
		if !yield(in.Receiver) {
			return
		}
	}
}

// free lets go of a row that has been checked. No later check covers its key.
func (f *fetch) free(id row.Table, key row.Key) {
	table := f.rows.Rows.Table(id)
	if slot, present := table.Find(key); present && table.Intact(slot) {
		table.Retire(slot)
	}
}

func (f *fetch) hangUp() {
	if f.receiver != nil {
		f.receiver = nil
		f.Post(&wire.Message{Body: &wire.Message_Unsubscribe{Unsubscribe: &wire.Unsubscribe{}}})
	}
}

// Close frees what the present attempt has fetched.
func (r *refill) Close() {
	if r.fetch != nil {
		r.fetch.hangUp()
		r.fetch.rows.Close()
		r.copy.Partition.Borrow(0)
		r.fetch = nil
	}
}

// Continue follows the session's Start, and the checks of each attempt. It begins another, or ends the refill.
func (r *refill) Continue(now time.Duration) (more bool) {
	c := r.copy
	enough := false
	if f := r.fetch; f != nil {
		held, _, _ := c.Partition.Rows.Size()
		expected, _ := r.in.Receiver.SenderSize()
		c.Log.Info("checked a host's rows", "host", f.Peer.Remote.Name, "against", r.in.Peer.Remote.Name, "rows", f.fetched, "accepted", f.accepted)
		enough = 2*f.accepted >= f.fetched && 2*held >= expected
		r.Close()
	}
	if !enough && r.beginFetch(now) {
		return true
	}
	c.refillStage, c.offers = refillOver, nil
	return false
}

// Skip gives up on refills, since the sender can vouch for nothing.
func (r *refill) Skip() { r.copy.refillStage = refillOver }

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

func (c *relayCopy) noteRefused(host string, table row.Table, r row.Row) {
	if len(c.refused) < maxRefused {
		c.refused = append(c.refused, refusedRow{host, table, r.Key, r.Version, xxh3.Hash(r.Value)})
	}
}

// judgeRefused warns of a host whose rows were never published. The copy must hold all that had been
// published when the last fetch ended, and so each of those rows that is true, or a later state of it.
func (c *relayCopy) judgeRefused(now time.Duration) {
	rows := c.Partition.Rows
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
			c.Log.Error("a host offered a row that the origin has no record of", "host", offered.host, "table", offered.table, "id", offered.table.ID(offered.key))
			c.Node.NoteFalseRows(now, offered.host)
			break
		}
	}
	c.refused = nil
}
