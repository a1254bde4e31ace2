package disk

import (
	"errors"
	"testing"

	"github.com/larkfeed/freshet/internal/model/clusterid"
)

func TestAFolderWithDataNeverPassesForEmptyOrOld(t *testing.T) {
	id, other := clusterid.New([16]byte{1}), clusterid.New([16]byte{2})
	marker := markerPrefix + string(id)
	folder := NewMemory()
	check(Sign(folder, owner))
	check(WriteClusterID(folder, id))
	check(replace(folder, "rows-1", "data"))
	for name, test := range map[string]struct {
		spoil func(*Memory) error
		known bool
	}{
		"no identity":        {func(m *Memory) error { return m.Remove(IdentityFile) }, true},
		"a damaged identity": {func(m *Memory) error { m.FlipBit(IdentityFile, 9); return nil }, true},
		"no marker":          {func(m *Memory) error { return m.Remove(marker) }, true},
		"neither":            {func(m *Memory) error { return errors.Join(m.Remove(marker), m.Remove(IdentityFile)) }, false},
		"two clusters":       {func(m *Memory) error { return WriteNote(m, markerPrefix+string(other), "") }, false},
	} {
		spoiled := folder.Clone()
		check(test.spoil(spoiled))
		got, err := ReadClusterID(spoiled, "rows-")
		if test.known && (got != id || err != nil) || !test.known && !errors.Is(err, ErrUnknownCluster) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestAFolderKeepsTheFirstRegionThatItIsGiven(t *testing.T) {
	folder, inEurope, inAsia := NewMemory(), owner, owner
	inEurope.Region, inAsia.Region = "europe", "asia"
	if err := errors.Join(Sign(folder, owner), Sign(folder, inEurope), Sign(folder, inEurope)); err != nil {
		t.Fatal(err)
	}
	if err := Sign(folder, inAsia); !errors.Is(err, ErrForeign) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyItsOwnerAcquiresAFolderWithAFlippedBitInItsIdentity(t *testing.T) {
	folder, id, other := NewMemory(), clusterid.New([16]byte{1}), owner
	other.Node += "2"
	if err := errors.Join(Sign(folder, owner), WriteClusterID(folder, id)); err != nil {
		t.Fatal(err)
	}
	text, _ := readIdentityFile(folder)
	for bit := range 8 * uint64(len(text)) {
		damaged := folder.Clone()
		damaged.FlipBit(IdentityFile, bit)
		if _, _, err := Acquire(damaged, other); err == nil {
			t.Fatalf("bit %d: another node claimed the folder", bit)
		}
		if _, got, err := Acquire(damaged, owner); err != nil || got != id {
			t.Fatalf("bit %d: got %q, %v", bit, got, err)
		}
	}
}
