package health

import (
	"fmt"
	"slices"
)

// Cause is the way in which a relay is sick.
type Cause uint8

// The causes. Their numbers are sent between nodes.
const (
	// Well is no cause.
	Well Cause = iota
	// SlowToReceive: rows do not get from a sender to the relay.
	SlowToReceive
	// CutFromRegion: rows do not get from the relay to its sibling and its hosts.
	CutFromRegion
	// SlowToSend: rows do not get from the relay to other regions.
	SlowToSend
	// Paused: the relay's process keeps being stopped.
	Paused
	// ComesAndGoes: the relay keeps falling silent, and coming back.
	ComesAndGoes
	// Starved: the relay falls behind, since its machine's host takes much of its time.
	Starved
)

// Evidence is why a relay was found sick.
type Evidence struct {
	Cause Cause
	// Witness is the sibling that was doing well at the same time.
	Witness string
	// Share and WitnessShare are for SlowToReceive; see [Reading.Share].
	Share, WitnessShare float64
	// Hosts is for CutFromRegion: how many hosts the witness reached, and the relay did not.
	Hosts int
	// Total is for that too: nothing gets between the two relays, rather than too little.
	Total bool
	// Stolen is for Starved; see [Supply].
	Stolen float32
}

// String describes the evidence to an operator.
func (e Evidence) String() string {
	switch {
	case e.Cause == SlowToReceive:
		return fmt.Sprintf("it took in %.0f%% of the bytes due to it while %s took in %.0f%%, as happens with loss, a wrong MTU, or a slow card or CPU",
			100*e.Share, e.Witness, 100*min(e.WitnessShare, 1))
	case e.Cause == CutFromRegion && e.Hosts > 0:
		return fmt.Sprintf("inside its region, its rows do not get to %d of the hosts that %s reaches", e.Hosts, e.Witness)
	case e.Cause == CutFromRegion:
		return fmt.Sprintf("it cannot exchange rows with %s, and the fault may lie anywhere between the two", e.Witness)
	case e.Cause == SlowToSend:
		return fmt.Sprintf("unlike %s, it cannot send to any other region as fast as the budgets allow", e.Witness)
	case e.Cause == Paused:
		return fmt.Sprintf("unlike %s, its process keeps being paused", e.Witness)
	case e.Cause == ComesAndGoes:
		return fmt.Sprintf("unlike %s, it keeps falling silent, as happens when a machine freezes or drops off the network", e.Witness)
	case e.Cause == Starved:
		return fmt.Sprintf("unlike %s, it falls behind while its virtual machine loses %.0f%% of its time to the host", e.Witness, 100*e.Stolen)
	}
	return "it is well"
}

const (
	// A connection fails if it carries less than this share of what the budget allows.
	failingShare = 0.7
	// Once rows are late, a smaller shortfall is too much: a full link has little to spare.
	failingShareIfLate = 0.85
	// A witness carries at least this share. Headers and some loss take the rest.
	goodShare = 0.9
	// A witness may also do well by crowding its sibling out of a slow link. So the two together must
	// carry filledShare, unless the sibling gets less than starvedShare, which is more unfair than TCP is.
	filledShare  = 0.75
	starvedShare = 0.25
	// A sound link may have a connection send this part of its bytes again.
	strayLoss = 0.005
)

// failing reports whether the remote of a connection between sites takes in too little of what it is offered.
func (p *Peer) failing() bool { return p.fallsShort(p.Reading.ofRemote()) }

// slow reports whether too little gets through it, whichever end is the cause.
func (p *Peer) slow() bool { return p.fallsShort(p.Reading) }

func (p *Peer) fallsShort(reading Reading) bool {
	if reading.slowOnPurpose() {
		return false
	}
	if p.Late {
		return reading.Share() < failingShareIfLate
	}
	return reading.Share() < failingShare
}

// starvation is the severity of [record.starved], which is already at some level.
// A connection that keeps breaking adds up, and one that is starved now and then does not.
func starvation(connection *Peer, level float64) float64 {
	if connection == nil || connection.Reading.Silent {
		return Unclear
	}
	switch reading := connection.Reading.ofRemote(); {
	case reading.Share() < starvedShare || reading.Retransmitted > 2*HeavyLoss*reading.Sent:
		return Present
	case reading.Confirmed:
		return -3 * Present
	case reading.New && level > 0:
		// The last connection starved and broke. That this one's first bytes were sent shows nothing.
		return 2 * Present
	case reading.New:
		return Unclear
	}
	return Absent / 2
}

// carrying reports whether a connection between sites is shown to be sound, which takes a full load.
func (p *Peer) carrying() bool { return p.Reading.Confirmed && p.Reading.Share() >= goodShare }

// linkIsSound reports whether what two relays take in shows that the link to their site is not the bottleneck.
func linkIsSound(suspect, witness Reading) bool {
	if suspect.Share() < starvedShare {
		return true
	}
	return suspect.Sent+witness.Sent >= filledShare*(suspect.Allowed+witness.Allowed)
}

// regionEvidence compares two siblings by their complaints about each other, and reports whether they show the suspect to be sick.
//
// While rows flow between the two, a host that cannot get them from one gets them from the other, and
// nothing needs to move. So what hosts say counts only once a relay complains too: a lying host can do nothing alone.
func regionEvidence(suspect, witness *Peer) (evidence Evidence, found bool) {
	against, inReturn := witness.Report.About(suspect.Name), suspect.Report.About(witness.Name)
	evidence = Evidence{Cause: CutFromRegion, Witness: witness.Name, Hosts: against.Hosts, Total: against.Unreachable || inReturn.Unreachable}
	switch {
	case !against.Own && !inReturn.Own:
		return evidence, false
	case against.Hosts > inReturn.Hosts:
		// A witness that is not ready would leave all its hosts waiting while it caught up, for the sake of a few.
		return evidence, witness.Report.Ready || against.MostHosts
	case !evenlyCut(suspect, witness):
		return evidence, false
	case witness.Report.siblingsReached() != suspect.Report.siblingsReached():
		// Whichever takes the jobs can feed only the siblings that it reaches.
		return evidence, witness.Report.siblingsReached() > suspect.Report.siblingsReached()
	case witness.Report.Ready != suspect.Report.Ready:
		return evidence, witness.Report.Ready
	}
	// If each kept its jobs, both would go stale on the other's partitions, where a death would have left one ready.
	// All senders must pick the same one, without talking to each other, so the name decides.
	return evidence, witness.Name < suspect.Name
}

// evenlyCut reports whether two siblings cannot talk, and the hosts take no side.
func evenlyCut(a, b *Peer) bool {
	aboutB, aboutA := a.Report.About(b.Name), b.Report.About(a.Name)
	return aboutA.Unreachable && aboutB.Unreachable && aboutA.Hosts == aboutB.Hosts && aboutA.NoHosts == aboutB.NoHosts
}

// SendsSlowly reports whether a relay's own connections to other regions show that it is at fault:
// they go to at least two sites, and all that are under load are failing. One slow link, or one sick receiver, is not enough.
func SendsSlowly(remoteRelays []Peer) bool {
	firstSite, twoSites := "", false
	for _, peer := range remoteRelays {
		switch {
		case peer.Report == nil || peer.Reading.Silent:
		case peer.slow() && firstSite == "":
			firstSite = peer.Site
		case peer.slow():
			twoSites = twoSites || peer.Site != firstSite
		case peer.Reading.Backlogged:
			return false
		}
	}
	return twoSites
}

// SendsWell reports whether a relay fills its budget to some other region while a sibling says that it cannot.
// It is false while no sibling says so, so that reports do not change with the load.
func SendsWell(remoteRelays, siblings []Peer) bool {
	asked := slices.ContainsFunc(siblings, func(peer Peer) bool { return peer.Report != nil && peer.Report.Trouble == SlowToSend })
	return asked && slices.ContainsFunc(remoteRelays, func(peer Peer) bool { return peer.carrying() })
}
