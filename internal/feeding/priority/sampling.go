package priority

// Sampling says which writes to a waiting row are worth a Put. The zero value is for a row that has just begun to wait.
//
// Most writes are to a few hot rows that are waiting already. The second write to such a row doubles its drift,
// and the twentieth adds a twentieth. So the first few are all taken, and then one in 2, 4 and at last 8.
// That is only for a row whose distance is measured from its base, which makes up for the writes that were skipped.
type Sampling uint8

const (
	allTaken Sampling = 2
	sparsest          = allTaken + 2
)

// Skipped returns how many writes are now skipped, on average, for each that is taken.
func (s Sampling) Skipped() uint8 {
	if s < allTaken {
		return 0
	}
	return 2<<(s-allTaken) - 1
}

// Takes reports whether a write is taken. number is any that differs from one write to the next.
func (s Sampling) Takes(number uint64) bool {
	const odd = 0x9e3779b97f4a7c15
	number *= odd
	return uint8((number^number>>32)*odd>>56)&s.Skipped() == 0
}

// Next returns the sampling after a write that was taken.
func (s Sampling) Next() Sampling { return min(s+1, sparsest) }
