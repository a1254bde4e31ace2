package exporter

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Admit is part of replica.Policy. Only the leader feeds, and only the relays of regions that it has a link to.
func (c *Copy) Admit(now time.Duration, peer *replica.Peer, request *wire.Subscribe, theirs history.Position) bool {
	if !c.leading || c.Partition.Rows.Damaged() {
		return false
	}
	if peer.Remote.Role != replica.Relay || !slices.Contains(c.node.regions(), peer.Remote.Site) {
		return false
	}
	if c.isBehind(now, peer, request, theirs) || c.mayNotVouchFor(peer.Remote.Site) || c.unverified {
		return false
	}
	return c.sealsFor(peer)
}

// sealsFor reports whether rows for a relay would go with their seals. On a new connection they would not, until
// the relay's first claims have been judged. It could then serve a version that its folder does not know of.
func (c *Copy) sealsFor(peer *replica.Peer) bool {
	if c.node.options.Seal == nil {
		return true
	}
	newest := c.node.sealsFor(peer)
	return newest != nil && newest(c.ID.Group(c.Options.Shape().Groups)) != history.Seal{}
}

// Subscription is a relay's request to be fed, as Options.Admit sees it.
type Subscription struct {
	Relay string
	Copy  partition.CopyID
	// Theirs is the highest version that the relay has heard of, and Own is this copy's frontier.
	Theirs, Own row.Version
	// Diverged says that the relay has followed another log, and that no override covers it.
	Diverged bool
	// Known is the highest mark that the relay has had, in this life or an earlier one.
	Known history.Claim
}

// isBehind reports whether a subscriber knows of versions that this origin copy lacks.
// Either the copy has been deposed, or the origin has lost those versions. In the second case
// the region would take new rows for old ones, and our marks for proof that it lacks
// nothing. So it gets no session, and goes stale, until an operator overrides. Package lineage tells the two apart.
func (c *Copy) isBehind(now time.Duration, peer *replica.Peer, request *wire.Subscribe, position history.Position) bool {
	theirs, ours := row.Version(max(request.Frontier, request.Marked, request.Known.GetVersion())), c.Partition.Rows.Frontier
	// Rows above the relay's frontier count too. But nobody else issues versions in our own term, so
	// there one that is above ours is a flipped bit, which our marks will show up; see replica.Copy.CheckCeiling.
	own, term := c.Position(), position.Term()
	if inOurTerm := !c.termEnded && term == own.Term(); !inOurTerm && term != (history.Term{}) {
		theirs = max(theirs, position.Highest)
	}
	s := Subscription{Relay: peer.Remote.Name, Copy: c.ID, Theirs: theirs, Own: ours, Diverged: !own.MayFeed(position)}
	s.Known = replica.DecodeClaim(request.Known)
	admitted := c.node.options.Admit == nil || c.node.options.Admit(now, s)
	ahead := s.Diverged || theirs > ours
	if admitted && !ahead {
		return false
	}
	if now-c.AsOf() < lagging && now >= c.nextWarning {
		c.nextWarning = now + time.Minute
		problem := "a relay is not fed yet"
		if ahead {
			problem = "a region has versions that this leader lacks, and is not fed"
		}
		c.Log.Warn(problem+"; if that lasts, see `freshet status`", "relay", peer.Remote.Name, "theirs", theirs.Time(), "ours", ours.Time())
	}
	return true
}
