package feed

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

const (
	stormRows   = 10_000
	stormTarget = 10 * time.Minute
	stormBound  = 15 * time.Minute
	stormStep   = 5 * time.Second
)

// storm is the lab's scenario of that name for one partition: an origin node feeds four regions, in simulated time.
// Each minute 6% of the rows change, all equally often, and a link carries 3% of the model's bytes.
type storm struct {
	*testing.T
	table   row.Table
	origin  *Partition
	regions []*stormRegion
	random  *rand.Rand
	now     time.Duration
	scratch Scratch
}

type stormRegion struct {
	feed     *Feed
	rows     *Partition
	sender   *Sender // nil while the region is cut off
	receiver *Receiver
	decoder  coding.Decoder
	credit   int // the bytes that its link may still carry
}

func newStorm(t *testing.T, memory *Memory) *storm {
	empty := func(memory *Memory) *Partition {
		p := NewPartition(rowset.New(), frontier.NewTimeline(stormTarget/200), priority.NewPlanner(stormTarget, stormBound), memory)
		t.Cleanup(p.Close)
		return p
	}
	s := &storm{T: t, table: row.NewTable("items", row.FP16, 32), origin: empty(memory), random: rand.New(rand.NewPCG(1, 2))}
	for range 4 {
		feed := s.origin.NewFeed(Options{Policy: priority.Priority, Delta: true})
		s.regions = append(s.regions, &stormRegion{feed: feed, rows: empty(new(Memory))})
	}
	for id := range uint64(stormRows) {
		s.change(id, 1)
	}
	s.publish()
	for _, region := range s.regions {
		s.connect(region)
		s.send(region, 1<<30)
		region.credit = 0
	}
	return s
}

func (s *storm) change(id uint64, step float64) {
	table, key, weights := s.origin.Rows.Table(s.table), s.table.Key(id), make([]float32, s.table.Dimension())
	weight.Unpack(weights[:0], row.FP16, s.origin.Rows.Get(table, key).Value)
	for i := range weights {
		weights[i] += float32(step * s.random.NormFloat64())
	}
	changed := row.Row{Key: key, Version: s.origin.Rows.Frontier + 1, Value: weight.Pack(nil, row.FP16, weights)}
	s.origin.Merge(table, changed, Arrival{Now: s.now, Born: s.now})
}

func (s *storm) publish() {
	s.origin.Rows.Advance(s.origin.Rows.Frontier + 1)
	s.origin.Timeline.Add(frontier.Mark{Version: s.origin.Rows.Frontier, AsOf: s.now})
	s.origin.Settle(s.origin.Timeline.VersionAt(s.now - stormTarget))
	s.origin.Step(s.now)
}

func (s *storm) connect(region *stormRegion) {
	receiver, request := region.rows.Subscribe()
	region.receiver, region.sender = receiver, region.feed.Open(s.now, request)
}

func (s *storm) send(region *stormRegion, bytes int) {
	context := Context{Now: s.now, Decoder: &region.decoder}
	pace := Pace{Bytes: min(bytes, 64<<10), BytesPerSecond: float64(bytes) / stormStep.Seconds()}
	for region.credit = min(region.credit, 0) + bytes; region.credit > 0 && !region.sender.Idle(); {
		for _, message := range region.sender.Next(s.now, pace, &s.scratch, nil) {
			region.credit -= proto.Size(message)
			reply, err := region.receiver.Handle(context, message)
			if reply != nil {
				err = region.sender.HandleDifferences(s.now, reply)
			}
			if err != nil {
				s.Fatal(err)
			}
		}
	}
	region.rows.Rows.Advance(region.feed.Frontier())
}

func (s *storm) run(length time.Duration) {
	const stepsInMinute = int(time.Minute / stormStep)
	for range length / stormStep {
		s.now += stormStep
		for range stormRows * 6 / 100 / stepsInMinute {
			s.change(s.random.Uint64N(stormRows), 0.05)
		}
		s.publish()
		for _, region := range s.regions {
			if region.sender != nil {
				s.send(region, stormRows*s.table.Width()*3/100/stepsInMinute)
			}
		}
	}
}

func (s *storm) staleness(region *stormRegion) time.Duration {
	return s.now - region.feed.PendingSince()
}

// The limit is what a large model's default comes to for so many rows. The default's floor would hide the bug.
func TestARegionWithNarrowRowsRecoversFromACutWithinTheDefaultMemory(t *testing.T) {
	t.Parallel()
	memory := new(Memory)
	s := newStorm(t, memory)
	memory.Fixed = memory.forRows()
	s.run(30 * time.Minute)
	cut := s.regions[0]
	cut.sender.Close()
	cut.sender = nil
	s.run(30 * time.Minute)
	s.connect(cut)
	s.run(25 * time.Minute)
	for minute := 25; minute <= 40; minute++ {
		for number, region := range s.regions {
			if stale := s.staleness(region); stale > stormBound*96/100 {
				t.Fatalf("%d minutes after the cut, region %d is %v stale, with %d rows spilled", minute, number, stale, region.feed.Spilled())
			}
		}
		s.run(time.Minute)
	}
}
