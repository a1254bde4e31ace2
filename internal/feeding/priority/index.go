package priority

import "math"

// index is what sending a row now is worth, for each byte, as it ages.
//
// A row read r times and written w times in a target, that has waited a, has
// the Whittle index r·a·(a/2 + 1/w) for staleness: were it sent now, it would
// stay right for 1/w. Its drift counts as a head start h, in the same unit:
//
//	index(a) = r · (a·(a/2 + 1/w) + h·(1/w + b)) · weight / bytes
//
// where b is its driftDelay.
type index struct {
	scale float32 // r · weight / bytes
	gap   float32 // 1/w
	drift float32 // h·(1/w + b)
}

func newIndex(r rates, weightPerByte, age, headStart float32) index {
	gap := 1 / r.writes
	return index{scale: r.reads * weightPerByte, gap: gap, drift: headStart * (gap + driftDelay(age, gap))}
}

// driftDelay is how long after a row's birth its drift arose, on average. It is
// not recorded but expected: none for a row written once, half its age for one written often.
func driftDelay(age, gap float32) float32 { return age / 2 * age / (age + gap) }

// at returns the index at an age, leaving drift out.
func (x index) at(age float32) float32 { return x.scale * age * (age/2 + x.gap) }

// reaches returns the age at which the index reaches a price, if nothing is
// written before then. It is negative if drift alone is worth more.
func (x index) reaches(price float32) float32 {
	room := float64(price)/float64(x.scale) - float64(x.drift)
	gap := float64(x.gap)
	// The root of a²/2 + gap·a = room, in the form that keeps its precision for cold rows.
	return within(float32(2*room/(gap+math.Sqrt(max(0, gap*gap+2*room)))), -1, 1000)
}
