package origin

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/machine/cpu"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/fitness"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// checkup joins package fitness to the node's groups and links.
//
// It runs in the loop that sends Raft's heartbeats. So a node that is too
// sick to judge itself also falls silent, and loses its groups as a dead one does.
type checkup struct {
	origin     *origin
	recorder   fitness.Recorder
	cpuMeter   cpu.Meter
	theft      cpu.Theft
	cpuUse     health.CPUUse
	judge      *fitness.Judge
	publishers clientSet
	// groupAges is set before the first tick.
	groupAges func(now time.Duration) map[string][]time.Duration
	// reports has the latest of every origin node, this one included, by name.
	reports atomic.Pointer[map[string]*fitness.Report]
}

func newCheckup(o *origin) *checkup {
	c := &checkup{origin: o, judge: fitness.NewJudge(o.watcher.Current().Staleness.Target, o.log)}
	c.reports.Store(new(map[string]*fitness.Report))
	return c
}

func (c *checkup) tick(now time.Duration, node *group.Node) {
	sample := node.Sample(now)
	sample.Publishers = c.publishers.len()
	sample.Work.Arrived, sample.Work.Arriving = c.origin.intake.Arrivals()
	c.recorder.Add(now, sample)
	c.glance(now, node, sample)
	if !c.recorder.Due() {
		return
	}
	cluster, exchange := c.origin.watcher.Current(), c.origin.exchange
	vitals := c.recorder.Take(exchange.TakeProgress(), cluster.Budgets(cluster.Origin.Site), float64(cluster.Origin.Egress))
	for region, link := range vitals.Links {
		if c.origin.pool.SlowedByLending(now, region) {
			link.Backlogged = false // or it would seem to deliver too little
			vitals.Links[region] = link
		}
	}
	vitals.HoldsBack = c.origin.intake.HoldsBack()
	vitals.Ages = c.groupAges(now)
	vitals.Holders = holdersIn(cluster.WithImporters(c.origin.replica.Catalog()))
	ran, waited := c.cpuMeter.Take()
	vitals.Slowdown = c.cpuUse.Observe(now, ran, waited, runtime.GOMAXPROCS(0))
	vitals.Stolen = c.theft.Take()
	reports := node.FitnessOfOthers(now)
	own := c.judge.Step(now, vitals, reports)
	node.SetFitness(own)
	c.origin.replica.SetSick(own.State == fitness.Sick && vitals.Share == 0)
	exchange.SetProbing(fitness.ShouldProbe(own, reports))
	exchange.SetProbed(fitness.RelaysToProbe(own, reports))
	reports[c.origin.self.Name] = own
	c.reports.Store(&reports)
}

// glance lets a slow node shed a group between two steps of its judge.
func (c *checkup) glance(now time.Duration, node *group.Node, sample fitness.Sample) {
	fresh, isUrgent := c.judge.Glance(now, sample, func() map[string]*fitness.Report { return node.FitnessOfOthers(now) })
	if fresh != nil {
		node.SetFitness(fresh)
	}
	if isUrgent {
		node.HurryFitness(now)
	}
}

// holdersIn lists the sets of relays that hold the same partitions, for the regions that have several such sets.
func holdersIn(cluster *config.Config) (all []fitness.Holders) {
	for _, region := range cluster.Regions {
		var sets []fitness.Holders
		for id, relays := range region.Relays.Holders(cluster.Shape()) {
			names := slices.Sorted(slices.Values(relays.Names()))
			i := slices.IndexFunc(sets, func(set fitness.Holders) bool { return slices.Equal(set.Relays, names) })
			if i < 0 {
				i, sets = len(sets), append(sets, fitness.Holders{Region: region.Name, Relays: names})
			}
			if number := partition.ID(id).Group(cluster.Groups); !slices.Contains(sets[i].Groups, number) {
				sets[i].Groups = append(sets[i].Groups, number)
			}
		}
		if len(sets) > 1 {
			all = append(all, sets...)
		}
	}
	return all
}

// countPublisher counts the caller of a stream among the publishers, from when it is steady until the stream ends.
func (c *checkup) countPublisher(stream context.Context, client uint64) {
	if role := port.Caller(stream).Role; role == trust.Monitor || role == trust.Origin {
		return
	}
	steady := time.AfterFunc(fitness.SteadyPublisher, func() {
		client := cmp.Or(client, rand.Uint64()) // one that gives no number counts for each stream
		c.publishers.add(client, 1)
		context.AfterFunc(stream, func() { c.publishers.add(client, -1) })
	})
	context.AfterFunc(stream, func() { steady.Stop() })
}

// clientSet counts each client once, however many streams it has.
type clientSet struct {
	mu      sync.Mutex
	streams map[uint64]int
}

func (s *clientSet) add(client uint64, streams int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams == nil {
		s.streams = map[uint64]int{}
	}
	s.streams[client] += streams
	if s.streams[client] == 0 {
		delete(s.streams, client)
	}
}

func (s *clientSet) len() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.streams)
}

// speed is [fitness.Pace.Speed], as of the node's latest report.
func (c *checkup) speed() float64 {
	own := (*c.reports.Load())[c.origin.self.Name]
	if own == nil {
		return 0
	}
	return own.Vitals.Pace.Speed
}

// sicknesses lists the origin nodes that say that they are sick, or are on trial after that.
func (c *checkup) sicknesses() (all []*report.Sickness) {
	reports := *c.reports.Load()
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		if said := reports[name]; said.State != fitness.Healthy {
			all = append(all, &report.Sickness{Node: name, Evidence: said.Describe()})
		}
	}
	return all
}
