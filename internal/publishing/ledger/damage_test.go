package ledger

import (
	"errors"
	"io"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestALedgerThatMissedAnEntryVouchesForNothing(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	f.MarkDamaged()
	f.apply(stamp(1, 1), 1, group.ErrNotLeader)
	if f.Confirm(0); f.copies[0].Partition.Timeline.Newest() != 0 {
		t.Error("it has made a mark")
	}
	if f.View().Read(table, []row.Key{table.Key(1)}, func(int, row.Row) {}) {
		t.Error("it can be read")
	}
	if err := f.Freeze().Save(io.Discard); !errors.Is(err, group.ErrMemory) {
		t.Errorf("saving it gives %v", err)
	}
	if !f.Poll(0).Damaged {
		t.Error("it does not ask to be reloaded")
	}
	if f.Reset(0); f.Poll(0).Damaged {
		t.Error("it is still damaged after a reset")
	}
}
