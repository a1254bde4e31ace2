package fitness

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/health"
)

// Vitals is how a node has done for about the last second.
type Vitals struct {
	// Running is the part of recent time for which its process was not paused.
	Running float64
	// Slowdown says how short of CPU it is. The [Recorder] leaves it to its caller.
	Slowdown health.Slowdown
	// Stolen is the part of the time for which its machine wanted cores that its host gave to others. The [Recorder] leaves it to its caller.
	Stolen float64 `json:",omitempty"`
	// Disk, Commit and Follow are the means of a [Sample]'s. Follow is zero while the node is catching up.
	Disk, Commit, Follow time.Duration
	// Excused is the mean of a [Sample]'s, and Hindered is the last one's.
	Excused  time.Duration `json:"-"`
	Hindered []int         `json:"-"`
	// Pace is how quickly it has worked.
	Pace Pace `json:",omitzero"`
	// HoldsBack says that publishes were waiting for it to take them. The [Recorder] leaves it to its caller.
	HoldsBack bool `json:",omitempty"`
	// These are the last [Sample]'s.
	AwaitsGroup bool
	InTouch     bool
	Publishers  int
	// Deposed says that it lost a group which it was not handing over.
	Deposed bool
	// Share is the part of every budget that its groups are worth.
	Share float64
	// Groups lists those groups, as of the last [Sample].
	Groups []int
	// Awaited is the last [Sample]'s.
	Awaited []int `json:"-"`
	// Heirless says that all its groups are among the last [Sample]'s.
	Heirless bool `json:"-"`
	// shareToEven is the part of its groups that it leads now. It is set only to judge the shedding of a group that a sound machine could take.
	shareToEven float64
	// Ages is what the relays have told it: by region, for each group, the age of the frontier
	// of the group's freshest partition. It is negative if that is not known.
	Ages Ages
	// Links has the regions to which it is connected.
	Links map[string]Link
	// Carried has the relays to which its connections are sound, with the
	// bytes a second that each took. That is zero if they were only pings.
	Carried map[string]int64 `json:",omitempty"`
	// Connections is by relay. Like Holders, it is not sent to the other nodes.
	Connections map[string]Connection `json:"-"`
	// Holders covers the regions that have more than one set of them. The [Recorder] leaves it to its caller.
	Holders []Holders `json:"-"`
}

// Link is how a node has done on the link to one region.
type Link struct {
	// Delivered is the bytes a second that the region acknowledged. Due is what the node's Share comes to on this link.
	Delivered, Due float64
	// Backlogged says that the node had more to send nearly all the time.
	Backlogged bool
	// HeldUp says that the connection which delivered most was stalled, or sent things twice, for most of the time.
	HeldUp bool `json:",omitempty"`
	// Relays counts the connections that had more to send for most of the time.
	Relays int
	// Quality is 1 if the best of the connections neither stalled nor sent anything twice, and 0 if it always did.
	Quality float64
}

// Sample is how a node's part in its groups is going at one moment.
type Sample struct {
	// Disk is how long its oldest write to the log has been waiting.
	Disk time.Duration
	// Commit is how long a publish has been waiting, in the slowest group that it leads.
	Commit time.Duration
	// Hindered lists the groups that it leads, and in which every follower [Report.Hinders] it.
	// Excused is how much shorter Commit would be without the time for which groups have been so.
	Hindered []int
	Excused  time.Duration
	// Follow is how long it has lacked committed entries, in the quickest group that it follows.
	// MissingEntries is how many it lacks in all of those groups.
	Follow         time.Duration
	MissingEntries uint64
	// AwaitsGroup says that there is a group for it to be tried with, and that it does not lead that.
	AwaitsGroup bool
	// Awaited lists the groups in which it has the first seat, and that it does not lead.
	Awaited []int
	// InTouch says that some other origin node has lately answered it.
	InTouch bool
	// Publishers counts the clients that have been connected to publish for at least [SteadyPublisher].
	Publishers int
	// Depositions counts the groups that it has lost without handing them over, since it started.
	Depositions int
	// Work is what it has done since it started.
	Work Work
	// Groups lists those that it leads, and has had time to start feeding. Share is their part of all groups.
	Groups []int
	Share  float64
	// Heirless lists the groups that it leads, and that no other member could take which is fit and not suspect.
	Heirless []int
	// LedShare also counts those that it has only just begun to lead.
	LedShare float64
}

const (
	// interval is how long vitals are measured for.
	interval = time.Second
	// A connection is backlogged if it has more to send for this part of the time.
	backloggedPart = 0.8
)

// Recorder adds samples up into vitals. Its zero value is ready to use.
type Recorder struct {
	pauses  health.Pauses
	started bool
	// The interval began with the sample first, which ended the last one, and has reached the sample last.
	began, sampled time.Duration
	first, last    Sample
	// sum adds up the waits and shares of so many samples.
	sum     Sample
	samples int
}

// Add takes a sample. Call it about twenty times a second.
func (r *Recorder) Add(now time.Duration, sample Sample) {
	if !r.started {
		r.started, r.began = true, now
	}
	r.pauses.Ran(now)
	r.sampled, r.last = now, sample
	r.samples++
	r.sum.Disk += sample.Disk
	r.sum.Commit += sample.Commit
	r.sum.Excused += sample.Excused
	r.sum.Follow += sample.Follow
	r.sum.Share += sample.Share
}

// Due reports whether it is time to call Take.
func (r *Recorder) Due() bool { return r.sampled-r.began >= interval }

// Take ends an interval. It is given what each connection achieved in it, and the budgets
// in bits a second, both by region. egress limits all links together, unless it is zero.
func (r *Recorder) Take(connections map[string][]budget.Progress, budgets map[string]float64, egress float64) Vitals {
	samples := time.Duration(r.samples)
	vitals := Vitals{
		Running:     1 - r.pauses.Share(),
		Disk:        r.sum.Disk / samples,
		Commit:      r.sum.Commit / samples,
		Excused:     r.sum.Excused / samples,
		Hindered:    r.last.Hindered,
		Pace:        r.last.Work.paceSince(r.first.Work, max(r.sampled-r.began, interval)),
		InTouch:     r.last.InTouch,
		Publishers:  r.last.Publishers,
		Groups:      r.last.Groups,
		Awaited:     r.last.Awaited,
		Heirless:    len(r.last.Heirless) > 0 && len(without(r.last.Groups, r.last.Heirless)) == 0,
		AwaitsGroup: r.last.AwaitsGroup,
		Deposed:     r.last.Depositions > r.first.Depositions,
		Share:       r.sum.Share / float64(r.samples),
		Links:       map[string]Link{},
	}
	if catchingUp := r.last.MissingEntries < r.first.MissingEntries; !catchingUp {
		vitals.Follow = r.sum.Follow / samples
	}

	var delivered float64
	for _, ofRegion := range connections {
		for _, connection := range ofRegion {
			delivered += float64(connection.Delivered) / (r.sampled - r.began).Seconds()
		}
	}
	egressIsFull := egress > 0 && delivered > fullShare*vitals.Share*egress/8
	for region, ofRegion := range connections {
		if link, measured := measureLink(ofRegion, egressIsFull); measured {
			link.Due = vitals.Share * budgets[region] / 8
			vitals.Links[region] = link
		}
	}
	vitals.measureRelays(connections, r.sampled-r.began)
	r.began, r.first, r.sum, r.samples = r.sampled, r.last, Sample{}, 0
	return vitals
}

// measureLink sums up the connections to one region. It leaves out those that have only just opened.
func measureLink(connections []budget.Progress, egressIsFull bool) (link Link, measured bool) {
	var busiest uint64
	for _, connection := range connections {
		if connection.Open < interval/2 {
			continue
		}
		measured = true
		open := connection.Open.Seconds()
		waiting, stalled := connection.Waiting.Seconds()/open, connection.Stalled.Seconds()/open
		if egressIsFull {
			waiting = stalled // the rest of the wait was for the node's other links to have their turns
		}
		link.Delivered += float64(connection.Delivered) / open
		resent := min(1, float64(connection.Resent)/float64(max(connection.Segments, 1)))
		// A relay whose way back is full reads slowly on purpose. A new leader's comparisons would only fill that way more.
		slowOnPurpose := connection.RemoteHeld && connection.Delivered > 0 && resent <= health.HeavyLoss
		if waiting >= backloggedPart && !slowOnPurpose {
			link.Backlogged = true
		}
		if waiting > 0.5 {
			link.Relays++
		}
		quality := (1 - stalled) * (1 - resent)
		link.Quality = max(link.Quality, quality)
		if connection.Delivered > busiest {
			busiest, link.HeldUp = connection.Delivered, quality < failingQuality
		}
	}
	return link, measured
}
