package client

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// FuzzParseRows checks that any answer is either refused, or safe to read and to merge.
func FuzzParseRows(f *testing.F) {
	for dimension, lengths := range [][]uint32{{4, 0}, nil} {
		answer, _ := proto.Marshal(&freshetv1.LookupResponse{
			Values: []byte{1, 2, 3, 4}, Versions: []uint64{5, 6}, Found: []bool{true, false}, Lengths: lengths, Host: "h",
		})
		f.Add(answer, uint8(dimension))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, dimension uint8) {
		answer, table, ids := &freshetv1.LookupResponse{}, Table{Name: "t", Format: FP16, Dimension: int(dimension)}, []uint64{1, 2}
		if proto.Unmarshal(encoded, answer) != nil {
			return
		}
		rows, err := parseRows(table, ids, answer)
		if err != nil {
			return
		}
		swapped := newRows(table, ids)
		for i := range ids {
			if swapped.take(1-i, rows, i); !bytes.Equal(swapped.Value(1-i), rows.Value(i)) {
				t.Errorf("row %d changed in the merge", i)
			}
		}
	})
}
