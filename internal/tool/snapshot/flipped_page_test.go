package snapshot

import (
	"context"
	"errors"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// rotting flips a bit in its first page while the export waits for the last.
type rotting struct {
	threeRows
	first *freshetv1.ListResponse
}

func (r *rotting) List(ctx context.Context, request *freshetv1.ListRequest) (*freshetv1.ListResponse, error) {
	page, err := r.threeRows.List(ctx, request)
	var sum answer.Sum
	sum.Add(idOf(items), row.Row{Key: idOf(items).Key(page.Ids[0]), Version: row.Version(page.Versions[0]), Value: page.Values})
	page.Checksum = sum.OfList(request, page)
	if r.first == nil {
		r.first = page
	} else if page.Next == 0 {
		r.first.Values[0] ^= 1
	}
	return page, errors.Join(err, answer.CheckList(request, page))
}

func TestAnExportWritesNoPageThatWasDamagedWhileItWaited(t *testing.T) {
	folder, err := disk.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	_, err = Export{Origin: &rotting{}, Folder: unsynced{folder}, FileBytes: 1 << 20, Progress: &Progress{}}.Run(t.Context())
	if !errors.Is(err, errDamagedPage) {
		t.Errorf("the export ended with %v", err)
	}
	if file, err := folder.Open(pieceName(items.Name, 0, 0)); err == nil {
		file.Close()
		t.Error("it left the file, which the next run would take for good")
	}
}
