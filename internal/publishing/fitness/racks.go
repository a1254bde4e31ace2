package fitness

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/health"
)

// A node may reach a region well, but for the relays of one shard, as when the path to their rack is bad.
// Its other connections then take up the spare budget, so the link as a whole shows nothing.
// This file therefore makes the comparison again for each set of relays that hold the same partitions.

// Holders is all the relays of a region that can import certain partitions.
type Holders struct {
	Region string
	Relays []string
	// Groups lists the Raft groups that those partitions are in.
	Groups []int
}

func (h Holders) String() string { return strings.Join(h.Relays, " and ") + " in " + h.Region }

// Connection is how a node has done towards one relay.
type Connection struct {
	// Delivered is the bytes a second that the relay acknowledged.
	Delivered float64
	// Quality is as a [Link]'s.
	Quality float64
	// New says that it opened during the interval. Even one that will stall begins well.
	New bool
}

const (
	// A connection fails below failingQuality, and is sound from soundQuality up.
	failingQuality = 0.5
	soundQuality   = 0.85
	// leastCarried is more bytes a second than pings come to. They get through even where rows do not.
	leastCarried = 1000
	// A node whose connections to some holders fail is at fault if it delivers less than this part of what another does.
	holdersRatio = 0.7
)

func (c Connection) fails() bool { return c.Quality < failingQuality }

// carries reports whether the connection has shown that rows or probes get through it.
func (c Connection) carries() bool {
	return !c.New && c.Quality >= soundQuality && c.Delivered >= leastCarried
}

// measureRelays fills in what the vitals say of single relays.
func (v *Vitals) measureRelays(connections map[string][]budget.Progress, span time.Duration) {
	v.Connections, v.Carried = map[string]Connection{}, map[string]int64{}
	for _, ofRegion := range connections {
		for _, progress := range ofRegion {
			link, measured := measureLink([]budget.Progress{progress}, false)
			connection := Connection{Delivered: link.Delivered, Quality: link.Quality, New: !measured || progress.Open < span*3/4}
			if _, known := v.Connections[progress.Peer]; known && connection.New {
				continue
			}
			v.Connections[progress.Peer] = connection
			if connection.carries() {
				v.Carried[progress.Peer] = int64(connection.Delivered)
			} else if connection.Quality >= soundQuality {
				v.Carried[progress.Peer] = 0
			}
		}
	}
}

// feeds reports whether the node leads any of the holders' partitions.
func (v Vitals) feeds(holders Holders) bool {
	return slices.ContainsFunc(holders.Groups, func(group int) bool { return slices.Contains(v.Groups, group) })
}

// reaches reports whether the node is connected to the holders' region. If it is not, package group moves its leaders.
func (v Vitals) reaches(holders Holders) bool {
	_, connected := v.Links[holders.Region]
	return connected
}

// stuckRelays lists each set of holders that the node feeds, of which one fails or is missing and none carries anything.
func (v Vitals) stuckRelays() (stuck []string) {
	carries := func(relay string) bool { return v.Connections[relay].carries() }
	fails := func(relay string) bool { return v.Connections[relay].fails() }
	for _, holders := range v.Holders {
		if v.feeds(holders) && v.reaches(holders) && slices.ContainsFunc(holders.Relays, fails) && !slices.ContainsFunc(holders.Relays, carries) {
			stuck = append(stuck, holders.Relays...)
		}
	}
	return stuck
}

// RelaysToProbe lists those at which any node is stuck. An idle connection
// shows nothing, and the other nodes may lead none of those relays' partitions.
func RelaysToProbe(own *Report, peers map[string]*Report) []string {
	relays := slices.Clone(own.Stuck)
	for _, peer := range peers {
		relays = append(relays, peer.Stuck...)
	}
	return relays
}

// examineHolders adds a finding for each set of holders that the node feeds. A sick
// node feeds none, and goes on examining those that it has failed, by its probes.
func (j *Judge) examineHolders(findings map[string]finding, own Vitals, peers []*Report, loneWeight float64) {
	for _, holders := range own.Holders {
		name := "relays " + holders.String()
		hasFailed := j.state == Sick && j.symptoms[name] != nil && j.symptoms[name].Lasts()
		switch {
		case !hasFailed && !own.feeds(holders):
		case !own.reaches(holders):
			findings[name] = finding{severity: health.Unclear}
		case own.Links[holders.Region].Quality < soundQuality:
			// None of its connections to the region is sound, so the fault is not in the path to these relays.
			findings[name] = finding{severity: health.Absent / 2}
		default:
			findings[name] = j.compareAtHolders(holders, own, peers, loneWeight)
		}
	}
}

// compareAtHolders finds a node at fault only if it fails towards every one of the holders, since any of them
// can import, and if another node gets more through to them, since otherwise the fault is theirs or the link's.
func (j *Judge) compareAtHolders(holders Holders, own Vitals, peers []*Report, loneWeight float64) finding {
	var delivered float64
	connected, tooNew := false, false
	for _, relay := range holders.Relays {
		connection, exists := own.Connections[relay]
		if exists && !connection.New && !connection.fails() {
			if j.state == Sick && !connection.carries() {
				return finding{severity: health.Absent / 20} // no probe has passed yet, so this shows next to nothing
			}
			return finding{severity: health.Absent / 2} // a connection that keeps breaking has its good seconds
		}
		delivered += connection.Delivered
		connected, tooNew = connected || exists, tooNew || connection.New
	}
	others := peersAtHolders(holders, own, peers)
	switch {
	case !others.sound:
		return absent
	case tooNew || others.witnesses == 0:
		return finding{severity: health.Unclear}
	}
	evidence := fmt.Sprintf("its rows do not get through to %v, or only slowly, while other origin nodes' do", holders)
	if j.state == Sick {
		return finding{health.Present, evidence}
	}

	weight := 1.0
	if link := sumPeers(holders.Region, peers); link.backlogged {
		// On a link that is bad for everyone, any two connections may stall for seconds by chance.
		soundness := min(1, link.delivered/link.due/fullShare)
		weight *= soundness * soundness
	}
	if others.witnesses < 2 {
		weight *= loneWeight
	}
	if !connected {
		// Relays that have just come back do not connect to all nodes at the same moment.
		weight *= float64(j.symptomTimeout) / float64(j.symptomTimeout+reconnection)
		evidence = fmt.Sprintf("it has no connection to %v, while other origin nodes' rows get through to them", holders)
	}
	severity := shortfall(delivered/others.best, holdersRatio)
	return finding{min(severity, severity*weight), evidence}
}

// atHolders is what the other nodes have done towards one set of holders.
type atHolders struct {
	// sound says that some connection is sound, even if it is idle.
	sound bool
	// witnesses counts the holders to which some node's rows or probes get through.
	witnesses int
	// best is the most bytes a second that one node delivered, scaled down if that leads more groups than this one.
	best float64
}

func peersAtHolders(holders Holders, own Vitals, peers []*Report) (sum atHolders) {
	witnesses := map[string]bool{}
	for _, peer := range peers {
		var delivered float64
		for _, relay := range holders.Relays {
			carried, sound := peer.Vitals.Carried[relay]
			sum.sound = sum.sound || sound
			if carried > 0 {
				witnesses[relay] = true
				delivered += float64(carried)
			}
		}
		if own.Share > 0 && peer.Vitals.Share > own.Share {
			delivered *= own.Share / peer.Vitals.Share
		}
		sum.best = max(sum.best, delivered)
	}
	sum.witnesses = len(witnesses)
	return sum
}
