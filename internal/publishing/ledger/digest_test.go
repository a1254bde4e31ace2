package ledger

import (
	"bytes"
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

// digest applies a whole round.
func (f fixture) digest(begin []byte) group.Digest {
	_, err := f.Apply(0, begin)
	for err == nil && f.Poll(0).Digesting {
		_, err = f.Apply(0, []byte{kindStepDigest})
	}
	if err != nil {
		f.t.Fatal(err)
	}
	return f.Poll(0).Digest
}

func TestALedgerWhoseImageMayBeAheadSitsOutARound(t *testing.T) {
	original, restored := newFixture(t), newFixture(t)
	original.Confirm(0)
	original.apply(stamp(1, 0), 0, nil)
	original.apply(stamp(1, 1), 1, nil)
	image, begin := original.Freeze(), original.BeginDigest(7)
	before := original.digest(begin)
	original.apply(stamp(1, 2), 2, nil)
	var saved bytes.Buffer
	if err := image.Save(&saved); err != nil {
		t.Fatal(err)
	}
	if err := restored.Load(0, &saved); err != nil {
		t.Fatal(err)
	}
	if got := restored.digest(begin); got.Round != 0 {
		t.Errorf("it digested a row from later in the log: %v, where others had %v", got, before)
	}

	restored.apply(stamp(1, 2), 2, nil)
	restored.Confirm(0)
	begin = original.BeginDigest(8)
	if got, want := restored.digest(begin), original.digest(begin); got != want || got.Round != 8 {
		t.Errorf("after replay it has %v, and the other %v", got, want)
	}
}
