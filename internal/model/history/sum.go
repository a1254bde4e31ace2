package history

import "math/bits"

// Sum is a checksum of some words in memory, which any one flipped bit changes. Zeros have the zero Sum.
type Sum uint64

// With returns the sum with two more words.
func (s Sum) With(a, b uint64) Sum {
	return Sum(bits.RotateLeft64(uint64(s), 29) + a*0x9e3779b97f4a7c15 + b*0xc2b2ae3d27d4eb4f)
}

// NewestSum is Sum for the newest term alone, which is the only one that a new version depends on.
// Its cost does not grow with the number of terms.
func (h History) NewestSum(beside uint64) Sum {
	count := len(h.Terms)
	h.Terms = h.Terms[max(count-1, 0):]
	return h.Sum(beside).With(uint64(count), 0)
}

// SharesMemory reports whether two values are copies of one history, without reading its terms.
func (h History) SharesMemory(other History) bool {
	return h.Restamped == other.Restamped && sameSlice(h.Terms, other.Terms) && sameSlice(h.Resumes, other.Resumes)
}

func sameSlice[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// Sum covers the terms, the resumes and the last override, and one more word that the caller keeps beside them.
func (h History) Sum(beside uint64) Sum {
	sum := Sum(0).With(uint64(h.Restamped), beside)
	for _, term := range h.Terms {
		sum = sum.With(term.ID, uint64(term.After))
	}
	for _, resume := range h.Resumes {
		sum = sum.With(uint64(resume.Get()), 0)
	}
	return sum
}
