package health

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// Report is what a node tells its peers about the health of relays. It is sent only when it changes,
// and does not change while all is well, so it costs the links nothing. It is not modified once shared.
type Report struct {
	// Siblings names, on a relay, the other relays that hold some of its partitions.
	Siblings []string
	// Complaints has an entry for each relay of the node's region with which something is wrong.
	Complaints []Complaint
	// Ready says that a relay could answer lookups.
	Ready bool
	// Trouble is what a relay has found wrong with itself.
	Trouble Cause
	// SendsWell is for [SendsWell].
	SendsWell bool
	// Process is how a relay's process is running.
	Process Process
	// Verdicts names the relays of other sites that the node, as a sender, has found sick.
	Verdicts []string
	// Hearsay names the relays of the node's own region that its senders have found sick.
	Hearsay []string
}

// Process is how well a relay's machine lets it run.
type Process struct {
	Slowdown Slowdown
	// Cores is about how many it keeps busy. It says so only while it or a sibling is short of CPU, since each change is sent to every peer.
	Cores float32
	// Unsteady: it is paused now and then, though perhaps too little to call that its Trouble.
	Unsteady bool
	Supply   Supply
}

// Complaint says who gets no rows, or too few, from a relay of the same region.
type Complaint struct {
	Relay string
	// Own: the complaining node itself does not.
	Own bool
	// Unreachable: that is because the two cannot talk, rather than because rows are slow.
	Unreachable bool
	// Hosts counts the hosts that do not, but do get rows from the complaining relay.
	Hosts int
	// MostHosts: those are at least half of the hosts that the complaining relay reaches.
	MostHosts bool
	// NoHosts: the complaining relay reaches no plain host at all.
	NoHosts bool
}

// About returns the complaint about a relay, which is the zero value if there is none.
func (r *Report) About(relay string) Complaint {
	for _, complaint := range r.Complaints {
		if complaint.Relay == relay {
			return complaint
		}
	}
	return Complaint{}
}

// siblingsReached counts those with which a relay can talk.
func (r *Report) siblingsReached() (count int) {
	for _, sibling := range r.Siblings {
		if !r.About(sibling).Unreachable {
			count++
		}
	}
	return count
}

// Equal reports whether two reports say the same.
func (r *Report) Equal(other *Report) bool {
	return r.Ready == other.Ready && r.Trouble == other.Trouble && r.SendsWell == other.SendsWell && r.Process == other.Process &&
		slices.Equal(r.Siblings, other.Siblings) && slices.Equal(r.Complaints, other.Complaints) &&
		slices.Equal(r.Verdicts, other.Verdicts) && slices.Equal(r.Hearsay, other.Hearsay)
}

// Message returns the report as it is sent.
func (r *Report) Message() *wire.Health {
	message := &wire.Health{Siblings: r.Siblings, Ready: r.Ready, Trouble: uint32(r.Trouble), Verdicts: r.Verdicts, Hearsay: r.Hearsay}
	message.SendsWell = r.SendsWell
	message.Slowdown, message.Unsteady = float32(r.Process.Slowdown), r.Process.Unsteady
	message.Cores = r.Process.Cores
	message.Short = r.Process.Supply.Short
	message.MostCores, message.Stolen = r.Process.Supply.Cores, r.Process.Supply.Stolen
	for _, c := range r.Complaints {
		message.Complaints = append(message.Complaints, &wire.Complaint{
			Relay: c.Relay, Own: c.Own, Unreachable: c.Unreachable, Hosts: uint32(c.Hosts), MostHosts: c.MostHosts, NoHosts: c.NoHosts,
		})
	}
	return message
}

// ReportFrom is the inverse of Message.
func ReportFrom(message *wire.Health) *Report {
	report := &Report{Siblings: message.Siblings, Ready: message.Ready, Verdicts: message.Verdicts, Hearsay: message.Hearsay}
	report.SendsWell = message.SendsWell
	report.Process.Unsteady = message.Unsteady
	if message.Slowdown > 0 { // which rules out NaN
		report.Process.Slowdown = Slowdown(message.Slowdown)
	}
	if message.Cores > 0 {
		report.Process.Cores = message.Cores
	}
	if message.MostCores > 0 && message.Stolen >= 0 && message.Stolen <= 1 {
		report.Process.Supply = Supply{Cores: message.MostCores, Stolen: message.Stolen, Short: message.Short}
	}
	if cause := Cause(message.Trouble); cause == Paused || cause == SlowToSend {
		report.Trouble = cause
	}
	for _, c := range message.Complaints {
		report.Complaints = append(report.Complaints, Complaint{
			Relay: c.Relay, Own: c.Own, Unreachable: c.Unreachable, Hosts: int(c.Hosts), MostHosts: c.MostHosts, NoHosts: c.NoHosts,
		})
	}
	return report
}

// Peer is one connection, as this package sees it.
type Peer struct {
	Name, Site  string
	Incarnation uint64
	Reading     Reading
	// Report is the last that the peer sent. It is nil if the peer's software sends none. Such
	// a peer does not echo every ping either, so its reading means nothing, and it is never blamed.
	Report *Report
	// Late: some rows that this node has for the peer have missed the staleness target.
	Late bool
	// FallingBehind: the peer has rows for this node that the connection does not carry as fast as they come.
	// That excludes a first load or a catch-up, which are slow through nobody's fault.
	FallingBehind bool
	// PilingUp is the same, but counts those too, unless their backlog is shrinking.
	PilingUp bool
}

// find returns the newest connection to a node, or nil. Peers are listed newest first.
func find(peers []Peer, name string) *Peer {
	for i := range peers {
		if peers[i].Name == name {
			return &peers[i]
		}
	}
	return nil
}
