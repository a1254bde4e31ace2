package client

import (
	"errors"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

func TestALoadSendsARowInDoubtOnlyIfTheOriginSaysThatItNeverLanded(t *testing.T) {
	late, rows := status.Error(codes.OutOfRange, "a later publish came first"), new(freshetv1.Rows)
	for name, c := range map[string]struct {
		inquiry *part
		want    error
	}{
		"the inquiry is taken":  {&part{withheld: rows, answer: new(freshetv1.PublishToGroupResponse)}, nil},
		"the inquiry is late":   {&part{withheld: rows, err: late}, nil},
		"the inquiry is fenced": {&part{withheld: rows, err: ErrFenced}, ErrFenced},
		"the repeat is refused": {&part{err: late}, late},
	} {
		var later overtaken
		later.note([]uint64{7}, &part{err: errClosed, inquiry: c.inquiry})
		later.settle()
		pieceOf := func(id uint64) *batch.Part { return &batch.Part{Batch: batch.Batch{Deletes: []uint64{id}}} }
		if err := later.checkKnows(pieceOf(7)); !errors.Is(err, c.want) || len(later.pending)+len(later.versions) > 0 {
			t.Errorf("if %s, the load gets %v, and knows %+v", name, err, later)
		}
		if err := later.checkKnows(pieceOf(8)); err != nil {
			t.Errorf("if %s, another row gets %v", name, err)
		}
	}
}
