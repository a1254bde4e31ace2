package ledger

import (
	"bytes"
	"testing"
)

func TestAnOverrideFencesEveryWriterUntilItIsOpenedAgain(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(5, 0), 0, nil)
	f.apply(stamp(5, 1), 1, nil)
	if _, err := f.Apply(0, OverrideEntry(noon, 1, 0)); err != nil {
		t.Fatal(err)
	}
	var image bytes.Buffer
	if err := f.Freeze().Save(&image); err != nil {
		t.Fatal(err)
	}
	loaded := newFixture(t)
	if err := loaded.Load(0, &image); err != nil {
		t.Fatal(err)
	}
	for _, member := range []fixture{f, loaded} {
		member.apply(stamp(5, 2), 2, ErrFenced)
		member.apply(stamp(5, 0), 0, ErrFenced)
		member.apply(stamp(6, 1), 2, ErrFenced) // its opening was lost
		member.apply(stamp(7, 0), 0, nil)
		member.expect(3, member.apply(stamp(7, 1), 3, nil))
	}
}

func TestAnOverrideOfAnEarlierFreshetIsReplayedAsItWasApplied(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(5, 0), 0, nil)
	if _, err := f.Apply(0, OverrideEntry(noon, 1, 0)[:1+24]); err != nil {
		t.Fatal(err)
	}
	f.expect(1, f.apply(stamp(5, 1), 1, nil))
}
