package rowset

import (
	"bytes"
	"io"
	"sync"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// BenchmarkImage saves and loads a partition of 64 MB, whose rows were written in no order.
func BenchmarkImage(b *testing.B) {
	const rows = 250_000
	set, id := New(), row.NewTable("bench", row.FP16, 128)
	defer set.Close()
	table, value := set.Table(id), make([]byte, id.Width())
	for number := range uint64(rows) {
		table.Set(table.Insert(id.Key(number)), 1, value)
	}
	set.Advance(1)
	var image bytes.Buffer
	if _, err := set.Save(&image, new(sync.Mutex)); err != nil {
		b.Fatal(err)
	}
	b.Run("save", func(b *testing.B) {
		for b.Loop() {
			if _, err := set.Save(io.Discard, new(sync.Mutex)); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			loaded, err := Load(bytes.NewReader(image.Bytes()))
			if err != nil || loaded.Table(id).Len() != rows {
				b.Fatal(err)
			}
			loaded.Close()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
	})
}
