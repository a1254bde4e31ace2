package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/history"
)

// Policy is what a role adds to one copy. Its methods are called with the copy's lock held.
type Policy interface {
	// Tick does what depends on time passing, such as choosing whom to subscribe to.
	// peers are those that are not hosts. It adds the partition to the node's next offer, if there is anything to offer.
	Tick(now time.Duration, peers []*Peer, next *Offer)

	// Admit says whether to feed a peer that has subscribed.
	Admit(now time.Duration, peer *Peer, request *wire.Subscribe, theirs history.Position) bool
	// Restored reports whether the copy holds all that it may have served or fed before its last start. Its receivers are told.
	Restored() bool
	// HandleHurry takes a receiver's word that a host is waiting for all that has been published so far.
	HandleHurry(now time.Duration, out *Outbound)
	// HandleReads takes a receiver's counts of lookups.
	HandleReads(now time.Duration, out *Outbound, report *wire.Reads)

	// HandleProgress follows each Progress that the copy has applied, which may have moved its frontier.
	HandleProgress(now time.Duration, in *Inbound)
	// HandleOther takes a message that belongs to none of the copy's sessions. Most are late, and can be ignored.
	HandleOther(peer *Peer, context feed.Context, message *wire.Message)
	// HandleDisconnect follows the end of a connection, and of its sessions.
	HandleDisconnect(peer *Peer)
	// HandleDamage follows the discovery of a damaged row, after the copy has stopped feeding; see repair.go.
	HandleDamage(now time.Duration)

	// Describe adds to the copy's status. The lock is held only for reading.
	Describe(now time.Duration, status *CopyStatus)
}

// Hooks is what a role adds to a node.
type Hooks struct {
	// NewPolicy returns the policy of a copy that the node has begun to hold.
	NewPolicy func(now time.Duration, c *Copy) Policy
	// Direction says where a peer stands, as seen from this node.
	Direction func(remote Identity) Direction
	// Peers take part in every connection.
	Peers []PeerHooks
	// AfterTick, if set, runs once every copy has had its tick. No lock is held.
	AfterTick func(now time.Duration)
	// CatalogChanged, if set, runs before the node takes in any row that came with or after the news. No copy's lock is held.
	CatalogChanged func(recorded *catalog.Catalog)
	// ClockMissed, if set, runs when the node finds that its clock has missed some time; see clocks.go. No copy's lock is held.
	ClockMissed func()

	// TickEvery, if set, lets the node tick less often than usual.
	TickEvery time.Duration
	// CheckedRows, if set, is about how many rows one check covers; see check.go.
	CheckedRows int
	// NoteDeliveries has the feeds to other sites list what they send; see feed.Options.Noted.
	NoteDeliveries bool
	// SharesBlocks codes a block once for all regions that keep up; see feed.Options.
	SharesBlocks bool
	// KeepsLog keeps the blocks that the node applies, so that others of its site can go on from a position in them; see package fanout.
	KeepsLog bool
	// SharesEgress says that the node's links to several regions may draw on one budget.
	SharesEgress bool
	// MakesMarks says that proofs of freshness begin at this node, so its clock is the reference; see clocks.go.
	MakesMarks bool
	// ClockCheckedSince reports whether such a node has counted any freeze before some time; see exporter/lost_time.go.
	ClockCheckedSince func(time.Duration) bool
	// RowsOnlyInMemory says that the node saves no rows as it runs, and so must watch for signs that it has their last copy; see lastcopy.go.
	RowsOnlyInMemory bool
	// SealsOnlyFromRelays says that the node never hears from the origin; see host_seals.go.
	SealsOnlyFromRelays bool
}

// Direction is where a peer stands on the way from the origin to the hosts. The catalog travels down, and status reports up.
type Direction uint8

// The directions.
const (
	Upstream Direction = iota + 1
	Downstream
	// Alongside is a peer of the node's own rank. Whichever subscribes to the other is downstream of it, and both may be.
	Alongside
)

// PeerHooks follow a node's connections, and add to their frames. Any may be nil. They are called with no lock held.
type PeerHooks struct {
	// Connected runs before the peer sends or receives anything.
	Connected    func(now time.Duration, peer *Peer)
	Disconnected func(peer *Peer)
	// HasNews reports whether WriteHeader has something to say that should not wait for the next ping.
	HasNews     func(peer *Peer) bool
	WriteHeader func(peer *Peer, turn mux.Turn, frame *wire.Frame)
	// WriteTrailer sees the frame's rows.
	WriteTrailer func(peer *Peer, frame *wire.Frame)
	ReadHeader   func(now time.Duration, peer *Peer, frame *wire.Frame)
}
