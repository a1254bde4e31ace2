package status

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// Relay is a relay's monitor. It hears from hosts, and reports to the origin.
type Relay struct {
	node       Node
	partitions int
	serving    *Serving
	links      linkTrends
	audits     auditLog
	// unserved lists the copies of the relay that none of its own hosts serves.
	unserved atomic.Pointer[[]partition.CopyID]

	mu       sync.Mutex // guards what follows
	hosts    knownHosts
	mayServe servingHosts
	// recalled is the roster of the relay's last run.
	recalled   roster
	recalledAt time.Duration
}

// Serving is what a relay that answers lookups has in common with a host.
type Serving struct {
	Shard partition.Shard
	// Ready returns why it refuses lookups, or nil.
	Ready func() error
}

// NewRelay returns a monitor for a relay in a cluster of that many partitions. Serving is nil unless it serves.
func NewRelay(node Node, partitions int, serving *Serving) *Relay {
	return &Relay{node: node, partitions: partitions, serving: serving, links: linkTrends{}, audits: auditLog{}, hosts: knownHosts{}, mayServe: servingHosts{}}
}

// Run reports until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	traffic := r.node.Replica.Traffic()
	lookups := newWindow(clock.Now(), trendSpan, traffic.Lookups)
	sent := newWindow(clock.Now(), trendSpan, traffic.Sent.Snapshot)
	r.node.watch(ctx, func(now time.Duration, state replica.Status) {
		said := r.observe(now, state)
		said.Sender = r.node.observeSender(now, state, r.links)
		said.Sender.Unheard = unheardSenders(state.Peers)
		r.node.Replica.SetDetourReport(detourReport(said.Sender, state.Peers))
		said.Releases = r.observeReleases(now, state)
		said.HasBases = r.node.Replica.HasBasesToHandOver(r.node.linkedSites())
		said.Region = r.node.Self.Site
		said.Foreign = countForeign(r.node.Exchange.Cluster.Foreign())
		said.CatalogRevision = r.node.Replica.ConfirmedRevision()
		lookups.advance(now)
		sent.advance(now)
		r.addTraffic(now, said, lookups.rates(), sent.rates())
		r.node.send(said)
	})
}

// Hosts lists the hosts that the relay feeds, and itself if it serves. It may be called while Run runs.
func (r *Relay) Hosts() []*freshetv1.Host {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hosts.list(clock.Now())
}

func (r *Relay) observe(now time.Duration, state replica.Status) *report.Relay {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hosts.hearAll(now, r.node.Self.Name, state.Peers)
	audits := r.audits.observe(now, state.Copies)
	if r.serving != nil {
		r.hosts.hear(now, r.node.Self.Name, r.node.Self.Address, r.asHost(audits, state.Copies))
	}
	r.hosts.forgetLost(now)
	r.noteServing(now, r.longestBound())

	said := &report.Relay{Audits: audits, Hosts: r.hosts.count(now, r.node.Self.Name), Keeping: r.hosts.keeping()}
	said.Eras = r.hosts.lowerEras(now, erasOf(state.Copies), groupsOf(state.Copies))
	unserved := r.describeCopies(now, partition.BaseModel, state.Copies, said)
	said.Census = r.census(now, said.Partitions)
	said.Models = map[string]*report.Relay{}
	for _, model := range modelsAmong(state.Copies)[1:] {
		said.Models[model.String()] = &report.Relay{}
		unserved = append(unserved, r.describeCopies(now, model, state.Copies, said.Models[model.String()])...)
	}
	r.unserved.Store(&unserved)
	return said
}

// describeCopies adds those of one model to a report. It returns the copies that none of the relay's hosts serves.
func (r *Relay) describeCopies(now time.Duration, model partition.Model, all []replica.CopyStatus, said *report.Relay) (unserved []partition.CopyID) {
	served := r.hosts.served(now, r.partitions, model)
	for _, held := range copiesOf(model, all) {
		said.Partitions = append(said.Partitions, uint32(held.ID.Partition))
		said.Ages = append(said.Ages, inAgeUnits(held.Age))
		said.Rows = append(said.Rows, uint64(held.Rows))
		said.Ready = append(said.Ready, held.NotReady == nil)
		if held.Stopped {
			said.Stopped = append(said.Stopped, uint32(held.ID.Partition))
		}
		age, isServed := served[held.ID.Partition]
		said.Served, said.ServedAges = append(said.Served, isServed), append(said.ServedAges, age)
		if !isServed {
			unserved = append(unserved, held.ID)
		}
	}
	return unserved
}

// asHost returns what a relay that serves would report as a host. Its
// trouble and its repaired rows are left out, since it reports those as a relay.
func (r *Relay) asHost(audits *report.Audits, copies []replica.CopyStatus) *report.Host {
	said := hostReport(r.serving.Shard, r.serving.Ready())
	said.UnreadyModels, said.Ages = unreadyModels(copies), oldestAges(copies)
	said.CountedBy, said.Audits = r.node.Self.Name, &report.Audits{Age: audits.Age}
	return said
}
