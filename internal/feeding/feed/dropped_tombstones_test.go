package feed

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/knownbug"
)

// A sweep of tombstones takes one range of keys a tick, so a session can open, and finish its comparison, part way through.
func TestASessionThatOpensDuringASweepOfTombstonesLosesNoDelete(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	const rowCount = 6000
	id := row.NewTable("items", row.FP16, 1)
	newCopy := func() *Partition {
		p := NewPartition(rowset.New(), frontier.NewTimeline(0), priority.NewPlanner(time.Minute, 2*time.Minute), &Memory{})
		t.Cleanup(p.Close)
		return p
	}
	commit := func(p *Partition, version row.Version, value []byte) {
		for i := range uint64(rowCount) {
			p.Merge(p.Rows.Table(id), row.Row{Key: id.Key(i), Version: version, Value: value}, Arrival{})
		}
		p.Rows.Advance(version)
	}
	origin, relay := newCopy(), newCopy()
	commit(origin, 1, []byte{1, 0})
	commit(relay, 1, []byte{1, 0})
	toRegion := origin.NewFeed(Options{Policy: priority.Priority, Delta: true})
	commit(origin, 2, nil)

	var sender *Sender
	var receiver *Receiver
	open := func() {
		var request *wire.Subscribe
		receiver, request = relay.Subscribe()
		sender = toRegion.Open(0, request)
	}
	context := Context{PingSent: frontier.Never, Decoder: new(coding.Decoder)}
	deliver := func(message *wire.Message) {
		reply, err := receiver.Handle(context, message)
		if err == nil && reply != nil {
			err = sender.HandleDifferences(0, reply)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var scratch Scratch
	turn := func() {
		for _, message := range sender.Next(0, Pace{Bytes: 1 << 10, BytesPerSecond: math.Inf(1)}, &scratch, nil) {
			deliver(message)
		}
	}
	// sweep is what replica.Copy.sweepTombstones does in one tick.
	sweep := func(half uint64) {
		origin.DropTombstones(origin.Rows.Table(id), row.Range{Bits: 1, Prefix: half}, 2)
		if sender != nil && sender.BelowHorizon() {
			sender.Close()
			open()
		}
	}

	sweep(0)
	open()
	for sender.Comparing() {
		turn()
	}
	sweep(1)
	for !sender.Idle() {
		turn()
	}
	deliver(&wire.Message{Body: &wire.Message_Progress{Progress: sender.Progress(0, false)}})

	if rows, _, _ := relay.Rows.Size(); rows > 0 {
		t.Errorf("the receiver has frontier %d, and still holds %d of the %d rows that were deleted at version 2", relay.Rows.Frontier, rows, rowCount)
	}
}
