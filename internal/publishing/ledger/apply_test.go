package ledger

import (
	"errors"
	"io"
	"runtime"
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestApplyingAPublishAllocatesNothingForARowOrAPart(t *testing.T) {
	const rows, partRows, warmUp, entries = 2000, 20, 70, 64
	f, ids := newFollower(t, 100, 1), make([]uint64, rows)
	for i := range ids {
		ids[i] = uint64(i)
	}
	var allocations uint64
	for i := range warmUp + entries {
		f.take(f.notes())
		data := f.merged(ids, partRows)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		f.take(data, nil)
		if runtime.ReadMemStats(&after); i >= warmUp {
			allocations += after.Mallocs - before.Mallocs
		}
	}
	// What is left is the list of parts, a writer's receipts now and then, and chunks that a collection took from their pool.
	if perPart := float64(allocations) / (entries * rows / partRows); perPart > 0.5 {
		t.Errorf("a part took %.2f allocations", perPart)
	}
}

func TestAPublishChecksTheNewestTermAndAllElseChecksEveryTerm(t *testing.T) {
	const terms = 5
	for flipped := range terms {
		f := newFollower(t, 1, terms)
		f.history.Terms[flipped].ID ^= 1 << 40
		version := f.version
		_, err := f.Apply(0, f.merged([]uint64{1}, 1))
		if isNewest := flipped == terms-1; isNewest && (!errors.Is(err, group.ErrNotLeader) || f.version != version) {
			t.Errorf("a publish under a damaged term gave %v", err)
		}
		if _, err := f.Apply(0, TermEntry(99)); !errors.Is(err, group.ErrNotLeader) {
			t.Errorf("with term %d damaged, a new term gave %v", flipped, err)
		}
		if err := f.Freeze().Save(io.Discard); !errors.Is(err, group.ErrMemory) || !f.Poll(0).Damaged {
			t.Errorf("with term %d damaged, saving gave %v, or the ledger does not ask to be reloaded", flipped, err)
		}
	}
}
