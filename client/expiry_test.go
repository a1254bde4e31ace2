package client

import (
	"errors"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestALookupGivesUpRowsThatExpiredWhileItWaitedForOthers(t *testing.T) {
	table := Table{Name: "items", Format: FP16, Dimension: 1}
	l := newLookup(nil, &hedgeDelay{}, table, []uint64{1, 2})
	for i, left := range []time.Duration{-time.Second, time.Hour} {
		answer, err := parseRows(table, []uint64{1}, &freshetv1.LookupResponse{Values: []byte{1, 1}, Versions: []uint64{5}, Found: []bool{true}, Host: "host"})
		if err != nil {
			t.Fatal(err)
		}
		answer.expiry = expiry{time.Now().Add(left)}
		l.finish(t.Context(), &request{positions: []int{i}, asked: []*server{{}}, answer: answer})
	}
	l.forgetExpired()
	if _, refused := errors.AsType[*NotReadyError](errors.Join(l.failures...)); !refused || l.unanswered != 1 || l.rows.Value(0) != nil || l.rows.Hosts[0] != "" || l.rows.Value(1) == nil {
		t.Errorf("got %+v, with failures %v", l.rows, l.failures)
	}
}
