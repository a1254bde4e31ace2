package feed

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
)

// roundedSession trains 26 small rounded tables for some rounds, and feeds them in one session.
// It returns the bytes of messages for each changed row.
func roundedSession(t *testing.T) float64 {
	const tables, rowsEach, rounds, dimension = 26, 10, 20, 32
	p := newDeltaPair(t)
	receiver, request := p.to.Subscribe()
	sender := p.feed.Open(0, request)
	context, scratch := Context{Decoder: new(coding.Decoder)}, new(Scratch)
	weights, sent := make([]float32, tables*rowsEach*dimension), 0
	for round := range rounds + 1 {
		version, step := row.Version((1_800_000_000+round)*row.PerSecond), 0.001
		if round == 0 {
			step = 0.1
		}
		for i := range weights {
			weights[i] += float32(step * p.random.NormFloat64())
		}
		for i := range tables * rowsEach {
			table := row.NewTable(fmt.Sprint("table", i%tables), row.FP16, dimension)
			value := grid.Grid{Step: 0x1p-9}.Pack(nil, row.FP16, uint64(i), weights[i*dimension:][:dimension])
			p.from.Merge(p.from.Rows.Table(table), row.Row{Key: table.Key(uint64(i)), Version: version, Value: value}, Arrival{})
		}
		p.from.Rows.Advance(version)
		for !sender.Idle() {
			messages := sender.Next(0, Pace{Bytes: 64 << 10, BytesPerSecond: math.Inf(1)}, scratch, nil)
			if progress := sender.Progress(0, true); progress != nil {
				messages = append(messages, &wire.Message{Body: &wire.Message_Progress{Progress: progress}})
			}
			for _, message := range messages {
				reply, err := receiver.Handle(context, message)
				if reply != nil {
					err = sender.HandleDifferences(0, reply)
				}
				if err != nil {
					t.Fatal(err)
				}
				if round > 0 {
					sent += proto.Size(message)
				}
			}
		}
	}
	for _, table := range p.from.Rows.Tables() {
		for slot := range table.Scan(row.Range{}.Keys()) {
			want := table.Row(slot)
			if got := p.to.Rows.Get(p.to.Rows.Table(table.ID()), want.Key); got.Version != want.Version || !bytes.Equal(got.Value, want.Value) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	}
	return float64(sent) / (tables * rowsEach * rounds)
}

func TestAbbreviationsSaveAByteOnEachRowOfASmallTable(t *testing.T) {
	const inFull = 10.67 // bytes a row, if each block names its table and its versions in full
	if got := roundedSession(t); got > inFull-1 {
		t.Errorf("%.2f bytes a row, and %.2f without abbreviations", got, inFull)
	}
}

func TestATableNumberOutOfTurnEndsTheSession(t *testing.T) {
	block := new(coding.Encoder).Append(nil, deltaTable, []coding.Change{{Row: row.Row{Key: 1, Version: 1}}})
	first := &wire.Rows{Table: uint64(deltaTable), TableNumber: 1, Block: block}
	for name, second := range map[string]*wire.Rows{
		"never given":   {TableNumber: 2, Block: block},
		"skipping one":  {Table: uint64(deltaTable), TableNumber: 3, Block: block},
		"given twice":   first,
		"a second name": {Table: uint64(deltaTable), TableNumber: 2, Block: block},
	} {
		receiver, context := Receiver{partition: newDeltaPair(t).to, state: Streaming}, Context{Decoder: new(coding.Decoder)}
		if err := receiver.applyRows(context, first); err != nil {
			t.Fatal(err)
		}
		if err := receiver.applyRows(context, second); !errors.Is(err, errMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
