package snapshot

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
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
