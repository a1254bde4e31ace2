package snapshot

import (
	"reflect"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestEachPageOfAnExportedFileKeepsItsVersion(t *testing.T) {
	pages := []*freshetv1.ListResponse{{Next: 20, AsOf: 5}, {Next: 30, AsOf: 5}, {Next: 40, AsOf: 7}, {AsOf: 9}}
	parts, err := splitPiece(Piece{From: 10, First: 5, Last: 9}, formatPages(10, pages), []row.Row{{Key: 40}, {Key: 29}, {Key: 10}})
	want := []Part{
		{Piece{From: 10, Next: 30, First: 5, Last: 5}, []row.Row{{Key: 10}, {Key: 29}}},
		{Piece{From: 30, Next: 40, First: 7, Last: 7}, []row.Row{}},
		{Piece{From: 40, First: 9, Last: 9}, []row.Row{{Key: 40}}},
	}
	if err != nil || !reflect.DeepEqual(parts, want) {
		t.Errorf("got %+v, %v", parts, err)
	}
}

func TestARowThatASalvageLacksIsAbsentAsOfItsOwnSpan(t *testing.T) {
	deletes := Deletes{Forgotten: 6, Exported: []Span{{0, 5, 5}, {30, 7, 7}, {40, 8, 9}}}
	for key, want := range map[row.Key][2]uint64{0: {6, 6}, 29: {6, 6}, 30: {7, 7}, 39: {7, 7}, 1 << 63: {8, 9}} {
		if first, last := deletes.absentAt(key); [2]uint64{first, last} != want {
			t.Errorf("key %d: got %d to %d, want %v", key, first, last, want)
		}
	}
}

func TestAFileThatWasReadAcrossARestoreClaimsNoHistory(t *testing.T) {
	first := &freshetv1.RescueRequest_Term{Id: 1}
	for after, known := range map[uint64]bool{5: true, 4: false} {
		terms := termsOf([]*freshetv1.ListResponse{
			{AsOf: 5, Terms: []*freshetv1.RescueRequest_Term{first}},
			{AsOf: 9, Terms: []*freshetv1.RescueRequest_Term{first, {Id: 2, After: after}}},
		})
		if (terms != nil) != known {
			t.Errorf("with a term that began after %d: got %v", after, terms)
		}
	}
}
