package delta

import (
	"math"

	"github.com/larkfeed/freshet/internal/coding/ans"
)

// choice is one way to push a row.
type choice struct {
	model
	sparse bool
}

// search finds a row's shortest form by pushing candidates and measuring them.
type search struct {
	*Encoder
	height uint // of the stack before the row
	before ans.State

	best, last choice
	shortest   uint
}

func (e *Encoder) newSearch(base, value []byte) search {
	e.lattice.load(&e.all, base, value)
	e.lattice.widen(e.all.values, value)
	return search{Encoder: e, height: e.stack.Height(), before: e.state, shortest: math.MaxUint}
}

// run leaves the row pushed in the best way that it finds, given the sums of
// the steps' sizes and squares. Most rows take a single try.
func (s *search) run(sizes, squares float64) choice {
	count := len(s.all.bases)
	likely := likelyShape(sizes, squares, count)
	if likely == gaussian {
		s.try(choice{model: s.fit(gaussian, sizes, count)})
		return s.best
	}
	if moved := s.findMoved(); moved <= count-count/16 {
		// Steps too small for the format are rounded away, which only looks like heavy tails.
		s.try(choice{model: s.fit(gaussian, sizes, count)})
		if s.try(choice{s.fit(likelyShape(sizes, squares, moved), sizes, moved), true}) && s.best.shape == gaussian {
			return s.best
		}
	}
	s.try(choice{model: s.fit(likely, sizes, count)})
	// A few huge steps inflate the mean, and so the scale.
	for narrower := s.best; narrower.shape >= heavy && narrower.scale >= octave/2; {
		if narrower.scale -= octave / 2; !s.try(narrower) {
			break
		}
	}
	if s.last != s.best {
		s.try(s.best)
	}
	return s.best
}

// likelyShape compares the steps' mean size with their root mean square. For a
// Gaussian the ratio is 0.798, give or take 0.21/√count; heavy tails lower it.
func likelyShape(sizes, squares float64, count int) shape {
	root := math.Sqrt(float64(count))
	switch ratio := sizes / math.Sqrt(squares) / root; {
	case ratio >= 0.798-2.5*0.21/root:
		return gaussian
	case ratio >= 0.73:
		return light
	case ratio >= 0.45:
		return heavy
	default:
		return cauchy
	}
}

// meanSizes is the mean size of a step at a scale of one. Cauchy's has none: this is typical of a row.
var meanSizes = [shapes]float64{gaussian: 0.798, light: 0.961, heavy: 1.273, cauchy: 3}

// fit returns the model of that shape whose steps have the given mean size.
// Unlike the mean square, the mean size is not inflated by rounding.
func (s *search) fit(shape shape, sizes float64, count int) model {
	fitted := log2(sizes/(float64(count)*meanSizes[shape]))*float64(octave) + float64(unitScale) + 0.5
	return model{shape, scale(min(max(fitted, 0), float64(s.lattice.maxScale())))}
}

// findMoved gathers the weights that differ from their bases, and counts them.
func (s *search) findMoved() int {
	s.places = resize(s.places, 2*len(s.all.bases))
	count, mask := 0, s.lattice.mask()
	for i, base := range s.all.bases {
		s.places[count] = uint16(i)
		count += int(min((base^s.all.values[i])&mask, 1))
	}
	s.places = s.places[:count]
	s.some.resize(count)
	s.places.gather(s.some.bases, s.all.bases)
	s.places.gather(s.some.values, s.all.values)
	return count
}

// try replaces the last candidate with c, and reports whether it is the best so far.
func (s *search) try(c choice) bool {
	s.undo()
	w := &s.all
	if c.sparse {
		w = &s.some
	}
	s.parts.resize(len(w.bases))
	s.lattice.split(c.scale, w, &s.parts, s.stack)
	s.state.Encode(s.stack, s.lattice.tables(c.model), s.parts.contexts, s.parts.steps, s.scratch)
	if c.sparse {
		s.places.push(s.stack, len(s.all.bases))
	}
	s.last = c
	size := s.stack.Height() - s.height
	if size >= s.shortest {
		return false
	}
	s.best, s.shortest = c, size
	return true
}

func (s *search) undo() {
	s.stack.Truncate(s.height)
	s.state = s.before
}
