package priority

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// workload describes a stream of writes and reads. Its zero fields mean "as in
// the lab's reference workload". Times are in seconds, with a target of 600.
type workload struct {
	name         string
	skew, knee   float64       // the row of rank x in [0,1) is written at a rate ~ (x+knee)^-skew
	churn, in    float64       // this share of rows changes in so many seconds
	budget       float64       // a multiple of 2.5% of the model a minute
	reads        float64       // sampled reads of a row in a second, on average
	raw          bool          // no delta coding
	unrelated    bool          // reads rank rows in an order of their own
	trendEvery   int           // so often, the hottest rows change places with others
	creeping     bool          // hot rows take large steps and cold rows tiny ones
	burst        float64       // this share of rows is rewritten at once in minute 40
	unevenShare  bool          // the queue's share of the link swings by half
	frameSeconds float64       // the queue is served in bursts this far apart
	cut          time.Duration // what the receiver should outlast
	takeoverAt   int           // until then the queue is a follower's
}

func reference(name string, change func(*workload)) workload {
	w := workload{name: name, skew: 1.05, knee: 5e-5, churn: 0.06, in: 60, budget: 1, reads: 0.0075}
	if change != nil {
		change(&w)
	}
	return w
}

// population is the rows of a workload, with the rates that a queue is never told.
type population struct {
	workload
	random            *rand.Rand
	write, read, step []float64 // step is a write's squared distance over the row's squared norm
	writeSum, readSum []float64 // running sums, to draw rows from
}

func newPopulation(w workload, rows int, seed uint64) *population {
	p := &population{workload: w, random: rand.New(rand.NewPCG(seed, 1))}
	p.write, p.read, p.step = make([]float64, rows), make([]float64, rows), make([]float64, rows)
	for i := range p.write {
		p.write[i] = math.Pow((float64(i)+0.5)/float64(rows)+w.knee, -w.skew)
	}
	scale, order, reads := p.scaleForChurn(), p.random.Perm(rows), 0.0
	for i := range p.write {
		p.write[i] *= scale
		p.step[i] = 0.09 * math.Exp(p.random.NormFloat64()) / (1 + 86400*p.write[i])
		if w.creeping {
			p.step[i] = math.Exp(p.random.NormFloat64()) * min(1e-3, 1e-6+0.1*p.write[i]*p.write[i])
		}
	}
	for i := range p.read {
		like := i
		if w.unrelated {
			like = order[i]
		}
		p.read[i] = p.write[like] * math.Exp(0.7*p.random.NormFloat64())
		reads += p.read[i]
	}
	for i := range p.read {
		p.read[i] *= w.reads * float64(rows) / reads
	}
	p.sum()
	return p
}

func (p *population) scaleForChurn() float64 {
	low, high := 1e-12, 1e3
	for range 24 {
		middle, changed := math.Sqrt(low*high), 0.0
		for _, rate := range p.write {
			changed -= math.Expm1(-middle * rate * p.in)
		}
		if changed < p.churn*float64(len(p.write)) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

func (p *population) sum() {
	p.writeSum, p.readSum = slices.Clone(p.write), slices.Clone(p.read)
	for i := 1; i < len(p.write); i++ {
		p.writeSum[i] += p.writeSum[i-1]
		p.readSum[i] += p.readSum[i-1]
	}
}

// trend gives a quarter of the rows' rates to other rows.
func (p *population) trend() {
	for range len(p.write) / 8 {
		a, b := p.random.IntN(len(p.write)), p.random.IntN(len(p.write))
		p.write[a], p.write[b] = p.write[b], p.write[a]
		p.step[a], p.step[b] = p.step[b], p.step[a]
		if p.unrelated {
			a, b = p.random.IntN(len(p.write)), p.random.IntN(len(p.write))
		}
		p.read[a], p.read[b] = p.read[b], p.read[a]
	}
	p.sum()
}

// draw calls each for the rows that had events in so many seconds, with their counts.
func (p *population) draw(sums []float64, seconds float64, each func(row, count int)) {
	row, count := 0, 0
	for at := p.random.ExpFloat64() / seconds; at < sums[len(sums)-1]; at += p.random.ExpFloat64() / seconds {
		if at > sums[row] {
			if count > 0 {
				each(row, count)
			}
			skip, _ := slices.BinarySearch(sums[row:], at)
			row, count = row+skip, 0
		}
		count++
	}
	if count > 0 {
		each(row, count)
	}
}

// bytes is what a row of 128 fp16 weights costs after so much drift.
func (p *population) bytes(drift float64, hasBase bool) int {
	if p.raw || !hasBase {
		return 256 + 10
	}
	return int(5 + 16*min(14, max(1, 13.5+math.Log2(drift)/2)))
}
