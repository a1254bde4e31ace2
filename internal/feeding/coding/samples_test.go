package coding

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

var ratings = flag.String("ratings", "", "path of MovieTweetings' ratings.dat, to benchmark on real Adagrad updates too")

var formats = []row.Format{row.FP16, row.BF16, row.FP32, row.Int8}

// update is a trainer's row before and after some writes.
type update struct {
	before, after []float32
	deviation     float64 // of the step, if that is Gaussian
	// gridBefore and gridAfter are the steps that the row was rounded to, or zero.
	gridBefore, gridAfter float64
}

// stepper returns a row's deviation, and a source of its steps in units of that.
type stepper func(*rand.Rand) (float64, func() float64)

func gaussianSteps(relative float64) stepper {
	return func(random *rand.Rand) (float64, func() float64) { return 0.1 * relative, random.NormFloat64 }
}

// mixedSteps has sizes like the reference workload's: mostly 0.005 to 0.1 of a weight.
func mixedSteps(random *rand.Rand) (float64, func() float64) {
	return 0.1 * 0.025 * math.Exp(0.8*random.NormFloat64()), random.NormFloat64
}

func heavySteps(random *rand.Rand) (float64, func() float64) {
	return 0.001, func() float64 { return random.NormFloat64() * math.Exp(random.NormFloat64()) }
}

func sparseSteps(random *rand.Rand) (float64, func() float64) {
	return 0.003, func() float64 {
		if random.IntN(16) > 0 {
			return 0
		}
		return random.NormFloat64()
	}
}

func synthetic(count, dimension int, steps stepper) []update {
	random := rand.New(rand.NewPCG(1, 2))
	updates := make([]update, count)
	for i := range updates {
		deviation, step := steps(random)
		u := update{deviation: deviation}
		for range dimension {
			w := 0.1 * random.NormFloat64()
			u.before, u.after = append(u.before, float32(w)), append(u.after, float32(w+deviation*step()))
		}
		updates[i] = u
	}
	return updates
}

type rating struct{ user, item, stars, time int }

func readRatings(t testing.TB) (events []rating) {
	file, err := os.Open(*ratings)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan(); {
		var e rating
		if _, err := fmt.Sscanf(lines.Text(), "%d::%d::%d::%d", &e.user, &e.item, &e.stars, &e.time); err != nil {
			t.Fatal(err)
		}
		events = append(events, e)
	}
	slices.SortStableFunc(events, func(a, b rating) int { return a.time - b.time })
	return events
}

// adagrad factorises the ratings with row-wise Adagrad, and returns what the last 2,000 changed.
func adagrad(events []rating, rate float64, dimension int) []update {
	type embedding struct {
		weights []float32
		squares float64
		changed bool
	}
	random, rows := rand.New(rand.NewPCG(1, 2)), map[int]*embedding{}
	var updates []update
	for k, event := range events {
		var pair [2]*embedding
		for side, id := range []int{event.user, ^event.item} {
			if rows[id] == nil {
				rows[id] = new(embedding)
				for range dimension {
					rows[id].weights = append(rows[id].weights, float32(0.1*random.NormFloat64()))
				}
			}
			if pair[side] = rows[id]; k >= len(events)-2000 && !rows[id].changed {
				rows[id].changed = true
				updates = append(updates, update{before: slices.Clone(rows[id].weights), after: rows[id].weights})
			}
		}
		others := [2][]float32{slices.Clone(pair[1].weights), slices.Clone(pair[0].weights)}
		miss := 1/(1+math.Exp(-dot(others[0], others[1]))) - float64(min(event.stars/8, 1))
		for side, e := range pair {
			e.squares += miss * miss * dot(others[side], others[side]) / float64(dimension)
			for i, other := range others[side] {
				e.weights[i] -= float32(rate * miss * float64(other) / math.Sqrt(e.squares))
			}
		}
	}
	return updates
}

func dot(a, b []float32) (sum float64) {
	for i := range a {
		sum += float64(a[i]) * float64(b[i])
	}
	return sum
}

// held is a receiver's rows, in order of key.
type held []row.Row

func (h held) Find(rows []row.Row, firsts, lasts []row.Key) bool {
	for i := range rows {
		base, found := h.only(firsts[i], lasts[i])
		if !found {
			return false
		}
		rows[i] = base
	}
	return true
}

func (h held) only(first, last row.Key) (row.Row, bool) {
	i := sort.Search(len(h), func(i int) bool { return h[i].Key >= first })
	if i == len(h) || h[i].Key > last || i+1 < len(h) && h[i+1].Key <= last {
		return row.Row{}, false
	}
	return h[i], true
}

// prefix returns the fewest leading bits that name the i-th row.
func (h held) prefix(i int) int {
	shared := 0
	for _, j := range []int{i - 1, i + 1} {
		if j >= 0 && j < len(h) {
			shared = max(shared, bits.LeadingZeros64(uint64(h[i].Key^h[j].Key)))
		}
	}
	return shared + 1
}

// sample is updates as a feed meets them: scattered over a table of 20,000
// rows, and written up to ten minutes ago, mostly lately, ten batches a second.
type sample struct {
	table   row.Table
	held    held
	changes []Change
}

func newSample(format row.Format, updates []update) sample {
	random := rand.New(rand.NewPCG(3, 4))
	s := sample{table: row.NewTable("items", format, len(updates[0].before)), held: make(held, 20_000)}
	for id := range s.held {
		s.held[id].Key = s.table.Key(uint64(id))
	}
	slices.SortFunc(s.held, func(a, b row.Row) int { return cmp.Compare(a.Key, b.Key) })
	for n, i := range random.Perm(len(s.held))[:len(updates)] {
		s.held[i].Value = weight.Pack(nil, format, updates[n].before)
		age := int(math.Pow(600, random.Float64()))
		s.changes = append(s.changes, Change{
			Row: row.Row{
				Key:     s.held[i].Key,
				Version: row.Version((1_800_000_000-age)*row.PerSecond + random.IntN(10)),
				Value:   weight.Pack(nil, format, updates[n].after),
			},
			Base:   s.held[i].Value,
			Prefix: s.held.prefix(i),
		})
	}
	return s
}

func (s sample) withoutBases() sample {
	s.changes = slices.Clone(s.changes)
	for i := range s.changes {
		s.changes[i].Base = nil
	}
	return s
}

// blockRows is a usual size of block on a slow link.
const blockRows = 50

// blocks encodes the sample, and returns the mean bytes a row too.
func (s sample) blocks(e *Encoder) (blocks [][]byte, perRow float64) {
	for changes := range slices.Chunk(s.changes, blockRows) {
		blocks = append(blocks, e.Append(nil, s.table, changes))
		perRow += float64(len(blocks[len(blocks)-1])) / float64(len(s.changes))
	}
	return blocks, perRow
}

// entropy returns the mean bytes that a coder would need for a value if it knew
// each row's deviation, and that the trainer's weight is anywhere in the base's
// rounding interval. No coder can do better on Gaussian steps.
func entropy(format row.Format, updates []update) (perRow float64) {
	integral := func(x float64) float64 { // of the normal distribution function
		return x*math.Erfc(-x/math.Sqrt2)/2 + math.Exp(-x*x/2)/math.Sqrt(2*math.Pi)
	}
	for _, u := range updates {
		from, fromSpacing := rounded(format, u.before, u.gridBefore)
		to, toSpacing := rounded(format, u.after, u.gridAfter)
		for i := range from {
			x, a, b := -math.Abs(to[i]-from[i])/u.deviation, fromSpacing[i]/u.deviation/2, toSpacing[i]/u.deviation/2
			chance := 2 * b * math.Exp(-x*x/2) / math.Sqrt(2*math.Pi)
			if min(a, b) > 1e-3 || u.gridBefore+u.gridAfter != 0 && min(a, b) > 1e-9 {
				chance = (integral(x+a+b) - integral(x+a-b) - integral(x-a+b) + integral(x-a-b)) / (2 * a)
			}
			perRow -= math.Log2(chance) / 8 / float64(len(updates))
		}
	}
	return perRow
}

// rounded returns the weights as the format holds them, and the spacing of its values there.
func rounded(format row.Format, weights []float32, grid float64) (values, spacings []float64) {
	packed := weight.Pack(nil, format, weights)
	for _, w := range weight.Unpack(nil, format, packed) {
		exponent := max(math.Ilogb(float64(w)), -126)
		spacing := map[row.Format]int{row.FP32: exponent - 23, row.BF16: exponent - 7, row.FP16: max(exponent, -14) - 10}
		values, spacings = append(values, float64(w)), append(spacings, max(math.Ldexp(1, spacing[format]), grid))
		if format == row.Int8 {
			_, grid := weight.SplitInt8(packed)
			spacings[len(spacings)-1] = float64(grid.Scale)
		}
	}
	return values, spacings
}
