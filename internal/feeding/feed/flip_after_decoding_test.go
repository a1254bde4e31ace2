package feed

import (
	"bytes"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// A block is decoded and checked under the read lock. Its rows then wait in the decoder's buffers for the write lock.
func TestABitThatFlipsBetweenDecodingAndStoringIsNotServed(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, flip := range map[string]func(*row.Row){
		"control": func(*row.Row) {},
		"value":   func(r *row.Row) { r.Value[1] ^= 0x40 },
		"version": func(r *row.Row) { r.Version ^= 1 << 30 },
		"key":     func(r *row.Row) { r.Key ^= 1 << 40 },
	} {
		t.Run(name, func(t *testing.T) {
			p := newDeltaPair(t).to
			table := p.Rows.Table(deltaTable)
			receiver, _ := p.Subscribe()
			context := Context{Decoder: new(coding.Decoder)}
			if _, err := receiver.Handle(context, &wire.Message{Body: &wire.Message_Start{Start: &wire.Start{}}}); err != nil {
				t.Fatal(err)
			}
			published := row.Row{Key: deltaTable.Key(7), Version: 3, Value: bytes.Repeat([]byte{10, 0x2c}, deltaTable.Dimension())}
			block := new(coding.Encoder).Append(nil, deltaTable, []coding.Change{{Row: published}})
			message := &wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{Table: uint64(deltaTable), Block: block}}}

			context = receiver.Prepare(context, message)
			flip(&context.decoded.rows[0])
			_, err := receiver.Handle(context, message)
			got := p.Rows.Get(table, published.Key)
			if err != nil || p.Rows.Damaged() {
				return // the row will be fetched again
			}
			if got.Version != published.Version || !bytes.Equal(got.Value, published.Value) {
				t.Errorf("%.4x was published at version %d, and a lookup gets %.4x at %d", published.Value, published.Version, got.Value, got.Version)
			}
		})
	}
}
