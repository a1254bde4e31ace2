package vouch

import (
	"errors"
	"iter"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// maxRanges is the most that one Check asks about.
	maxRanges = 1024
	// maxAnsweredRows bounds a sender's work for one Check. Ranges beyond it do not match.
	maxAnsweredRows = 32 << 10
)

var errMalformed = errors.New("malformed check")

// States lists two published states of each of a sender's rows in a range: the present one, and the
// one that it believes the receiver to hold. They are the same unless the row is waiting to be sent.
type States func(keys row.Range) iter.Seq2[row.Row, row.Row]

// Answer is the sender's half. A range matches if its sum is that of either kind of state.
func Answer(check *wire.Check, hasher *Hasher, states States) (*wire.Checked, error) {
	if len(check.PrefixGaps) != len(check.Sums) || len(check.Sums) > maxRanges {
		return nil, errMalformed
	}
	part := func(r row.Row) uint64 {
		if r.Deleted() || r.Version <= row.Version(check.Above) {
			return 0
		}
		return hasher.Row(r)
	}
	answer := &wire.Checked{Matches: make([]byte, (len(check.Sums)+7)/8)}
	keys, rows := row.Range{Bits: int(check.Bits)}, 0
	for i, gap := range check.PrefixGaps {
		keys.Prefix += gap
		if !keys.Valid() {
			return nil, errMalformed
		}
		var presentSum, believedSum uint64
		for present, believed := range states(keys) {
			rows++
			if rows > maxAnsweredRows {
				return answer, nil
			}
			hash := part(present)
			presentSum += hash
			if believed.Version != present.Version {
				hash = part(believed)
			}
			believedSum += hash
		}
		if check.Sums[i] == presentSum || check.Sums[i] == believedSum {
			answer.Matches[i/8] |= 1 << (i % 8)
		}
	}
	return answer, nil
}
