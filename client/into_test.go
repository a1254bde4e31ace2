package client

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/answer"
)

func usedBuffers(rows int) Buffers {
	return Buffers{
		Values: bytes.Repeat([]byte{0xff}, 8*rows), Versions: slices.Repeat([]uint64{99}, rows),
		Found: slices.Repeat([]bool{true}, rows), Answered: slices.Repeat([]bool{true}, rows),
	}
}

func TestLookupIntoLeavesNothingOldAmongItsRowsAndTouchesNoOthers(t *testing.T) {
	reader, _ := readerOf(t, DefaultHedge, scenarioHost{Holds: []uint32{0, 1}}, scenarioHost{Holds: []uint32{2}, Fault: "damaged"})
	ids := make([]uint64, 100)
	for i := range ids {
		ids[i] = uint64(1000 + i)
	}
	queries, into, want := []Query{{"users", ids}, {"items", nil}, {"items", ids}}, usedBuffers(201), usedBuffers(201)
	for q, table := range []string{"users", "items"} {
		for i, id := range ids {
			at, isHeld := q*len(ids)+i, scenarioPartition(table, id) < 2
			if !isHeld {
				id = 0
			}
			answer.SetWord(want.Values, at, id)
			want.Versions[at], want.Found[at], want.Answered[at] = id, isHeld, isHeld
		}
	}
	if err := reader.LookupInto(t.Context(), queries, into); err == nil || !reflect.DeepEqual(into, want) {
		t.Errorf("got %v and\n%v, want\n%v", err, into, want)
	}
}

func TestLookupIntoWritesNothingIfAColumnIsShort(t *testing.T) {
	reader, calls := readerOf(t, DefaultHedge, scenarioHost{})
	for name, shorten := range map[string]func(*Buffers){
		"Values":   func(b *Buffers) { b.Values = b.Values[:15] },
		"Versions": func(b *Buffers) { b.Versions = b.Versions[:1] },
		"Found":    func(b *Buffers) { b.Found = nil },
		"Answered": func(b *Buffers) { b.Answered = b.Answered[:0] },
	} {
		whole := usedBuffers(2)
		short := whole
		shorten(&short)
		if err := reader.LookupInto(t.Context(), []Query{{"items", []uint64{1, 2}}}, short); err == nil || calls.Load() > 0 || !reflect.DeepEqual(whole, usedBuffers(2)) {
			t.Errorf("a short %s gave %v and %v", name, err, whole)
		}
	}
}

func TestAnAnswerThatLeavesOutANewerLayerIsDamaged(t *testing.T) {
	for known, want := range map[uint64]error{4: answer.ErrDamaged, 5: nil} {
		q := results{{Table: Table{Name: "tower"}, IDs: []uint64{0}, knownVersion: known}}.question([]int{0})
		response := &freshetv1.LookupManyResponse{Host: "host", Versions: answer.Pack([]uint64{5}), Found: []byte{1}, Lengths: []uint32{0}}
		response.Checksum, _ = answer.SumLookupMany(q.LookupManyRequest, q.widths, response)
		if _, err := q.check(time.Now(), response); !errors.Is(err, want) {
			t.Errorf("a caller that has version %d got %v", known, err)
		}
	}
}
