package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// leadership is the state of an origin's copy.
type leadership struct {
	leading bool
	// termEnded says that the newest term of the history will issue no more versions.
	termEnded bool
	// trackedSince is when the contents were made or loaded.
	trackedSince time.Duration
	nextNote     time.Duration
	// nextComplaint spaces out the warnings of isBehind, and on other nodes those of partFrom.
	nextComplaint time.Duration
}

// Write is one row of a publish.
type Write struct {
	Table row.Table
	Key   row.Key
	// Value is nil for a delete. It is copied.
	Value      []byte
	Importance float32
	// Position is where the row stands in its publish.
	Position uint32
}

// lagging is how long after its last confirmation a member takes itself to be behind.
const lagging = 2 * time.Second

// Commit applies the partition's part of a published version, which may be
// no writes at all. Versions come in order. Applying one again does nothing.
func (c *Copy) Commit(now time.Duration, version row.Version, writes []Write) {
	c.mu.Lock()
	defer c.mu.Unlock()
	rows := c.partition.Rows
	if c.closed || version <= rows.Frontier {
		return
	}
	born := now
	if asOf := c.asOf(); now-asOf > lagging {
		born = asOf // the entry is being applied late, and its deadline began when it was published
	}
	for rest := writes; len(rest) > 0; {
		table, keys := rows.Table(rest[0].Table), make([]row.Key, 0, prefetch.Batch)
		for len(keys) < min(len(rest), prefetch.Batch) && rest[len(keys)].Table == table.ID() {
			keys = append(keys, rest[len(keys)].Key)
		}
		c.partition.Prefetch(table, keys)
		for _, write := range rest[:len(keys)] {
			arrival := feed.Arrival{Now: now, Born: born, Importance: write.Importance}
			c.partition.Merge(table, row.Row{Key: write.Key, Version: version, Value: write.Value}, arrival)
		}
		rest = rest[len(keys):]
	}
	rows.Advance(version)
	if len(writes) > 0 {
		c.notifyAll()
	}
}

// CommitOverride is Commit for the version that an override begins with; see feed/restamp.go.
func (c *Copy) CommitOverride(version row.Version) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || version <= c.partition.Rows.Frontier {
		return
	}
	c.endOutbound()
	c.partition.Restamp(version)
}

// Confirm records that a leader, confirmed after asOf, had published nothing above version.
// Every proof of freshness in the cluster begins here.
func (c *Copy) Confirm(version row.Version, asOf time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.partition.Timeline.Add(frontier.Mark{Version: version, AsOf: asOf})
}

// SetLeading says whether this copy should feed the regions. No promise rests
// on it: a deposed leader has only published rows, and nothing confirms it.
func (c *Copy) SetLeading(leading bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leading = leading && !c.closed; !c.leading {
		c.endOutbound()
		for _, region := range c.regions {
			region.feed.StandBy()
		}
	}
}

// Subscription is a relay's request to be fed, as Options.Admit sees it.
type Subscription struct {
	Relay     string
	Partition partition.ID
	// Theirs is the highest version that the relay has heard of, and Own is this copy's frontier.
	Theirs, Own row.Version
	// Diverged says that the relay has followed another log, and that no override covers it.
	Diverged bool
}

// isBehind reports whether a subscriber knows of versions that this origin copy lacks.
// Either the copy has been deposed, or the origin has lost those versions. In the second case
// the region would take new rows for old ones, and our marks for proof that it lacks
// nothing. So it gets no session, and goes stale, until an operator overrides. Package lineage tells the two apart.
func (c *Copy) isBehind(now time.Duration, peer *Peer, request *wire.Subscribe, position history.Position) bool {
	theirs, ours := row.Version(max(request.Frontier, request.Marked)), c.partition.Rows.Frontier
	if c.options.Self.Role != Origin {
		return false
	}
	// Rows above the relay's frontier count too. But nobody else issues versions in our own term, so
	// there one that is above ours is a flipped bit, which our marks will show up; see checkCeiling.
	own, term := c.position(), position.Term()
	if inOurTerm := !c.termEnded && term == own.Term(); !inOurTerm && term != (history.Term{}) {
		theirs = max(theirs, position.Highest)
	}
	s := Subscription{Relay: peer.remote.Name, Partition: c.id, Theirs: theirs, Own: ours, Diverged: !own.MayFeed(position)}
	if admitted := c.options.Admit == nil || c.options.Admit(now, s); admitted && !s.Diverged && theirs <= ours {
		return false
	}
	if now-c.asOf() < lagging && now >= c.nextComplaint {
		c.nextComplaint = now + time.Minute
		c.log.Warn("a region has versions that this leader lacks, and is not fed; if that lasts, see `freshet status`",
			"relay", peer.remote.Name, "theirs", theirs.Time(), "ours", ours.Time())
	}
	return true
}

// Digest sums the live rows of a key range, for comparison with the other members' copies.
func (c *Copy) Digest(keys row.Range) uint64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.partition.Rows.Digest(keys)
}

// Audit has every copy that this one feeds compared with it and mended, and so all that they feed.
func (c *Copy) Audit() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.audit(nil)
}

// noteEvery is the longest between notes, which also tell followers when they are warm.
const noteEvery = 5 * time.Second

// TakeNote returns what the leader has fed since the last call, or nil.
// It belongs in the group's log, from which every member calls ApplyNote.
func (c *Copy) TakeNote() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	note := &wire.Note{Author: c.options.Self.Incarnation}
	for _, region := range c.regions {
		if rows := region.feed.TakeDeliveries(); rows != nil || region.noteDue {
			note.Deliveries = append(note.Deliveries, &wire.Delivery{Region: region.site, Frontier: uint64(region.feed.Frontier()), Rows: rows})
		}
		region.noteDue = false
	}
	if len(note.Deliveries) == 0 {
		return nil
	}
	encoded, _ := proto.Marshal(note) // fails only on a site name that the configuration would refuse
	return encoded
}

// ApplyNote brings a follower's feeds in step with its leader's.
// A note is only a hint, so one that cannot be used is ignored.
func (c *Copy) ApplyNote(now time.Duration, encoded []byte) {
	var note wire.Note
	if proto.Unmarshal(encoded, &note) != nil || note.Author == c.options.Self.Incarnation {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.leading {
		return
	}
	for _, delivery := range note.Deliveries {
		if slices.Contains(c.options.Regions, delivery.Region) {
			region := c.regionFor(delivery.Region, row.Version(delivery.Frontier))
			region.feed.ApplyDeliveries(now, delivery.Rows)
			region.noted = row.Version(delivery.Frontier)
			if len(delivery.Rows) > 0 {
				region.fed = now
			}
		}
	}
}

// Warm reports whether this copy could take over the feeds with their bases
// and deadlines: whether it has seen every change that a region still lacks.
// A region that is away does not hold that up for longer than the bound.
func (c *Copy) Warm(now time.Duration) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return now-c.trackedSince > c.bound() ||
		!slices.ContainsFunc(c.regions, func(region *regionFeed) bool { return region.noted < region.trackedFrom })
}

func (c *Copy) tickOrigin(now time.Duration, peers []*Peer) {
	var latest time.Duration
	for _, region := range c.regions {
		if region.session != nil {
			region.fed = now
		}
		latest = max(latest, region.fed)
	}
	// If another region feeds one, our belief about that would only grow wrong. But
	// the feed last used is kept: whichever region comes next will need its bases.
	// A region that is back from a cut is given time to return to us, and to the bases and deadlines kept for it.
	for _, region := range slices.Clone(c.regions) {
		detours := slices.ContainsFunc(peers, func(peer *Peer) bool { return peer.remote.Site == region.site && peer.offered().detours(c.id) })
		if region.detoured.follow(now, detours && region.fed < latest, reconnection) {
			c.removeRegion(region)
		}
	}
	if c.leading && now >= c.nextNote {
		c.nextNote = now + noteEvery
		for _, region := range c.regions {
			region.noteDue = true
		}
	}
}
