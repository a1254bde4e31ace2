package client

import (
	"errors"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestALookupGivesUpRowsThatExpiredWhileItWaitedForOthers(t *testing.T) {
	table := Table{Name: "items", Format: FP16, Dimension: 1}
	rows := newRows(table, []uint64{1, 2})
	l := newLookup(t.Context(), &routes{holders: make([][]*server, 1)}, &hedgeDelay{}, results{rows})
	for i, left := range []time.Duration{-time.Second, time.Hour} {
		answer := hostAnswer{
			LookupManyResponse: &freshetv1.LookupManyResponse{Values: []byte{1, 1}, Versions: make([]byte, 8), Found: []byte{1}, Host: "host"},
			validity:           Validity{time.Now().Add(left)},
		}
		l.finish(t.Context(), &request{positions: []int{i}, asked: []*server{{}}, answer: answer})
	}
	l.forgetOutdated()
	if _, refused := errors.AsType[*NotReadyError](errors.Join(l.failures...)); !refused || l.unanswered != 1 || rows.Value(0) != nil || rows.Hosts[0] != "" || rows.Value(1) == nil {
		t.Errorf("got %+v, with failures %v", rows, l.failures)
	}
}
