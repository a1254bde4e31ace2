package guard

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

const (
	// A table has changed scale if most of its last window samples have a norm of jumpFactor times the old one, or of that part of it.
	jumpFactor = 10
	window     = 31
	// It has also changed scale if most have grown by growthFactor since they were first sampled in a span of growthSpan.
	// Training takes a new row to ten times its first step, but not to a thousand. mostBaselines rows are remembered.
	growthFactor, growthSpan, mostBaselines = 1000, 15 * time.Minute, 4096
	// Growth counts only from a norm of leastBaseline, since a warm-up from zero begins with tiny steps.
	leastBaseline = 0.01
	// A minority of rows, such as one rank's, counts once a window of samples have grown that much
	// and are also outsizeFactor times the largest of the span's first window of rows. A new row that catches up with the others is not.
	outsizeFactor = 100
	// One write in SampleEvery is sampled. So are the first freeSamples of each second, lest a slow table go unwatched.
	SampleEvery = 512
	freeSamples = 256
	// A dense layer is sampled in pieces of layerPieceBytes, each of which counts as a row.
	layerPieceBytes = 128
)

// Jump is a sudden change in the scale of a table's weights.
type Jump struct {
	At time.Duration
	// Factor is the median of the sampled rows' new norms, each over its old one.
	Factor float64
}

// ScaleWatch compares a sample of one table's writes with the values that they replace. Each row is its own
// baseline, so it does not matter that popular rows are larger than others, or that a load is followed by training.
// It is not safe for concurrent use.
type ScaleWatch struct {
	// unsampled counts the writes since the last one in SampleEvery.
	unsampled int
	// free is what is left of freeSamples in the second that began at freeSince.
	free      int
	freeSince time.Duration
	begun     bool
	// ratios is a ring of the last samples, of which there have been count in all.
	ratios [window]float64
	count  int
	growth growth
}

// sampled names a row, or the piece of a dense layer that begins at an offset.
type sampled struct {
	key    row.Key
	offset int
}

// growth compares samples with the norms that their rows had minutes ago, since a trainer may diverge in many small steps.
type growth struct {
	since     time.Duration
	baselines map[sampled]float64
	// ratios and count are as in ScaleWatch.
	ratios [window]float64
	count  int
	// largest is among the first window of baselines. outsized counts the samples that are far above it, and the last grew by outsizedBy.
	largest    float64
	outsized   int
	outsizedBy float64
}

// factor returns how much most rows have grown, or else an outsized minority.
func (g *growth) factor() float64 {
	if g.outsized >= window {
		return g.outsizedBy
	}
	return medianOf(g.ratios)
}

func (g *growth) add(name sampled, oldNorm, norm float64) {
	if baseline, known := g.baselines[name]; known {
		g.ratios[g.count%window] = norm / baseline
		g.count++
		if norm >= growthFactor*baseline && norm >= outsizeFactor*g.largest {
			g.outsized++
			g.outsizedBy = norm / baseline
		}
	} else if len(g.baselines) < mostBaselines {
		g.baselines[name] = max(oldNorm, norm, leastBaseline)
		if len(g.baselines) <= window {
			g.largest = max(g.largest, oldNorm, norm)
		}
	}
}

func medianOf(ratios [window]float64) float64 {
	slices.Sort(ratios[:])
	return ratios[window/2]
}

// Observe samples a batch that is about to be published, and reports whether the table is changing scale.
func (w *ScaleWatch) Observe(now time.Duration, b batch.Batch, published Published) (_ Jump, jumped bool) {
	if len(b.IDs) == 0 || !holdsWeights(b.Table, b.IDs[0]) {
		return Jump{}, false
	}
	if w.growth.baselines == nil || now-w.growth.since >= growthSpan {
		w.growth = growth{since: now, baselines: map[sampled]float64{}}
	}
	before := w.count
	if b.Table.Dense() && b.Table.Format() != row.Int8 {
		w.sampleLayer(b, published)
	} else {
		w.sampleRows(b, w.allowance(now, len(b.IDs)), published)
	}
	if w.count == before || w.count < window {
		return Jump{}, false
	}
	factor := medianOf(w.ratios)
	jumped = factor >= jumpFactor || factor <= 1.0/jumpFactor
	if grown := w.growth.factor(); !jumped && grown >= growthFactor {
		factor, jumped = grown, true
	}
	if jumped {
		w.growth = growth{} // so that it is told once
	}
	return Jump{At: now, Factor: factor}, jumped
}

// Skip counts writes that Observe is not shown. Its next call makes up for their samples.
func (w *ScaleWatch) Skip(writes int) { w.unsampled += writes }

// RestsUntil returns until when only one write in SampleEvery will be sampled.
func (w *ScaleWatch) RestsUntil() time.Duration {
	if !w.begun || w.free > 0 {
		return 0
	}
	return w.freeSince + time.Second
}

// allowance returns how many of some writes to sample.
func (w *ScaleWatch) allowance(now time.Duration, writes int) int {
	if !w.begun || now-w.freeSince >= time.Second {
		w.begun, w.freeSince, w.free = true, now, freeSamples
	}
	free := min(w.free, writes, window)
	w.free -= free
	w.unsampled += writes
	earned := w.unsampled / SampleEvery
	w.unsampled %= SampleEvery
	return min(max(free, earned), window)
}

func (w *ScaleWatch) sampleRows(b batch.Batch, count int, published Published) {
	if count == 0 {
		return
	}
	position := func(sample int) int { return sample * len(b.IDs) / count }
	keys := make([]row.Key, count)
	for sample := range keys {
		keys[sample] = b.Table.Key(b.IDs[position(sample)])
	}
	published(b.Table, keys, func(sample int, old []byte) {
		w.add(sampled{key: keys[sample]}, b.Table.Format(), b.Value(position(sample)), old)
	})
}

func (w *ScaleWatch) sampleLayer(b batch.Batch, published Published) {
	published(b.Table, []row.Key{b.Table.Key(b.IDs[0])}, func(_ int, old []byte) {
		if len(old) != len(b.Values) {
			return
		}
		pieces := (len(old) + layerPieceBytes - 1) / layerPieceBytes
		count := min(pieces, window)
		for sample := range count {
			start := sample * pieces / count * layerPieceBytes
			end := min(start+layerPieceBytes, len(old))
			w.add(sampled{b.Table.Key(b.IDs[0]), start}, b.Table.Format(), b.Values[start:end], old[start:end])
		}
	})
}

// add leaves out a row that is new, or was all zeros: its first steps are no change of scale.
func (w *ScaleWatch) add(name sampled, format row.Format, value, old []byte) {
	oldNorm := distance(format, old, nil)
	if oldNorm > 0 {
		norm := distance(format, value, nil)
		w.growth.add(name, oldNorm, norm)
		w.ratios[w.count%window] = norm / oldNorm
		w.count++
	}
}
