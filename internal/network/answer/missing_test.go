package answer

import (
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestAnAnswerWithoutItsChecksumIsRefused(t *testing.T) {
	ids, versions, values := []uint64{7}, []uint64{1}, []byte{1, 2}
	for call, err := range map[string]error{
		"Lookup": CheckLookup(&freshetv1.LookupRequest{Ids: ids}, &freshetv1.LookupResponse{Versions: versions, Found: []bool{true}, Values: values}),
		"Scan":   CheckScan(&freshetv1.ScanRequest{}, &freshetv1.ScanResponse{Ids: ids, Versions: versions, Values: values}),
		"List":   CheckList(&freshetv1.ListRequest{}, &freshetv1.ListResponse{Ids: ids, Versions: versions, Values: values}),
		"Read":   CheckRead(&freshetv1.ReadRequest{Ids: ids}, &freshetv1.ReadResponse{Versions: versions, Values: [][]byte{values}}),
	} {
		if err != ErrDamaged {
			t.Errorf("%s: got %v", call, err)
		}
	}
}
