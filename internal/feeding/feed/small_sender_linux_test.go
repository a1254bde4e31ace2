package feed

import (
	"math"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/knownbug"
)

// A receiver answers each Digests under its copy's lock. The sender cuts those to about servingDigestRows
// of its own rows. Here the sender is a sibling that has started on an empty folder. In the control it has the rows.
//
// The test counts its own thread's CPU, so a busy machine makes little difference.
func TestAnEmptySiblingDoesNotHoldUpARelayThatServes(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	const (
		rowCount = 1_000_000
		// A relay of docs/sizing.md has 40 partitions.
		rowsInPartition, partitionsInRelay = 3e12 / 256 / 960, 40
		tolerated                          = 20 * time.Millisecond
	)
	id := row.NewTable("items", row.FP16, 128)
	newCopy := func(t *testing.T, rows uint64) *Partition {
		p := NewPartition(rowset.New(), frontier.NewTimeline(0), priority.NewPlanner(time.Minute, 2*time.Minute), &Memory{})
		t.Cleanup(p.Close)
		table, value := p.Rows.Table(id), make([]byte, id.Width())
		for i := range rows {
			p.Merge(table, row.Row{Key: id.Key(i), Version: 5, Value: value}, Arrival{})
		}
		if rows > 0 {
			p.Rows.Advance(5)
		}
		return p
	}
	serving := newCopy(t, rowCount)
	for name, siblingRows := range map[string]uint64{"empty": 0, "control": rowCount} {
		t.Run(name, func(t *testing.T) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threadTime := func() time.Duration {
				var used unix.Timespec
				if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used); err != nil {
					t.Fatal(err)
				}
				return time.Duration(used.Nano())
			}
			receiver, request := serving.Subscribe()
			sender := newCopy(t, siblingRows).NewFeed(Options{Policy: priority.OldestFirst, Eager: true}).Open(0, request)
			context := Context{PingSent: frontier.Never, Decoder: new(coding.Decoder)}
			var scratch Scratch
			var longest time.Duration
			for sender.Comparing() {
				for _, message := range sender.Next(0, Pace{Bytes: 16 << 10, BytesPerSecond: math.Inf(1), Serving: true}, &scratch, nil) {
					began := threadTime()
					reply, err := receiver.Handle(context, message)
					longest = max(longest, threadTime()-began)
					if err == nil && reply != nil {
						err = sender.HandleDifferences(0, reply)
					}
					if err != nil {
						t.Fatal(err)
					}
				}
			}
			t.Logf("the longest message took %v", longest)
			if longest > tolerated {
				whole := time.Duration(float64(longest) * rowsInPartition / rowCount)
				t.Errorf("one message held the lock for %v of CPU, with %d rows. For a partition's %.0f that is %v, and for a relay's %d partitions %v",
					longest.Round(time.Millisecond), rowCount, rowsInPartition, whole.Round(10*time.Millisecond), partitionsInRelay, (whole * partitionsInRelay).Round(time.Second))
			}
		})
	}
}
