package ledger

import (
	"bytes"
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// digest applies a whole round.
func (f fixture) digest(begin []byte) group.Digest {
	_, err := f.Apply(0, begin)
	for err == nil && f.Poll(0).Digesting {
		_, err = f.Apply(0, []byte{entry.KindStepDigest})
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
	if got := restored.digest(begin); got.Comparison != 0 {
		t.Errorf("it digested a row from later in the log: %v, where others had %v", got, before)
	}

	restored.apply(stamp(1, 2), 2, nil)
	restored.Confirm(0)
	begin = original.BeginDigest(8)
	if got, want := restored.digest(begin), original.digest(begin); got != want || got.Comparison != 8 {
		t.Errorf("after replay it has %v, and the other %v", got, want)
	}
}

func TestMembersWhoseWritersDifferHaveDifferentDigests(t *testing.T) {
	for name, flip := range map[string]func(*writer){
		"control":     func(*writer) {},
		"name":        func(w *writer) { w.Name[0] ^= 1 },
		"epoch":       func(w *writer) { w.Epoch ^= 4 },
		"overridden":  func(w *writer) { w.Overridden = true },
		"sequence":    func(w *writer) { w.Recent[0].Sequence ^= 4 },
		"fingerprint": func(w *writer) { w.Recent[0].Fingerprint ^= 4 },
		"version":     func(w *writer) { w.Recent[0].Version ^= 4 },
	} {
		sound, damaged := newFixture(t), newFixture(t)
		for _, f := range []fixture{sound, damaged} {
			f.Confirm(0)
			f.apply(stamp(1, 0), 0, nil)
			f.apply(stamp(1, 1), 1, nil)
		}
		flip(damaged.writers.byName[stamp(1, 0).Writer])
		begin := sound.BeginDigest(7)
		if same := sound.digest(begin) == damaged.digest(begin); same != (name == "control") {
			t.Errorf("%s: that the digests are the same is %v", name, same)
		}
	}
}

func TestAHurryLastsForOneRound(t *testing.T) {
	f := newFixture(t)
	f.Confirm(0)
	f.HurryDigest()
	if steps := len(f.nextSteps()); steps != urgentSteps {
		t.Errorf("a hurried round takes %d steps in a tick", steps)
	}
	f.digest(f.BeginDigest(7))
	if steps := len(f.nextSteps()); steps != 1 {
		t.Errorf("the next round takes %d steps in a tick", steps)
	}
}
