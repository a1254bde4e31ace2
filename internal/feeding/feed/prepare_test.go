package feed

import (
	"bytes"
	"errors"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestABlockDecodedAheadIsJudgedByTheRowsHeldWhenItIsApplied(t *testing.T) {
	key := deltaTable.Key(7)
	valueOf := func(low byte) []byte { return bytes.Repeat([]byte{low, 0x2c}, deltaTable.Dimension()) }
	base, next, other := valueOf(10), valueOf(12), valueOf(200)
	for name, c := range map[string]struct {
		before    []byte
		meanwhile func(*Partition)
		want      []byte
		err       error
	}{
		"nothing changes": {base, func(*Partition) {}, next, nil},
		"the base arrives": {other, func(p *Partition) {
			p.Merge(p.Rows.Table(deltaTable), row.Row{Key: key, Version: 2, Value: base}, Arrival{})
		}, next, nil},
		"the base is replaced": {base, func(p *Partition) {
			p.Merge(p.Rows.Table(deltaTable), row.Row{Key: key, Version: 2, Value: other}, Arrival{})
		}, other, coding.ErrBase},
		"the table is emptied": {base, func(p *Partition) { p.Rows.Table(deltaTable).RemoveUpTo(2) }, nil, coding.ErrBase},
	} {
		t.Run(name, func(t *testing.T) {
			p := newDeltaPair(t).to
			table := p.Rows.Table(deltaTable)
			p.Merge(table, row.Row{Key: key, Version: 1, Value: c.before}, Arrival{})
			receiver, _ := p.Subscribe()
			context := Context{Decoder: new(coding.Decoder)}
			if _, err := receiver.Handle(context, Summed(&wire.Message{Body: &wire.Message_Start{Start: &wire.Start{}}})); err != nil {
				t.Fatal(err)
			}
			change := coding.Change{Row: row.Row{Key: key, Version: 3, Value: next}, Base: base, Prefix: 8}
			var encoder coding.Encoder
			block := encoder.Append(nil, deltaTable, []coding.Change{change})
			message := &wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{Table: uint64(deltaTable), Block: block, UpperSum: encoder.UpperSum()}}}

			context = receiver.Prepare(context, message)
			if !bytes.Equal(p.Rows.Get(table, key).Value, c.before) {
				t.Fatal("decoding changed the row")
			}
			c.meanwhile(p)
			_, err := receiver.Handle(context, message)
			if got := p.Rows.Get(table, key).Value; !errors.Is(err, c.err) || !bytes.Equal(got, c.want) {
				t.Errorf("got %v, and the row %x", err, got)
			}
		})
	}
}

func TestABlockDecodedAheadIsNotDecodedAgain(t *testing.T) {
	p := newDeltaPair(t).to
	table := p.Rows.Table(deltaTable)
	receiver, _ := p.Subscribe()
	change := coding.Change{Row: row.Row{Key: 1, Version: 1, Value: make([]byte, deltaTable.Width())}}
	block := &wire.Rows{Table: uint64(deltaTable), Block: new(coding.Encoder).Append(nil, deltaTable, []coding.Change{change})}
	context := receiver.Prepare(Context{Decoder: new(coding.Decoder)}, &wire.Message{Body: &wire.Message_Rows{Rows: block}})
	block.Block[0]++ // a second decoding would fail the checksum
	if rows, err := receiver.decode(context, table, block); err != nil || len(rows.rows) != 1 {
		t.Errorf("got %d rows and %v", len(rows.rows), err)
	}
}

func TestAComparisonIsAnsweredFromTheRowsHeldWhenItIsHandled(t *testing.T) {
	p := newDeltaPair(t).to
	table := p.Rows.Table(deltaTable)
	receiver, _ := p.Subscribe()
	ofNoRows := &wire.Digests{Table: uint64(deltaTable), Prefixes: []uint64{0}, Sums: []uint64{0}}
	context := receiver.Prepare(Context{}, &wire.Message{Body: &wire.Message_Digests{Digests: ofNoRows}})
	if answer, err := receiver.compare(context, table, ofNoRows); err != nil || answer != context.compared.answer {
		t.Errorf("the prepared answer was not used: %v", err)
	}
	p.Merge(table, row.Row{Key: 1, Version: 1}, Arrival{})
	if answer, err := receiver.compare(context, table, ofNoRows); err != nil || len(answer.Keys) != 1 {
		t.Errorf("got %v and %v, which leave out a row that arrived meanwhile", answer, err)
	}
}
