package fanout

import "slices"

// A log keeps its blocks for a minute, and the names of its positions for much longer, at four bytes each.
// So it can tell a copy that has been away for some minutes since when it lacks changes, though not which they are.

// Epoch numbers a stretch of a log's time. It is kept twice, since one that was too high would hide changes.
type Epoch struct{ number, copy uint32 }

// Number returns the epoch's, or false if a bit has flipped.
func (e Epoch) Number() (number uint32, intact bool) { return e.number, e.number == e.copy }

// pastPositions is consecutive positions of one branch, which the copy reached in one epoch.
type pastPositions struct {
	epoch  Epoch
	branch Branch
	first  uint32
	sums   []uint32
}

// Epoch returns the present one.
func (l *Log[B]) Epoch() Epoch { return l.epoch }

// NextEpoch begins one, and forgets the positions from before the last so many, but for the copy's present one.
func (l *Log[B]) NextEpoch(kept uint32) {
	l.epoch = Epoch{l.epoch.number + 1, l.epoch.copy + 1}
	for len(l.past) > 1 && l.epoch.number-l.past[0].epoch.number >= kept {
		l.past = slices.Delete(l.past, 0, 1)
	}
}

func (l *Log[B]) remember(p Position) {
	if len(l.past) > 0 {
		last := &l.past[len(l.past)-1]
		if last.epoch == l.epoch && last.branch == p.Branch && last.first+uint32(len(last.sums)) == p.Index {
			last.sums = append(last.sums, p.Sum)
			return
		}
	}
	l.past = append(l.past, pastPositions{epoch: l.epoch, branch: p.Branch, first: p.Index, sums: []uint32{p.Sum}})
}

// EpochOf returns an epoch such that a receiver has every change that this copy made before it, or false if it holds no position that is remembered.
func (l *Log[B]) EpochOf(theirs Held) (Epoch, bool) {
	held := slices.Collect(theirs.All())
	for _, past := range slices.Backward(l.past) {
		for _, p := range held {
			if at := p.Index - past.first; p.Branch == past.branch && at < uint32(len(past.sums)) && past.sums[at] == p.Sum {
				return past.epoch, true
			}
		}
	}
	return Epoch{}, false
}

// PastBytes returns the memory that the remembered positions take.
func (l *Log[B]) PastBytes() (bytes int64) {
	const sumBytes, overhead = 4, 48
	for i := range l.past {
		bytes += int64(overhead + sumBytes*cap(l.past[i].sums))
	}
	return bytes
}
