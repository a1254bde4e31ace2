package mux

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// frameOfBlocks has blocks of both kinds and of many lengths, among messages that have none.
func frameOfBlocks(t testing.TB) []byte {
	frame := &wire.Frame{Ping: 7, Report: []byte("report")}
	for i, size := range []int{0, 1, 127, 128, 20_000} {
		rows := &wire.Rows{Table: 3, Block: bytes.Repeat([]byte{byte(i + 1)}, size), UpperSum: 5, TableRows: 9}
		frame.Messages = append(frame.Messages,
			&wire.Message{Session: 1, Body: &wire.Message_Rows{Rows: rows}},
			&wire.Message{Session: 2, Body: &wire.Message_Piece{Piece: &wire.Piece{Data: rows.Block}}},
			&wire.Message{Session: 3, Body: &wire.Message_Forwarded{Forwarded: &wire.Forwarded{Rows: rows, Offset: 4, Names: []byte("names")}}},
			&wire.Message{Session: 4, Body: &wire.Message_Forwarded{Forwarded: &wire.Forwarded{}}},
			&wire.Message{},
		)
	}
	encoded, err := proto.Marshal(frame)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestOnlyTheBlocksOfAFrameAreBorrowed(t *testing.T) {
	encoded := frameOfBlocks(t)
	var borrowed, copied wire.Frame
	if err := unmarshalCopying(encoded, &copied); err != nil {
		t.Fatal(err)
	}
	if err := unmarshalBorrowing(encoded, &borrowed); err != nil || !proto.Equal(&borrowed, &copied) {
		t.Fatalf("the frame differs from what protobuf makes of it, and the error is %v", err)
	}
	clear(encoded)
	for _, message := range copied.Messages {
		clear(message.GetRows().GetBlock())
		clear(message.GetForwarded().GetRows().GetBlock())
	}
	if !proto.Equal(&borrowed, &copied) {
		t.Error("overwriting the frame's bytes did not change all of its blocks and nothing else")
	}
}

func FuzzBorrowingTakesTheFramesThatProtobufDoes(f *testing.F) {
	whole := frameOfBlocks(f)
	for _, length := range []int{0, 30, 31, 100, 500, len(whole)} {
		f.Add(whole[:length])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var borrowed, copied wire.Frame
		got, want := unmarshalBorrowing(encoded, &borrowed), unmarshalCopying(encoded, &copied)
		if (got == nil) != (want == nil) || got == nil && len(borrowed.Messages) != len(copied.Messages) {
			t.Fatalf("borrowing gives %d messages and %v, and protobuf %d and %v", len(borrowed.Messages), got, len(copied.Messages), want)
		}
	})
}
