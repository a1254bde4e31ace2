package feed

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/knownbug"
)

// Open runs under the copy's lock, in the goroutine that reads the connection. Meanwhile the node's tick
// waits for that lock, so no ping leaves. After four seconds the receiver hangs up, and subscribes again.
// So if every Open takes that long, no row ever crosses.
//
// The test counts its own thread's CPU, so a busy machine makes little difference. It uses a twelfth of a partition of docs/sizing.md.
func TestOpeningASessionAgainDoesNotOutlastTheConnection(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	const (
		rowCount, rowsInPartition = 1_000_000, 3e12 / 256 / 960
		linkSilence               = 4 * time.Second
		target, bound             = 10 * time.Minute, 15 * time.Minute
	)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadTime := func() time.Duration {
		var used unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used); err != nil {
			t.Fatal(err)
		}
		return time.Duration(used.Nano())
	}

	p := NewPartition(rowset.New(), frontier.NewTimeline(target/200), priority.NewPlanner(target, bound), &Memory{})
	defer p.Close()
	id, weights, random := row.NewTable("items", row.FP16, 128), make([]float32, 128), rand.New(rand.NewPCG(1, 2))
	for i := range weights {
		weights[i] = float32(random.NormFloat64())
	}
	value := weight.Pack(nil, row.FP16, weights)
	for i := range uint64(rowCount) {
		p.Merge(p.Rows.Table(id), row.Row{Key: id.Key(i), Version: 5, Value: value}, Arrival{})
	}
	p.Rows.Advance(5)
	now := time.Hour
	p.Timeline.Add(frontier.Mark{Version: 5, AsOf: now})

	// A new region begins its first load. It lists no row in any range.
	toRegion := p.NewFeed(Options{Policy: priority.Priority, Delta: true})
	sender := toRegion.Open(now, &wire.Subscribe{})
	var scratch Scratch
	for sender.Comparing() {
		for _, message := range sender.Next(now, Pace{Bytes: 64 << 10, BytesPerSecond: 1e6}, &scratch, nil) {
			if asked := message.GetDigests(); asked != nil {
				if err := sender.HandleDifferences(now, &wire.Differences{Table: asked.Table, Bits: asked.Bits, Listed: asked.Prefixes}); err != nil {
					t.Fatal(err)
				}
			}
		}
	}

	// The connection breaks. The quickest of three attempts counts.
	quickest := time.Hour
	for range 3 {
		sender.Close()
		now += time.Second
		began := threadTime()
		sender = toRegion.Open(now, &wire.Subscribe{})
		quickest = min(quickest, threadTime()-began)
	}
	if whole := time.Duration(float64(quickest) * rowsInPartition / rowCount); whole > linkSilence {
		t.Errorf("every Open takes at least %v of CPU for %d waiting rows. For a partition's %.0f that is %v, and a connection is given up after %v",
			quickest.Round(time.Millisecond), rowCount, rowsInPartition, whole.Round(100*time.Millisecond), linkSilence)
	}
}
