package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Status is a node at one moment.
type Status struct {
	Copies []CopyStatus
	Peers  []PeerStatus
	// FeedBytes is the memory that feeds take, out of FeedLimit. BaseBytes of it holds bases.
	FeedBytes, FeedLimit, BaseBytes int64
	// Sent counts the rows that the node has sent to each other site.
	Sent map[string]feed.SentRows
	// Begun counts the sessions in which it has sent to its own site, by how they began.
	Begun [feed.Beginnings]int64
}

// CopyStatus is one partition's copy.
type CopyStatus struct {
	ID       partition.CopyID
	Group    int
	Frontier row.Version
	// Ceiling is the highest version that has come to the copy.
	Ceiling row.Version
	// Age is the frontier's proved age, or UnknownAge.
	Age              time.Duration
	Rows, Tombstones int
	Bytes, BaseBytes int64
	// NotReady is why a relay's or host's copy would refuse, or nil.
	NotReady error
	// Stopped says that the copy takes no more rows, for lack of memory.
	Stopped bool
	// MayImport says that the copy is one that other sites may be asked to feed.
	MayImport bool
	// Leading: an origin's copy feeds the regions.
	Leading bool
	// ImportsFrom is the site from which a relay brings the partition in, or "".
	ImportsFrom string
	// Audits counts the audits of this copy that have finished, and Repaired the rows put right.
	Audits, Repaired int
	Feeds            []FeedStatus
}

// FeedStatus is one feed that leaves a copy.
type FeedStatus struct {
	// Site is the receiver's. Receiver is its name, or "" if the feed has no session.
	Site, Receiver string
	BacklogRows    int
	BacklogBytes   int64
	// SpilledRows are those of the backlog that had no room in the feeds' memory.
	SpilledRows int
	// OverdueRows are those of a session's backlog that have missed the target, or have never arrived.
	OverdueRows int
	// SentAge is the proved age of the frontier up to which a session has sent every change, or UnknownAge.
	SentAge time.Duration
	// Comparing: the session is still finding out what the receiver lacks.
	Comparing, Auditing bool
	// Raw: the receiver is in this site, and is sent raw rows in place of the coded blocks that this copy receives.
	Raw bool
	// Sharing: the feed is an origin's, and its region is sent the blocks that are coded once for all that keep up.
	Sharing bool
}

// PeerStatus is one connection.
type PeerStatus struct {
	Identity
	// Report is the last that the peer sent, or nil.
	Report    []byte
	ReportAge time.Duration
}

// Status describes the node.
func (n *Node) Status(now time.Duration) Status {
	status := Status{FeedBytes: n.memory.Used(), FeedLimit: n.memory.Limit(), Sent: n.sent.snapshot()}
	for how := range feed.Beginnings {
		status.Begun[how] = n.begun[how].Load()
	}
	for c := range n.Copies {
		held := c.Status(now)
		status.Copies = append(status.Copies, held)
		status.BaseBytes += held.BaseBytes
	}
	for _, p := range n.Peers() {
		p.mu.Lock()
		status.Peers = append(status.Peers, PeerStatus{Identity: p.Remote, Report: p.report, ReportAge: max(0, now-p.reportArrived)})
		p.mu.Unlock()
	}
	return status
}

// Status describes the copy.
func (c *Copy) Status(now time.Duration) CopyStatus {
	c.RLock()
	defer c.RUnlock()
	frontier := c.Partition.Rows.Frontier
	status := CopyStatus{
		ID: c.ID, Group: c.ID.Group(c.Node.options.Shape().Groups),
		Frontier: frontier, Ceiling: c.Partition.Rows.Ceiling(), Age: c.Age(now),
		Audits: c.audits, Repaired: c.Partition.Repaired, BaseBytes: c.Partition.BaseBytes(), Stopped: c.hasStopped(now),
	}
	status.Rows, status.Tombstones, status.Bytes = c.Partition.Rows.Size()
	c.Policy.Describe(now, &status)
	for _, out := range c.Outbound {
		each := feedStatus(out.Peer.Remote.Site, out.Sender.Feed())
		each.Receiver, each.Comparing, each.Auditing = out.Peer.Remote.Name, out.Sender.Comparing(), out.Sender.Auditing()
		out.cursorLock.Lock()
		each.BacklogRows, each.BacklogBytes = out.Sender.Backlog()
		out.cursorLock.Unlock()
		each.Raw = out.Peer.Local() && (!out.Sender.Forwarding() || out.Sender.OwesRows())
		each.OverdueRows = out.Sender.Feed().BacklogBelow(max(c.Partition.Timeline.VersionAt(now-c.Options.Target), 1))
		each.SentAge = ageSince(now, c.Partition.Timeline.AsOf(out.Feed.Frontier()))
		status.Feeds = append(status.Feeds, each)
	}
	for _, region := range c.Regions {
		if region.Session == nil {
			status.Feeds = append(status.Feeds, feedStatus(region.Site, region.Feed))
		}
	}
	return status
}

func feedStatus(site string, of *feed.Feed) FeedStatus {
	rows, bytes := of.Backlog()
	return FeedStatus{Site: site, BacklogRows: rows, BacklogBytes: bytes, SpilledRows: of.Spilled(), Sharing: of.Sharing()}
}
