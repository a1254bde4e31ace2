package regional

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/machine/headroom"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/pinned"
)

const (
	// Growth is measured over the last growthSpan, from a sample every sampleEvery.
	growthSpan, sampleEvery = 10 * time.Minute, 2 * time.Second
	// A node warns once its room would last less than warnAhead, or is less than warnShare of its rows.
	warnAhead, warnShare = 6 * time.Hour, headroom.WarnShare
	// longestForecast is in seconds. It also stands for a node that has little room, and whose rows do not grow.
	longestForecast = 365 * 24 * 3600
	// Layers take turns on a node that has little room. One that has waited for starvedAfter is taken not to fit.
	starvedAfter = 10 * time.Second
	// Once one has waited for takeBackAfter, writes that have lasted as long again give up the replaced versions that they hold.
	takeBackAfter = time.Second
	// retryBatchEvery is about how long another partition's batch keeps its room.
	retryBatchEvery = pollEvery / 5
)

var errFull = errors.New("has no memory for more rows: a partition that grows takes no more changes, and is served until the bound. " +
	"Raise the memory limit, or add shards, or delete rows")

// outlook is a node's memory at one moment.
type outlook struct {
	// room is how many more bytes its rows may take.
	room float64
	// secondsLeft is how long that will last. It is infinite unless it is time to warn, and zero once memory is short.
	secondsLeft float64
	// starved is the size of a dense layer that does not fit, or zero.
	starved int64
}

// growth measures how fast a node's rows grow.
type growth struct{ samples []sample }

type sample struct {
	at    time.Duration
	bytes float64
}

// forecast takes the size of the rows now.
func (g *growth) forecast(now time.Duration, rows, room float64) outlook {
	if len(g.samples) == 0 || now-g.samples[len(g.samples)-1].at >= sampleEvery {
		g.samples = append(g.samples, sample{now, rows})
	}
	for len(g.samples) > 1 && now-g.samples[1].at >= growthSpan {
		g.samples = g.samples[1:]
	}
	first, result := g.samples[0], outlook{room: room, secondsLeft: math.Inf(1)}
	if room < warnShare*rows {
		result.secondsLeft = longestForecast
	}
	// While the rows could double, growth is more likely a load than a leak.
	if rows <= first.bytes || now-first.at < sampleEvery || room > rows {
		return result
	}
	if left := room / (rows - first.bytes) * (now - first.at).Seconds(); left < warnAhead.Seconds() || room < warnShare*rows {
		result.secondsLeft = min(left, longestForecast)
	}
	return result
}

// memoryWatch tells an operator of a node's room for rows. The copies heed that by themselves; see replica/room.go.
type memoryWatch struct {
	room *headroom.Room
	last atomic.Pointer[outlook]
}

func newMemoryWatch() *memoryWatch {
	w := &memoryWatch{room: headroom.NewRoom()}
	w.last.Store(&outlook{room: math.Inf(1), secondsLeft: math.Inf(1)})
	return w
}

func (w *memoryWatch) trouble() error {
	switch last := w.last.Load(); {
	case last.starved > 0:
		return fmt.Errorf("has no memory for a dense layer of %s beside the version that it serves: that partition takes no more changes, "+
			"and is served until the bound. Raise the memory limit, or add shards", humanize.Bytes(uint64(last.starved)))
	case last.secondsLeft == 0:
		return errFull
	case last.secondsLeft == longestForecast:
		return fmt.Errorf("has memory for only %s more of rows: raise the memory limit, or add shards", humanize.Bytes(uint64(last.room)))
	case !math.IsInf(last.secondsLeft, 1):
		left := time.Duration(math.Ceil(last.secondsLeft)) * time.Second
		return fmt.Errorf("has memory for only %s more of rows, which at their pace will last %v: raise the memory limit, or add shards",
			humanize.Bytes(uint64(last.room)), left)
	}
	return nil
}

func (w *memoryWatch) gauges() []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "freshet_memory_room_bytes", Help: "How much more memory the rows may take; +Inf if that is not known.",
		}, func() float64 { return w.last.Load().room }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "freshet_memory_left_seconds", Help: "How long that will last as the rows grow; +Inf until it is time to act, and 0 once there is none.",
		}, func() float64 { return w.last.Load().secondsLeft }),
	}
}

// watchMemory keeps the outlook up to date until ctx ends.
func (n *Node) watchMemory(ctx context.Context) {
	var trend growth
	var tookBack time.Duration
	for now := range clock.Ticks(ctx, pollEvery) {
		if n.Ready() != nil {
			trend = growth{} // a fill is no sign of growth
		}
		var rows int64
		underWay := headroom.Transfers{}
		for each := range n.Replica.Copies {
			_, held := each.Unsaved()
			rows += held
			underWay[each.Options.Target] += each.LayerBytesUnderWay()
		}
		n.memory.room.SetUnderWay(underWay)
		if now-tookBack >= takeBackAfter && n.memory.room.Starved(takeBackAfter) > 0 {
			tookBack = now
			pinned.TakeBack()
		}
		next := trend.forecast(now, float64(rows), n.memory.room.Measure())
		if next.starved = n.memory.room.Starved(starvedAfter); next.starved > 0 || n.memory.room.Short() {
			next.room, next.secondsLeft = 0, 0
		}
		switch last := n.memory.last.Swap(&next); {
		case next.secondsLeft == 0 && last.secondsLeft != 0:
			n.log.Error("memory is short", "reason", n.memory.trouble(), "rows", humanize.Bytes(uint64(rows)))
		case next.secondsLeft != 0 && last.secondsLeft == 0:
			n.log.Info("there is memory for more rows again")
		}
	}
}

var errNoRoomToLoad = errors.New("has no memory to load the rest of its checkpoints: raise the memory limit, or give it a smaller shard")

// roomyCopy is a copy whose loading waits while memory is exhausted, until ctx ends.
type roomyCopy struct {
	pacedCopy
	ctx  context.Context
	room *headroom.Room
}

func (c roomyCopy) Load(now time.Duration, from io.Reader) error {
	err := c.pacedCopy.Load(now, roomyReader{from, c.ctx, c.room})
	if err != nil && c.ctx.Err() != nil {
		return checkpoint.ErrLoadAbandoned // any other error would have the file taken for damaged
	}
	return err
}

// Allocate waits likewise, and then for the room of one batch of a log.
func (c roomyCopy) Allocate(bytes int) ([]byte, error) {
	for awaitRoom(c.ctx, c.room) == nil {
		if batch := c.room.Allocate(c.Copy, c.Options.Target, bytes); batch != nil {
			return batch, nil
		}
		if !clock.Sleep(c.ctx, retryBatchEvery) {
			break
		}
	}
	return nil, checkpoint.ErrLoadAbandoned
}

// Replay counts what a batch takes: it is copied as it is parsed, and its rows may be new.
func (c roomyCopy) Replay(batch []byte) error {
	c.room.Take(int64(len(batch)))
	_, before := c.Unsaved()
	err := c.pacedCopy.Replay(batch)
	_, after := c.Unsaved()
	c.room.Take(max(0, after-before))
	return err
}

// awaitRoom first gives back the load's garbage, which nothing would collect while the load waits.
func awaitRoom(ctx context.Context, room *headroom.Room) error {
	if room.Exhausted() {
		debug.FreeOSMemory()
	}
	for room.Exhausted() {
		if !clock.Sleep(ctx, pollEvery) {
			return ctx.Err()
		}
	}
	return nil
}

type roomyReader struct {
	io.Reader
	ctx  context.Context
	room *headroom.Room
}

func (r roomyReader) Read(into []byte) (int, error) {
	if err := awaitRoom(r.ctx, r.room); err != nil {
		return 0, err
	}
	count, err := r.Reader.Read(into)
	r.room.Take(int64(count))
	return count, err
}
