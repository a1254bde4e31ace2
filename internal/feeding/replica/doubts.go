package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A restarted copy is restored on the origin's word that it has all that was published. An origin that
// is back from a backup says so falsely, and a copy that has lost its rows cannot see that from its history.
// So a copy is not restored while it has heard of a claim (see package history) that it does not cover:
//
//   - its own, from before its start, which its folder remembers: its newest mark, and on a relay its seals;
//   - that of a host or a sibling which subscribed while the copy was not restored;
//   - those that its senders pass on with each Progress: their own, their subscribers', and the origin's
//     record of the relays that are ahead of it, which so reaches a region that another region feeds.
//
// Such a claim is a doubt. As a rule it is settled by the very marks that restore the copy, and costs nothing.
//
// A host may lie. So its claim never binds a relay that is restored, or whose sibling is, and
// never leaves its region as a doubt. A liar can keep only restarted copies of its own shard waiting.

// maxDoubts bounds how many doubts of one source a copy keeps.
const maxDoubts = 256

// Doubt is a claim that some copy of a region has made.
type Doubt struct {
	Region string
	history.Claim
}

// doubtSource is where a copy has heard of a doubt.
type doubtSource uint8

const (
	fromFolder doubtSource = iota
	fromSubscriber
	// fromUpstream is a sender in another site or, on an origin node, the log.
	fromUpstream
	// fromNeighbour is a sender in the same region.
	fromNeighbour
)

type doubt struct {
	Doubt
	source doubtSource
	// peer is the subscriber or the neighbour.
	peer *Peer
	// heard is a time by which the claim's version had been issued, if it ever was.
	heard time.Duration
	// reportOnly is a subscriber's claim that holds nothing up. The origin hears of it if it is proved.
	reportOnly bool
	// passedOn is a seal from another relay, which the origin has yet to judge.
	passedOn bool
	// seal is what a host has shown for its claim, if anything; see host_seals.go.
	seal history.Seal
	// proved says that a mark from after heard has come, and did not settle it: the origin has lost that version.
	proved bool
}

// doubting is what a copy knows to have been published, whether or not it holds it.
type doubting struct {
	// known is the highest mark that the copy has had, in this life or an earlier one.
	// Invariant: it moves on only while the copy covers it, so a loss is not forgotten.
	known  history.Thrice[history.Claim]
	doubts []doubt
	older  olderSeal
	// distrustUntil is the last time that a proved doubt ended, or zero.
	distrustUntil time.Duration
}

func (c *Copy) known() history.Claim { return c.doubting.known.Get() }

// covers counts an override only once the frontier has passed it. Until then the rows are still the old ones.
func (c *Copy) covers(claim history.Claim) bool {
	position, passed := c.Position(), c.Partition.Rows.Restamped
	if position.Restamped > passed && claim.Version >= max(passed, 1) && position.TermOf(claim.Version).ID != claim.Term {
		return false // the override's history may not reach back to that term
	}
	position.Restamped = passed
	return position.Covers(claim)
}

// binds reports whether a doubt is one that this copy must settle before it is restored.
func (c *Copy) binds(d doubt) bool { return d.Region == c.Options.Self.Site && !d.reportOnly }

// InDoubt reports whether the copy must not be restored yet, whatever its senders have proved.
func (c *Copy) InDoubt() bool {
	if c.doubting.distrustUntil != 0 && c.AsOf() < c.doubting.distrustUntil {
		return true
	}
	return slices.ContainsFunc(c.doubting.doubts, func(d doubt) bool { return c.binds(d) && (d.proved || !c.covers(d.Claim)) })
}

// Known returns what a node's folder should remember: the highest mark that each of its copies has had.
func (n *Node) Known() map[partition.CopyID]history.Claim {
	known := map[partition.CopyID]history.Claim{}
	for c := range n.Copies {
		c.RLock()
		if claim := c.known(); claim.Version != 0 {
			known[c.ID] = claim
		}
		c.RUnlock()
	}
	return known
}

// Recall gives the copies what Known returned in an earlier life. Call it after they are loaded, and before the node connects to any peer.
func (n *Node) Recall(now time.Duration, known map[partition.CopyID]history.Claim) {
	for c := range n.Copies {
		c.Lock()
		claim := known[c.ID]
		if rows := c.Partition.Rows; claim.Version == 0 {
			claim = rows.History.ClaimOf(rows.Frontier) // the folder is of an earlier version of Freshet, or has lost that file
		}
		c.doubting.known = history.Keep(claim)
		c.addDoubt(doubt{Doubt: Doubt{c.Options.Self.Site, claim}, source: fromFolder, heard: now})
		c.Unlock()
	}
}

// DoubtSeals follows RecallSeals. A folder has a version's seal before the version is served, and its mark only afterwards.
// Showing the seals to the origin is not enough: it may feed a relay, or that relay's sibling, before it has judged them.
func (n *Node) DoubtSeals(now time.Duration) {
	if n.hooks.SealsOnlyFromRelays {
		return // it has only passed-on seals, and never hears the origin's own
	}
	kept, _ := n.Seals()
	for c := range n.Copies {
		seals := kept[c.ID.Group(n.options.Shape().Groups)]
		c.Lock()
		c.addDoubt(doubt{Doubt: Doubt{c.Options.Self.Site, seals.Direct.Claim}, source: fromFolder, heard: now})
		if seals.PassedOn.Version > seals.Direct.Version {
			c.addDoubt(doubt{Doubt: Doubt{c.Options.Self.Site, seals.PassedOn.Claim}, source: fromFolder, heard: now, passedOn: true})
		}
		c.Unlock()
	}
}

// replacePassedOn puts the origin's own seal in the place of one that may be false, and so never be covered.
// The origin sends none until it has judged the relay's seals, and found no true one that its log lacks.
func (c *Copy) replacePassedOn(now time.Duration, d *doubt) {
	if claim := c.Node.sealing.lastHeard(c.ID.Group(c.Options.Shape().Groups)); claim.Version != 0 {
		*d = doubt{Doubt: Doubt{d.Region, claim}, source: fromFolder, heard: now}
	}
}

// SetDoubts gives an origin node's copy the doubts that its log has on record.
func (c *Copy) SetDoubts(now time.Duration, recorded []Doubt) {
	c.doubting.doubts = nil
	for _, d := range recorded {
		c.doubting.doubts = append(c.doubting.doubts, doubt{Doubt: d, source: fromUpstream, heard: now})
	}
}

func (c *Copy) addDoubt(added doubt) {
	if c.covers(added.Claim) {
		return
	}
	fellows := 0
	for _, d := range c.doubting.doubts {
		if d.source == added.source {
			fellows++
		}
	}
	if fellows < maxDoubts {
		c.doubting.doubts = append(c.doubting.doubts, added)
	}
}

// dropDoubts removes some doubts. If one was proved, the marks so far are a restored origin's, and restore nobody.
func (c *Copy) dropDoubts(now time.Duration, ended func(doubt) bool) {
	c.doubting.doubts = slices.DeleteFunc(c.doubting.doubts, func(d doubt) bool {
		if !ended(d) {
			return false
		}
		if d.proved && c.binds(d) && !c.Policy.Restored() {
			c.doubting.distrustUntil = now
		}
		return true
	})
}

// hearSubscriber takes the claim in a subscription from inside the region. Each node has one at a time.
func (c *Copy) hearSubscriber(now time.Duration, peer *Peer, request *wire.Subscribe, theirs history.Position) {
	if !peer.Local() || peer.Removed() {
		return
	}
	c.hearHostsSeal(DecodeSeal(request.Seal))
	claim := DecodeClaim(request.Known)
	// It may have rows of a term, and no mark yet. Their versions could be flipped bits, but that term has issued something.
	if term := theirs.Term(); term.ID != 0 && term.After >= claim.Version {
		claim = history.Claim{Term: term.ID, Version: term.After + 1}
	}
	for i := range c.doubting.doubts {
		if d := &c.doubting.doubts[i]; d.source == fromSubscriber && d.peer.Remote.Name == peer.Remote.Name {
			d.peer = peer // its earlier claim stands, even if it has lost its folder since
			return
		}
	}
	c.addDoubt(doubt{
		Doubt: Doubt{peer.Remote.Site, claim}, seal: DecodeSeal(request.Seal),
		source: fromSubscriber, peer: peer, heard: now, reportOnly: c.Policy.Restored(),
	})
}

// hearProgress follows a Progress that has been applied. Its doubts replace those of the last from the same source.
func (in *Inbound) hearProgress(now time.Duration, progress *wire.Progress) {
	c := in.copy
	if newest := c.Partition.Timeline.Newest(); newest > c.known().Version && c.covers(c.known()) {
		c.doubting.known = history.Keep(c.soundHistory().ClaimOf(newest))
		c.sealKnownMark()
		c.lostRows.found, c.divergence.metCurrent = false, false
	}
	if len(progress.Doubts) == 0 && len(c.doubting.doubts) == 0 {
		return
	}
	heard := doubt{source: fromUpstream, heard: now}
	if in.Peer.Local() {
		heard.source, heard.peer = fromNeighbour, in.Peer
	}
	var said []Doubt
	for _, encoded := range progress.Doubts[:min(len(progress.Doubts), maxDoubts)] {
		said = append(said, Doubt{encoded.Region, DecodeClaim(encoded)})
	}
	sameSource := func(d doubt) bool {
		return d.source == heard.source && (d.peer == nil || d.peer.Remote.Name == in.Peer.Remote.Name)
	}
	c.dropDoubts(now, func(d doubt) bool { return sameSource(d) && !slices.Contains(said, d.Doubt) })
	for _, heard.Doubt = range said {
		if !slices.ContainsFunc(c.doubting.doubts, func(d doubt) bool { return sameSource(d) && d.Doubt == heard.Doubt }) {
			c.addDoubt(heard)
		}
	}
	if in.Peer.Local() && in.Receiver.Restored {
		c.followRestoredRelay(now)
	}
}

// followRestoredRelay believes such a relay before a host, and before a neighbour that the copy no longer listens to.
func (c *Copy) followRestoredRelay(now time.Duration) {
	c.dropDoubts(now, func(d doubt) bool {
		listening := func(in *Inbound) bool { return in.Peer.Remote.Name == d.peer.Remote.Name }
		return d.source == fromNeighbour && !slices.ContainsFunc(c.Inbound, listening)
	})
	for i := range c.doubting.doubts {
		if d := &c.doubting.doubts[i]; d.source == fromSubscriber {
			d.reportOnly = true
		}
	}
}

// tickDoubts ends the doubts that are settled, and notes those that are proved.
func (c *Copy) tickDoubts(now time.Duration) {
	c.tickOlderSeal(now)
	c.dropDoubts(now, func(d doubt) bool { return c.covers(d.Claim) || d.reportOnly && d.peer.Closed() })
	for i := range c.doubting.doubts {
		d := &c.doubting.doubts[i]
		if d.passedOn {
			c.replacePassedOn(now, d)
		}
		// The copy may have the marks of an override, and be on its way there.
		if len(c.Partition.Timeline.After(d.heard)) == 0 || c.Position().Covers(d.Claim) {
			continue
		}
		d.proved = true
		if c.binds(*d) && !c.Policy.Restored() {
			c.Node.incidents.noteDoubt(now, d.witness())
		}
	}
}

// witness says, for an operator, who has made a claim, if the copy knows.
func (d doubt) witness() string {
	switch d.source {
	case fromFolder:
		return "this node"
	case fromSubscriber:
		return d.peer.Remote.Name
	}
	return ""
}

// doubtsFor returns the doubts that a receiver must hear of. A sibling's go only to hosts, or two relays could keep one alive between them.
func (c *Copy) doubtsFor(receiver *Peer) (encoded []*wire.Claim) {
	var told []Doubt
	for _, d := range c.doubting.doubts {
		concerns := d.source == fromUpstream
		if receiver.Local() && !concerns {
			concerns = d.source != fromNeighbour || receiver.Remote.Role == Host
		}
		if concerns && !d.reportOnly && !slices.Contains(told, d.Doubt) {
			claim := EncodeClaim(d.Claim)
			claim.Region = d.Region
			told, encoded = append(told, d.Doubt), append(encoded, claim)
		}
	}
	return encoded
}

// Claims lists what a relay's copy has to tell the origin. routine says that it has no reason to think that the origin lacks any of it.
func (c *Copy) Claims(now time.Duration) (claims []*wire.Claim, routine bool) {
	c.RLock()
	defer c.RUnlock()
	add := func(kind wire.Claim_Kind, claim history.Claim) {
		if claim.Version != 0 {
			encoded := EncodeClaim(claim)
			encoded.Kind = kind
			claims = append(claims, encoded)
		}
	}
	routine = c.isCurrent(now) && c.covers(c.known())
	add(wire.Claim_KIND_KNOWN, c.known())
	if c.isQuarantined() {
		add(wire.Claim_KIND_QUARANTINED, c.heldClaim())
		routine = false
	} else {
		add(wire.Claim_KIND_HELD, c.heldClaim())
	}
	if c.leaving.claim.Version != 0 {
		add(wire.Claim_KIND_LEAVING, c.leaving.claim)
		routine = false
	}
	for _, d := range c.doubting.doubts {
		if d.source == fromSubscriber && d.proved && d.peer.Remote.Role == Host {
			add(wire.Claim_KIND_HOSTS, d.Claim)
			if d.seal.MAC != 0 {
				claims = append(claims, hostsClaim(d.seal))
			}
			routine = false
		}
	}
	if older := c.doubting.older; older.shownSince != 0 {
		claims, routine = append(claims, hostsClaim(older.Seal)), false
	}
	return claims, routine
}

// EncodeClaim returns a claim as it is sent.
func EncodeClaim(claim history.Claim) *wire.Claim {
	return &wire.Claim{Term: claim.Term, Version: uint64(claim.Version)}
}

// DecodeClaim returns the zero Claim for one that is absent.
func DecodeClaim(encoded *wire.Claim) history.Claim {
	return history.Claim{Term: encoded.GetTerm(), Version: row.Version(encoded.GetVersion())}
}
