package coding

import (
	"reflect"
	"testing"

	"github.com/larkfeed/freshet/internal/row"
)

var table = row.NewTable("items", row.FP16, 2)

func sample() ([]row.Row, []byte) {
	rows := []row.Row{{Key: 1, Version: 7, Value: []byte{1, 2, 3, 4}}, {Key: 2, Version: 9}}
	return rows, new(Encoder).Append(nil, table, 8, []Change{{Row: rows[0]}, {Row: rows[1]}})
}

func TestRowsSurviveAndDamageIsRefused(t *testing.T) {
	rows, block := sample()
	if got, err := new(Decoder).Decode(block, table, nil); err != nil || !reflect.DeepEqual(got, rows) {
		t.Fatalf("got %v, %v; want %v", got, err, rows)
	}
	for i := range block {
		block[i]++
		if _, err := new(Decoder).Decode(block, table, nil); err == nil {
			t.Errorf("damage to byte %d passed", i)
		}
		block[i]--
	}
}

func FuzzDecode(f *testing.F) {
	_, block := sample()
	f.Add(block)
	f.Fuzz(func(t *testing.T, block []byte) {
		rows, _ := new(Decoder).Decode(block, table, nil)
		for _, r := range rows {
			if !r.Deleted() && len(r.Value) != table.Width() {
				t.Fatalf("row of %d bytes", len(r.Value))
			}
		}
	})
}
