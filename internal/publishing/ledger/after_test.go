package ledger

import (
	"errors"
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/entry"
)

func TestAfterNeedsThatVerySequence(t *testing.T) {
	f := newFixture(t)
	check := func(sequence, after uint64, flags entry.Flags, want error) {
		t.Helper()
		data := f.entry(entry.Stamp{Writer: "trainer", Epoch: 1, Sequence: sequence, After: after}, 1)
		if _, err := f.Apply(0, entry.WithFlags(data, flags)); !errors.Is(err, want) {
			t.Errorf("sequence %d after %d: got %v, want %v", sequence, after, err, want)
		}
	}
	f.apply(stamp(1, 0), 0, nil)
	f.apply(stamp(1, 2), 1, nil)
	check(3, 1, entry.ExactAfter, ErrEarly)
	check(3, 2, entry.ExactAfter, nil)
	check(4, 1, 0, nil) // as in an older log
	for sequence := range uint64(remembered) {
		f.apply(stamp(1, 5+sequence), 1, nil)
	}
	check(100, 2, entry.ExactAfter, nil)
}
