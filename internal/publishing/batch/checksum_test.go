package batch_test

import (
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

func TestARequestsChecksumCoversItsRows(t *testing.T) {
	for name, flip := range map[string]func(*freshetv1.Rows){
		"control": func(*freshetv1.Rows) {},
		"table":   func(r *freshetv1.Rows) { r.Table = "userr" },
		"id":      func(r *freshetv1.Rows) { r.Ids[0] ^= 1 << 63 },
		"value":   func(r *freshetv1.Rows) { r.Values[3] ^= 1 },
		"delete":  func(r *freshetv1.Rows) { r.Deletes[0] ^= 1 },
	} {
		rows := batch.Batch{IDs: []uint64{7}, Values: []byte{1, 2, 3, 4}, Deletes: []uint64{9}}.ToRows("users")
		if flip(rows); batch.Intact(rows) != (name == "control") {
			t.Errorf("%s: intact is %v", name, batch.Intact(rows))
		}
	}
}
