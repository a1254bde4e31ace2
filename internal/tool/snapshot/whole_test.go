package snapshot

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// reloaded is a source whose table is loaded anew during each of its first few readings.
type reloaded struct {
	threeRows
	loads, revision uint64
}

func (*reloaded) Completions(context.Context) ([]*freshetv1.Completion, error) {
	return []*freshetv1.Completion{{Release: "base", Model: "base", Complete: true}}, nil
}

func (r *reloaded) Receipts(context.Context, time.Time, ...string) (map[string]*freshetv1.Receipt, error) {
	r.revision = min(r.revision, r.loads) + 1
	return map[string]*freshetv1.Receipt{items.Name: {State: freshetv1.Receipt_STATE_WHOLE, Revision: r.revision}}, nil
}

func TestAnExportFailsRatherThanMixTwoCheckpoints(t *testing.T) {
	for loads := range uint64(mostReadings + 1) {
		folder, err := disk.OS(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		manifest, err := Export{Origin: &reloaded{loads: loads}, Folder: unsynced{folder}, FileBytes: 1, Progress: &Progress{}}.Run(t.Context())
		if loads == mostReadings {
			if !strings.Contains(fmt.Sprint(err), "was loaded anew") {
				t.Errorf("beside a load in every reading: %v", err)
			}
			continue
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, piece := range manifest.Pieces {
			if piece.Receipt != loads+1 || piece.Release != wasComplete {
				t.Errorf("after %d loads, the export has %+v", loads, piece)
			}
		}
	}
}

func TestWhichExportsMayDeleteRowsUnasked(t *testing.T) {
	for name, c := range map[string]struct {
		piece     Piece
		mayDelete bool
	}{
		"one of today":                      {Piece{Rows: 1, Release: wasComplete, ByReceipt: true}, true},
		"one by 4783cbfe, with a receipt":   {Piece{Rows: 1, Release: wasComplete, Receipt: 7}, true},
		"one by cce6a6c3":                   {Piece{Rows: 1, Release: wasComplete}, false},
		"one by 172943cd":                   {Piece{Rows: 1}, false},
		"an empty table with a receipt":     {Piece{Release: wasComplete, Receipt: 7, ByReceipt: true}, false},
		"an empty table that was completed": {Piece{Release: wasComplete, Receipt: 7, ByReceipt: true, First: 100}, true},
		"a table that plain publishes fill": {Piece{Rows: 1, Release: wasUnproved, ByReceipt: true}, false},
	} {
		c.piece.Table = items.Name
		files := &contents{tables: []client.Table{items}, sources: []*source{{listed: &c.piece, blocks: []*block{{table: items, rows: int64(c.piece.Rows)}}}}}
		completedAt100 := map[string]*freshetv1.Receipt{items.Name: {WholeSince: []uint64{100}}}
		if _, unproved := files.partsOf(&freshetv1.Completion{Release: "base", Model: "base"}, completedAt100); (len(unproved) == 0) != c.mayDelete {
			t.Errorf("%s: the unproved tables are %v", name, unproved)
		}
	}
}
