package feed

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/machine/headroom"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

var originRows = flag.Int("origin-rows", 500_000, "the rows of BenchmarkOrigin's partition")

// BenchmarkOrigin times what an exact row costs a leader and a follower that feed four regions on full links. It has the
// rates of the lab's reference workload, in simulated time. Each figure is in ns for a published row. Run it with -benchtime 1x.
func BenchmarkOrigin(b *testing.B) {
	for _, tables := range []int{1, 26, 2000} {
		b.Run(fmt.Sprint("tables=", tables), func(b *testing.B) {
			o := newBenchOrigin(b, *originRows, tables)
			go headroom.Gather(b.Context()) // as an origin node does
			o.run(10 * time.Minute)
			o.published, o.sent, o.spent = 0, 0, map[string]time.Duration{}
			o.run(4 * time.Minute)
			for stage, spent := range o.spent {
				b.ReportMetric(float64(spent)/float64(o.published), stage)
			}
			pending, _ := o.leader.feeds[0].Backlog()
			b.ReportMetric(float64(o.sent)/float64(o.published), "sends/row")
			b.ReportMetric(float64(pending)/float64(*originRows), "pending")
			b.ReportMetric(float64(o.leader.account.used)/float64(*originRows), "leader-B/row")
			b.ReportMetric(float64(o.follower.account.used)/float64(*originRows), "follower-B/row")
		})
	}
}

// BenchmarkOriginMemory reports what a leader's and a follower's feeds are charged for each row of the model:
// in the steady state, and at most while one region is cut off for 30 minutes and recovers. Run it with -benchtime 1x.
func BenchmarkOriginMemory(b *testing.B) {
	const rows = 100_000
	o := newBenchOrigin(b, rows, 1)
	o.run(30 * time.Minute)
	leader, follower := o.leader.account.used, o.follower.account.used
	b.ReportMetric(float64(leader)/rows, "steady-leader-B/row")
	b.ReportMetric(float64(follower)/rows, "steady-follower-B/row")
	for minute := range 40 {
		o.firstIsCut = minute < 30
		o.run(time.Minute)
		leader, follower = max(leader, o.leader.account.used), max(follower, o.follower.account.used)
	}
	b.ReportMetric(float64(leader)/rows, "storm-leader-B/row")
	b.ReportMetric(float64(follower)/rows, "storm-follower-B/row")
}

const (
	benchRegions = 4
	benchStep    = 200 * time.Millisecond
	benchTarget  = 10 * time.Minute
)

type benchOrigin struct {
	// bare has no feeds, and so shows what the store alone costs.
	leader, follower, bare *Partition
	senders                []*Sender
	credits                [benchRegions]float64
	firstIsCut             bool
	scratch                Scratch
	tables                 []row.Table
	values                 [][]byte
	// rates has the running sum of the rows' writes a second, and ids the rows in that order.
	rates  []float64
	ids    []int
	random *rand.Rand
	now    time.Duration

	published, sent int
	spent           map[string]time.Duration
}

func newBenchOrigin(b *testing.B, rows, tables int) *benchOrigin {
	o := &benchOrigin{random: rand.New(rand.NewPCG(1, 2)), spent: map[string]time.Duration{}}
	for _, p := range []**Partition{&o.leader, &o.follower, &o.bare} {
		*p = NewPartition(rowset.New(), frontier.NewTimeline(time.Second), priority.NewPlanner(benchTarget, 15*time.Minute), new(Memory))
		b.Cleanup((*p).Close)
	}
	o.leader.planner.SetCut(8 * time.Minute)
	for number := range tables {
		o.tables = append(o.tables, row.NewTable(fmt.Sprint("table", number), row.FP16, 128))
	}
	for range 1024 {
		weights := make([]float32, 128)
		for i := range weights {
			weights[i] = float32(0.14*math.Sin(float64(i+1)) + 0.002*o.random.NormFloat64())
		}
		o.values = append(o.values, weight.Pack(nil, row.FP16, weights))
	}
	sum := 0.0
	for rank := range rows {
		sum += 0.00018 * math.Pow((float64(rank)+0.5)/float64(rows)+5e-5, -1.05)
		o.rates = append(o.rates, sum)
	}
	o.ids = o.random.Perm(rows)
	o.publish(slices.Sorted(slices.Values(o.ids)))
	options := Options{Policy: priority.Priority, Delta: true, Noted: true}
	for range benchRegions {
		o.follower.NewFeed(options)
		sender := o.leader.NewFeed(options).Open(0, &wire.Subscribe{Frontier: uint64(o.leader.Rows.Frontier)})
		sender.opening.todo = nil // there is no receiver to compare with
		sender.becomeStreamingIfCompared()
		o.senders = append(o.senders, sender)
	}
	return o
}

// draw returns the ids of the rows that are written in so many seconds, in order.
func (o *benchOrigin) draw(seconds float64) (ids []int) {
	total := o.rates[len(o.rates)-1]
	for range int(total * seconds) {
		rank, _ := slices.BinarySearch(o.rates, total*o.random.Float64())
		ids = append(ids, o.ids[rank])
	}
	slices.Sort(ids)
	return ids
}

// inBatches times a stage, which is given a few keys of one table at a time.
func (o *benchOrigin) inBatches(stage string, ids []int, handle func(row.Table, []row.Key)) {
	tableOf := func(id int) row.Table { return o.tables[id*len(o.tables)/len(o.ids)] }
	keys, start := make([]row.Key, 0, prefetch.Batch), time.Now()
	for i, id := range ids {
		keys = append(keys, tableOf(id).Key(uint64(id)))
		if len(keys) == cap(keys) || i == len(ids)-1 || tableOf(ids[i+1]) != tableOf(id) {
			handle(tableOf(id), keys)
			keys = keys[:0]
		}
	}
	o.spent[stage] += time.Since(start)
}

func (o *benchOrigin) publish(ids []int) {
	version, slots := o.leader.Rows.Frontier+row.PerSecond/5, make([]store.Slot, prefetch.Batch)
	for stage, p := range map[string]*Partition{"leader-apply": o.leader, "follower-apply": o.follower, "bare-apply": o.bare} {
		o.inBatches(stage, ids, func(id row.Table, keys []row.Key) {
			table := p.Rows.Table(id)
			var commit Commit
			commit.Begin(p, table, version, o.now, o.now)
			slots := slots[:len(keys)]
			table.Locate(slots, keys)
			p.PrefetchFeeds(table, slots)
			for i, key := range keys {
				table.PrefetchAhead(slots, i)
				slot, _ := commit.Find(slots[i], key)
				commit.Write(slot, o.values[(uint64(key)+uint64(o.now/benchStep))%uint64(len(o.values))], 0)
			}
		})
		p.Rows.Advance(version)
		p.Timeline.Add(frontier.Mark{Version: version, AsOf: o.now})
	}
	o.published += len(ids)
}

func (o *benchOrigin) send(region int) {
	pace := Pace{Bytes: 6 << 10, BytesPerSecond: float64(len(o.ids)) * 256 * 0.025 / 60}
	sender, start := o.senders[region], time.Now()
	o.credits[region] = min(o.credits[region], 0) + pace.BytesPerSecond*benchStep.Seconds()
	for o.credits[region] > 0 && !sender.Idle() {
		for _, message := range sender.Next(o.now, pace, &o.scratch, nil) {
			o.credits[region] -= float64(len(message.GetRows().GetBlock()))
		}
	}
	deliveries := sender.feed.TakeDeliveries()
	o.spent["leader-send"] += time.Since(start)
	o.sent += len(deliveries) / deliveryBytes

	start = time.Now()
	o.follower.feeds[region].ApplyDeliveries(o.now, deliveries)
	o.spent["follower-notes"] += time.Since(start)
}

func (o *benchOrigin) run(length time.Duration) {
	const stepsInReport, readsPerWrite = 75, 1
	for step := range int(length / benchStep) {
		o.now += benchStep
		o.publish(slices.Compact(o.draw(benchStep.Seconds())))
		for region, sender := range o.senders {
			if region == 0 && o.firstIsCut {
				continue
			}
			o.send(region)
			if step%stepsInReport != region {
				continue
			}
			o.inBatches("leader-reads", slices.Compact(o.draw(readsPerWrite*stepsInReport*benchStep.Seconds())), func(id row.Table, keys []row.Key) {
				sender.PrefetchReads(id, keys)
				for _, key := range keys {
					sender.HandleRead(o.now, id, key.Range(64), 1)
				}
			})
		}
		if step%60 == 0 {
			start := time.Now()
			o.leader.Settle(o.leader.Timeline.VersionAt(o.now - benchTarget))
			o.follower.Settle(o.leader.Timeline.VersionAt(o.now - benchTarget))
			o.spent["settle"] += time.Since(start)
		}
	}
}
