package client

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/answer"
)

func newRows(table Table, ids []uint64) *Rows {
	rows := &Rows{Table: table, IDs: ids}
	rows.allocate()
	return rows
}

// FuzzParseRows checks that any answer is either refused, or safe to read and to merge.
func FuzzParseRows(f *testing.F) {
	for dimension, lengths := range [][]uint32{{4, 0}, nil} {
		encoded, _ := proto.Marshal(&freshetv1.LookupManyResponse{
			Values: []byte{1, 2, 3, 4, 5, 6}, Versions: answer.Pack([]uint64{5, 6, 7}), Found: []byte{1, 0, 1}, Lengths: lengths, Host: "h",
		})
		f.Add(encoded, uint8(dimension))
		encoded, _ = proto.Marshal(&freshetv1.ScanResponse{Ids: []uint64{1, 2}, Values: []byte{1, 2, 3, 4}, Versions: []uint64{5, 6}, Lengths: lengths})
		f.Add(encoded, uint8(dimension))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, dimension uint8) {
		table := Table{Name: "t", Format: FP16, Dimension: int(dimension)}
		if page := new(freshetv1.ScanResponse); proto.Unmarshal(encoded, page) == nil {
			if rows, err := parsePage(table, "h", page); err == nil && !bytes.Equal(allValues(rows), page.Values) {
				t.Error("the values of a page changed")
			}
		}
		response := new(freshetv1.LookupManyResponse)
		if proto.Unmarshal(encoded, response) != nil {
			return
		}
		all := results{newRows(table, []uint64{1, 2}), newRows(halvesTable, []uint64{3})}
		q := all.question(all.positions())
		if _, fits := answer.SumLookupMany(q.LookupManyRequest, q.widths, response); !fits {
			return
		}
		all.take(all.positions(), hostAnswer{LookupManyResponse: response}, func(int) bool { return true })
		if !bytes.Equal(append(allValues(all[0]), allValues(all[1])...), response.Values) {
			t.Error("the values changed in the merge")
		}
	})
}

func allValues(rows *Rows) []byte { return append(bytes.Join(rows.layers, nil), rows.Values...) }

func TestRecycledValuesComeBackAsZerosAndOnlyOnce(t *testing.T) {
	table, ids := Table{Name: "t", Format: FP16, Dimension: 128}, make([]uint64, 100)
	for range 100 {
		first, second := newRows(table, ids), newRows(table, ids)
		for _, rows := range []*Rows{first, second} {
			if !bytes.Equal(rows.Values, make([]byte, 100*256)) {
				t.Fatal("new rows have another lookup's values")
			}
			copy(rows.Values, bytes.Repeat([]byte{1}, len(rows.Values)))
		}
		first.Recycle()
		first.Recycle()
	}
}
