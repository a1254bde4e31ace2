package replica_test

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func manyWrites(count uint64) (writes []exporter.Write) {
	for id := range count {
		writes = append(writes, exporter.Write{Table: items, Key: items.Key(id), Value: []byte{1, 0, 0, 0}})
	}
	return writes
}

// No ping leaves while a frame is being made. So a frame may not take step after step of a walk that sends nothing.
func TestAFrameEndsAfterOneStepOfAWalk(t *testing.T) {
	const rows, mostInAFrame = 100_000, 20_000
	p := newPair(t, func(origin *replica.Options) { origin.FeedMemory = 1 << 30 })
	origin := p.origin.Copy(partition.BaseModel.Copy(0))
	origin.Commit(p.now, 5, manyWrites(rows))
	fill(p.relay.Copy(partition.BaseModel.Copy(0)), 5, manyWrites(rows)) // as if another leader had sent them
	backlog := func() int {
		waiting, _ := origin.Region("east").Feed.Backlog()
		return waiting
	}
	for rounds := 0; backlog() == rows; rounds++ {
		p.now += p.relay.TickEvery()
		p.origin.Tick(p.now)
		p.relay.Tick(p.now)
		for _, ends := range [][2]*replica.Peer{{p.toRelay, p.toOrigin}, {p.toOrigin, p.toRelay}} {
			if err := ends[1].Receive(p.now, ends[0].Next(p.now, nil, math.Inf(1))); err != nil || rounds > 1000 {
				t.Fatalf("the relay has not subscribed: %v", err)
			}
		}
	}
	// From here on there are no ticks. The connection alone sees the walk through.
	for last := rows; last > 0; last = backlog() {
		if last < rows {
			p.toRelay.Next(p.now, nil, math.Inf(1))
		}
		if forgotten := last - backlog(); forgotten == 0 || forgotten > mostInAFrame {
			t.Fatalf("of %d rows, %d were forgotten at once", last, forgotten)
		}
	}
}

func TestALargeCopySearchesForAFalseVersionInStepsAndRefusesMeanwhile(t *testing.T) {
	p := fedPair(t)
	relay := p.relay.Copy(partition.BaseModel.Copy(0))
	writes := manyWrites(200_000)
	p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, 10, writes)
	p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, 11, []exporter.Write{{Table: items, Key: ^row.Key(0), Value: []byte{11, 0, 0, 0}}})
	p.runConfirmed(t, 60)
	table := relay.Partition.Rows.Table(items)
	slot, present := table.Find(^row.Key(0)) // the last that a search comes to
	if !present {
		t.Fatal("the relay has not caught up")
	}
	table.Set(slot, 11|highBit, table.Row(slot).Value)
	relay.Partition.Rows.RaiseCeiling(11 | highBit)

	searching, origin := 0, p.origin.Copy(partition.BaseModel.Copy(0))
	p.run(t, 120, func(frame []byte) []byte {
		origin.Confirm(11, p.now)
		if relay.Partition.Rows.Searching() {
			searching++
			if relay.Ready(p.now) == nil {
				t.Fatal("the relay is ready while it searches")
			}
		}
		return frame
	})
	if searching < 4 {
		t.Errorf("the search lasted for %d frames", searching)
	}
	relay.Read(items, ^row.Key(0), func(r row.Row) {
		if status := relay.Status(p.now); r.Version != 11 || r.Deleted() || status.NotReady != nil || status.Repaired != 1 {
			t.Errorf("the relay has %v, has mended %d rows, and says: %v", r, status.Repaired, status.NotReady)
		}
	})
}

// Nor may it hold digests of a whole partition, though they take few bytes.
func TestAFrameEndsAfterAFewLargeMessagesOfDigests(t *testing.T) {
	p := newPair(t)
	p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, 5, manyWrites(100_000))
	most := 0
	p.run(t, 10, func(encoded []byte) []byte {
		var frame wire.Frame
		if err := proto.Unmarshal(encoded, &frame); err != nil {
			t.Fatal(err)
		}
		ranges := 0
		for _, message := range frame.Messages {
			if digests := message.GetDigests(); digests.GetBits() == uint32(row.RangeBits(100_000, 512)) {
				ranges += len(digests.Sums)
			}
		}
		most = max(most, ranges)
		return encoded
	})
	if most == 0 || most > 150 {
		t.Errorf("one frame had the digests of %d ranges, of about 400 rows each", most)
	}
}
