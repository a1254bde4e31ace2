package failover

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
)

// Handover is how long a relay waits for one that comes before it to import,
// so that an election or a reconnection does not make them change places.
const Handover = time.Second

// State is a relay's part in importing one partition.
type State uint8

// The states.
const (
	// NoSource: the relay can reach no site that it may import from.
	NoSource State = iota
	// CatchingUp: its region may have rows that it lacks. If it imported now, the sender
	// would drop its bases, and send those rows across the link a second time.
	CatchingUp
	// Standby: a relay that comes before it imports.
	Standby
	// Waiting: none of those does, but one is in sight and is given time to.
	Waiting
	// Bidding: it asks the sender for the partition, and tells its region that it imports.
	Bidding
	// Importing: the sender has accepted.
	Importing
	// Refused: it has been bidding for too long. The sender may be feeding another relay, or may have locked
	// this one out. It goes on asking, but no longer says that it imports, so that the next relay steps in.
	Refused
)

func (s State) String() string {
	return [...]string{"no source", "catching up", "standby", "waiting", "bidding", "importing", "refused"}[s]
}

// View is what a relay sees of one partition.
type View struct {
	Self string
	// Relays lists the partition's relays, the preferred one first. The relay's own entry has only Name, Suspicion and HearsOrigin.
	Relays []Relay
	// Routed: there is a site to import from. Offered: a node of that site offers the partition now.
	Routed, Offered bool
	// Accepted: the relay has a session with that site.
	Accepted bool
	// Restored: it holds all that it did before its last start.
	Restored bool
	// Starting: the relay has only just started, and its region's nodes may not have connected yet.
	Starting bool
}

// Action is what a relay should do about one partition.
type Action struct {
	// Bid: keep a session with the sender, or else end it.
	Bid bool
	// Displace: ask the sender to end another relay's session for this one.
	Displace bool
	// Announce: tell hosts, siblings and other regions that this relay imports.
	Announce bool
}

// Importer is the state of one relay's choice, for one partition.
type Importer struct {
	symptomTimeout time.Duration
	state          State
	entered        time.Duration

	// unfedSince is when a bid was first made, or last had a session that lasted.
	unfedSince time.Duration
	// A refused relay displaces the one that stood in for it only now and then, since it may be refused again.
	nextDisplace     time.Duration
	betweenDisplaces health.Backoff

	// heardOrigin is when the relay last heard the origin, or had no sibling that did.
	heardOrigin time.Duration
	// aheadHeardOrigin is the same time as the relays that come before this one reckon it, or the latest of theirs.
	aheadHeardOrigin time.Duration
	// allWell is when the relay last had no sibling that is more suspected than itself.
	allWell time.Duration
	ignored []string
	// unansweredSince is by the connected siblings that have not accepted this relay's subscription.
	unansweredSince map[string]time.Duration
}

// NewImporter returns the choice of a relay that does not import yet.
func NewImporter(now, target time.Duration) *Importer {
	symptomTimeout := health.SymptomTimeout(target)
	return &Importer{
		symptomTimeout: symptomTimeout, entered: now, heardOrigin: now, aheadHeardOrigin: now, allWell: now,
		betweenDisplaces: health.Backoff{First: 3 * symptomTimeout, Longest: 24 * symptomTimeout},
		unansweredSince:  map[string]time.Duration{},
	}
}

// State returns the state after the last step.
func (i *Importer) State() State { return i.state }

// Ignored names the siblings that the relay should take no rows from, after the last step. Those are the sick ones, while
// it imports: each row that trickled in from them would make it begin its session with the sender again.
func (i *Importer) Ignored() []string { return i.ignored }

// situation is a View, summed up.
type situation struct {
	View
	// ahead lists the working siblings that come before this relay, and first says that no sibling does, working or not.
	ahead []Relay
	first bool
	// suspected: senders think worse of this relay than of some other.
	suspected bool
	// cutFromOrigin: only a sibling hears the origin. This relay must not go round by a region that the sibling feeds.
	cutFromOrigin bool
	// aheadCutFromOrigin: that holds for all the relays ahead. They have given up, so it is no use waiting for them.
	aheadCutFromOrigin bool
	// behind: a working sibling has yet to send all that it holds.
	behind bool
	// caughtUp: some sibling has done so. passedOver: another is connected, but not worth waiting for.
	caughtUp, passedOver bool
	// sick names the siblings that are more suspected than this relay, and no longer waited for.
	sick []string
}

// Step moves to the next state, and returns what to do in it.
func (i *Importer) Step(now time.Duration, view View) Action {
	s := i.sumUp(now, view)
	if i.state == Importing && now-i.entered >= Handover {
		i.unfedSince = now
		i.betweenDisplaces.Reset()
	}
	if !i.isBidding() || !view.Offered {
		i.unfedSince = now
	}
	if next := i.next(now, s); next != i.state {
		if next == Refused {
			i.nextDisplace = now + i.betweenDisplaces.Next()
		}
		i.state, i.entered = next, now
	}

	i.ignored = nil
	if i.state == Bidding || i.state == Importing {
		i.ignored = s.sick
	}
	// Only a relay that has all that its siblings have may take the partition from one of them.
	entitled := s.first && s.caughtUp && !s.passedOver
	switch i.state {
	case Bidding:
		// A bid that will probably be refused is not announced: other regions would wait for rows from it, and it would keep its share.
		return Action{Bid: true, Displace: entitled, Announce: !s.passedOver && !s.suspected}
	case Importing:
		return Action{Bid: true, Displace: entitled, Announce: true}
	case Refused:
		if now >= i.nextDisplace+Handover {
			i.nextDisplace = now + i.betweenDisplaces.Next()
		}
		return Action{Bid: true, Displace: entitled && now >= i.nextDisplace}
	}
	return Action{}
}

func (i *Importer) isBidding() bool {
	return i.state == Bidding || i.state == Importing || i.state == Refused
}

func (i *Importer) next(now time.Duration, s situation) State {
	switch {
	case !s.Routed || s.cutFromOrigin:
		return NoSource
	case s.Starting || s.behind && !s.Accepted:
		return CatchingUp
	case slices.ContainsFunc(s.ahead, func(relay Relay) bool { return relay.Imports }):
		return Standby
	case len(s.ahead) > 0 && !s.aheadCutFromOrigin && !i.isBidding() && (i.state != Waiting || now-i.entered < s.wait()):
		return Waiting
	case s.Accepted:
		return Importing
	case now-i.unfedSince >= i.symptomTimeout || i.state == Refused:
		return Refused
	}
	return Bidding
}

// wait is how long to stay in Waiting. Each relay leaves time for those before it to stand in.
func (s situation) wait() time.Duration {
	wait := Handover * time.Duration(len(s.ahead))
	// While their files differ, each of two relays may take the other to come first. In step, they would stand in and give way for ever.
	if s.Self > s.ahead[0].Name {
		wait += Handover / 2
	}
	return wait
}

func (i *Importer) sumUp(now time.Duration, view View) situation {
	order := slices.Clone(view.Relays)
	slices.SortStableFunc(order, func(a, b Relay) int { return cmp.Compare(a.Suspicion, b.Suspicion) })
	place := slices.IndexFunc(order, func(relay Relay) bool { return relay.Name == view.Self })
	self := Relay{Name: view.Self}
	if place >= 0 {
		self = order[place]
	} else {
		place = len(order) // it is being removed, and imports only if nobody else does
	}

	s := situation{View: view, first: place == 0, suspected: len(order) > 0 && order[0].Suspicion < self.Suspicion}
	i.noteAnswers(now, view)
	if len(order) == 0 || order[len(order)-1].Suspicion <= self.Suspicion {
		i.allWell = now
	}
	siblingHearsOrigin := false
	for position, sibling := range order {
		if position == place || !sibling.Connected {
			continue
		}
		if sibling.Suspicion > self.Suspicion && (view.Accepted || sibling.Stuck || now-i.allWell >= i.waitForSick(view)) {
			s.sick = append(s.sick, sibling.Name)
			continue
		}
		if sibling.Stuck || i.refuses(now, sibling) {
			s.passedOver = true
			continue
		}
		if position < place {
			s.ahead = append(s.ahead, sibling)
		}
		s.caughtUp = s.caughtUp || sibling.Session == CaughtUp
		s.behind = s.behind || sibling.Session != CaughtUp && !sibling.Unasked
		siblingHearsOrigin = siblingHearsOrigin || sibling.HearsOrigin && sibling.Suspicion <= self.Suspicion
	}
	if self.HearsOrigin || !siblingHearsOrigin {
		i.heardOrigin = now
	}
	s.cutFromOrigin = now-i.heardOrigin >= Handover
	mayImport := func(relay Relay) bool {
		return relay.HearsOrigin || !self.HearsOrigin || relay.Suspicion < self.Suspicion
	}
	if len(s.ahead) == 0 || slices.ContainsFunc(s.ahead, mayImport) {
		i.aheadHeardOrigin = now
	}
	s.aheadCutFromOrigin = now-i.aheadHeardOrigin >= Handover
	return s
}

// waitForSick is how long to go on catching up from a sibling that has been found sick, and may be too slow ever to finish.
// A relay that has just started may lack everything, so it waits longer.
func (i *Importer) waitForSick(view View) time.Duration {
	if view.Restored {
		return Handover
	}
	return 10 * i.symptomTimeout
}

func (i *Importer) noteAnswers(now time.Duration, view View) {
	unanswered := func(relay Relay) bool {
		return relay.Name != view.Self && relay.Connected && !relay.Unasked && relay.Session == NotAccepted
	}
	maps.DeleteFunc(i.unansweredSince, func(name string, _ time.Duration) bool {
		return !slices.ContainsFunc(view.Relays, func(relay Relay) bool { return relay.Name == name && unanswered(relay) })
	})
	for _, relay := range view.Relays {
		if _, noted := i.unansweredSince[relay.Name]; !noted && unanswered(relay) {
			i.unansweredSince[relay.Name] = now
		}
	}
}

// refuses reports whether a sibling will not feed this relay, as when the two have followed different histories.
func (i *Importer) refuses(now time.Duration, sibling Relay) bool {
	since, unanswered := i.unansweredSince[sibling.Name]
	return unanswered && now-since >= i.symptomTimeout
}
