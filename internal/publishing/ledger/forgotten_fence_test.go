package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// publish.proto: once OpenWriter has answered, nothing from an earlier epoch of that writer can be published.
// A client of PublishToGroup that is told "was never opened" may well open its epoch in that group again.
func TestForgettingAWriterDoesNotLetItsOldEpochBeOpenedAgain(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(5, 0), 0, nil)
	f.apply(stamp(5, 1), 1, nil)
	f.apply(stamp(6, 0), 0, nil) // its replacement
	newest := f.apply(stamp(6, 1), 2, nil)
	for i := range maxPublishers {
		f.apply(entry.Stamp{Writer: fmt.Sprint(i), Epoch: 7}, 0, nil)
		other, err := entry.EncodePublish(noon, entry.Stamp{Writer: fmt.Sprint(i), Epoch: 7, Sequence: 1}, forgottenFenceOtherRow, shape, 0)
		if err == nil {
			_, err = f.Apply(0, other)
		}
		if err != nil {
			t.Fatal(err)
		}
	}

	// The replaced trainer opens its old epoch, and retries its old publish. Either may be refused.
	_, _ = f.Apply(0, f.entry(stamp(5, 0), 0))
	_, _ = f.Apply(0, f.entry(stamp(5, 1), 1))
	f.expect(2, newest)
}

var forgottenFenceOtherRow = batch.Batch{Table: table, Deletes: []uint64{2}}

func TestAForgottenFenceOutlivesACheckpoint(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(6, 0), 0, nil)
	for i := range uint64(maxUnused) {
		f.apply(entry.Stamp{Writer: fmt.Sprint(i), Epoch: 7 + i}, 0, nil)
	}
	var image bytes.Buffer
	if err := errors.Join(f.Freeze().Save(&image), f.Load(0, &image)); err != nil {
		t.Fatal(err)
	}
	f.apply(stamp(5, 0), 0, ErrFenced)
	f.apply(stamp(6, 0), 0, ErrFenced)
	f.apply(stamp(7+maxUnused, 0), 0, nil)
}
