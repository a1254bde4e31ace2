package feed

import (
	"bytes"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A block is decoded and checked under the read lock. Its rows then wait in the decoder's buffers for the write lock.
func TestABitThatFlipsBetweenDecodingAndStoringIsNotServed(t *testing.T) {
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
			if _, err := receiver.Handle(context, Summed(&wire.Message{Body: &wire.Message_Start{Start: &wire.Start{}}})); err != nil {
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

func TestABitThatFlipsWhileABlockIsMadeIsNotSent(t *testing.T) {
	for name, flip := range map[string]func(*row.Row){
		"control": func(*row.Row) {},
		"value":   func(r *row.Row) { r.Value[1] ^= 0x40 }, // in the store, since it was checked
		"version": func(r *row.Row) { r.Version ^= 1 },
		"key":     func(r *row.Row) { r.Key ^= 1 << 40 },
	} {
		p := newDeltaPair(t).to
		table, key := p.Rows.Table(deltaTable), deltaTable.Key(7)
		p.Merge(table, row.Row{Key: key, Version: 3, Value: make([]byte, deltaTable.Width())}, Arrival{})
		sender := p.NewFeed(Options{}).Open(0, &wire.Subscribe{})
		scratch := &Scratch{changes: []coding.Change{{Row: p.Rows.Get(table, key)}}}
		flip(&scratch.changes[0].Row)
		if sender.encode(deltaTable, scratch); p.Rows.Damaged() != (name != "control") {
			t.Errorf("%s: damaged is %v", name, p.Rows.Damaged())
		}
	}
}

func TestADenseLayersChecksumCoversItsKeyAndVersion(t *testing.T) {
	for name, flip := range map[string]func(*wire.Piece){
		"control": func(*wire.Piece) {},
		"version": func(p *wire.Piece) { p.Version ^= 1 << 60 },
		"key":     func(p *wire.Piece) { p.Key ^= 1 },
	} {
		table := row.NewTable("tower", row.FP32, 0)
		sent := newTransfer(table, row.Row{Key: 1, Version: 3, Value: []byte{1, 2, 3, 4}}, nil)
		piece := &wire.Piece{Table: uint64(table), Key: 1, Version: 3, Size: 4, Data: sent.Value, Checksum: sent.checksum}
		flip(piece)
		if _, complete, _ := new(assembly).add(piece); complete != (name == "control") {
			t.Errorf("%s: complete is %v", name, complete)
		}
	}
}

func TestABitThatFlipsInARowThatWasVouchedForIsNotStored(t *testing.T) {
	for name, flip := range map[string]func(*row.Row){
		"control": func(*row.Row) {},
		"value":   func(r *row.Row) { r.Value[1] ^= 0x40 },
		"version": func(r *row.Row) { r.Version ^= 1 },
		"key":     func(r *row.Row) { r.Key ^= 1 << 40 },
	} {
		p := newDeltaPair(t)
		fetched, key := p.from.Rows.Table(deltaTable), deltaTable.Key(7)
		p.from.Merge(fetched, row.Row{Key: key, Version: 3, Value: make([]byte, deltaTable.Width())}, Arrival{})
		receiver, _ := p.to.Subscribe()
		vouched := p.from.Rows.Get(fetched, key)
		flip(&vouched)
		receiver.FetchedRows(p.from, 0, new(int), func(func(*Receiver) bool) {}).Accept(deltaTable, vouched)
		if stored, _, _ := p.to.Rows.Size(); (stored == 1) != (name == "control") {
			t.Errorf("%s: %d rows were stored", name, stored)
		}
	}
}
