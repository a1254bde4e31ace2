package delta

import (
	"math/bits"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding/ans"
	"github.com/larkfeed/freshet/internal/model/row"
)

// candidates are the models that a row with heavy tails is priced under. Their
// scales count from that of its Gaussian fit, which a few huge steps inflate.
var candidates = [priceWords * pricesInWord]model{
	{gaussian, 0}, {light, 0}, {light, -1}, {light, -2},
	{heavy, -2}, {heavy, -3}, {heavy, -4}, {heavy, -6},
	{cauchy, -6}, {cauchy, -8}, {cauchy, -10}, {cauchy, -13},
}

// price is what one step costs under each candidate, in lanes of 16 bits. So
// three additions for each weight price a row under twelve models.
type price [priceWords + 1]uint64 // padded to one vector

const (
	priceWords, pricesInWord = 3, 4
	// A lane counts in parts of a bit, and can sum pricedRun of the highest price.
	partsInBit, mostBits, pricedRun = 32, 31, 64
	// farStep stands for all steps beyond ans.Reach.
	farStep = 3 * ans.Reach / 2
	// escapeWaste is about how many bits too long the code of such a step is.
	escapeWaste = 1
)

func (p *price) of(candidate int) int {
	return int(uint16(p[uint(candidate)/pricesInWord] >> (16 * (uint(candidate) % pricesInWord))))
}

type priceList struct {
	// steps is by context, and then by step from -ans.Reach. The last is farStep.
	steps [ans.Contexts][stepsPriced]price
	// still has the prices of a step of zero again, by candidate.
	still [len(candidates)]stillPrices
}

// stillPrices is by context. Those from lastStillContext on are all nearly nothing, so
// that one stands for them all, and the rest fit in a vector of AVX2.
type stillPrices [ans.Contexts]uint32

const lastStillContext = 7

const stepsPriced = 2*ans.Reach + 2

func (l *priceList) at(context uint32, step int32) *price {
	steps := &l.steps[context%ans.Contexts]
	return &steps[min(uint32(step+ans.Reach), uint32(len(steps)-1))]
}

var priceLists [row.Int8 + 1][levels]lazy[priceList]

// newPriceList prices steps in the cells of a level. A narrower model has finer cells and fewer
// plain bits, and spends nearly the same on both together, unless that puts a step beyond ans.Reach.
func newPriceList(lattice lattice, level scale) *priceList {
	list := new(priceList)
	for c, candidate := range candidates {
		narrower := max(level+candidate.scale, 0)
		finer := 0 // in octaves
		if level >= levels-octave {
			finer = int((levels - 1 - narrower) / octave)
		}
		tables := lattice.tables(model{candidate.shape, narrower})
		for context := range ans.Contexts {
			table := tables.Of(context)
			for step := int32(-ans.Reach); step <= ans.Reach+1; step++ {
				cost := table.Bits(step)
				if step > ans.Reach {
					cost = table.Bits(farStep)
				} else if max(step, -step)<<max(finer-context, 0) > ans.Reach {
					cost += escapeWaste
				}
				parts := uint64(min(cost, mostBits)*partsInBit + 0.5)
				list.at(uint32(context), step)[c/pricesInWord] |= parts << (16 * (c % pricesInWord))
			}
			list.still[c][context] = uint32(list.at(uint32(context), 0).of(c))
		}
	}
	return list
}

// total returns the price of all steps under each candidate.
func (l *priceList) total(p *parts) (totals [len(candidates)]int) {
	for start := 0; start < len(p.steps); start += pricedRun {
		end := min(start+pricedRun, len(p.steps))
		done, sum := l.sumFast(p.contexts[start:end], p.steps[start:end])
		for i := start + done; i < end; i++ {
			each := l.at(p.contexts[i], p.steps[i])
			sum[0], sum[1], sum[2] = sum[0]+each[0], sum[1]+each[1], sum[2]+each[2]
		}
		for word, four := range sum[:priceWords] {
			total := totals[word*pricesInWord:][:pricesInWord]
			total[0] += int(uint16(four))
			total[1] += int(uint16(four >> 16))
			total[2] += int(uint16(four >> 32))
			total[3] += int(four >> 48)
		}
	}
	return totals
}

// quote is the cheapest model for some weights, and the bits of their steps under it.
type quote struct {
	model
	bits      float64
	list      *priceList
	candidate int
}

// namingBits is about what it costs the columns when a row is not plainly Gaussian.
const namingBits = 4

// cheapest prices the candidates around a scale. It leaves the encoder's parts as they were priced.
func (e *Encoder) cheapest(w *words, around scale) quote {
	e.split(w, around)
	_, level := around.cells()
	list := priceLists[e.table.Format()][level].get(func() *priceList { return newPriceList(lattices[e.table.Format()], level) })
	totals := list.total(&e.parts)
	totals[0] -= namingBits * partsInBit
	best := slices.Index(totals[:], slices.Min(totals[:]))
	found := model{candidates[best].shape, max(around+candidates[best].scale, 0)}
	return quote{found, float64(totals[best]) / partsInBit, list, best}
}

// bitsOfStill returns what the quote spends on weights that did not move.
func (q quote) bitsOfStill(w *words, p *parts, mask uint32) float64 {
	prices := &q.list.still[q.candidate]
	done, sum := priceStillFast(w, p, mask, prices)
	for i := done; i < len(w.bases); i++ {
		if w.bases[i]&mask == w.values[i] {
			sum += int(prices[min(p.contexts[i], lastStillContext)]) + partsInBit*bits.Len32(p.masks[i])
		}
	}
	return float64(sum) / partsInBit
}
