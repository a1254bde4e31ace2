package leader

import (
	"testing"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestGridsComeFromTheHighestTermOfGroupZero(t *testing.T) {
	f := NewFinder(nil, nil)
	defer f.Close()
	claim := func(terms map[uint32]uint64, step float64) *claims {
		return &claims{connection: &grpc.ClientConn{}, terms: terms, grids: map[string]*freshetv1.Grid{"items": {Step: step}}}
	}
	for _, event := range []struct {
		what, address string
		claims        *claims
		want          float64
	}{
		{"a leader speaks", "a", claim(map[uint32]uint64{0: 5}, 1), 1},
		{"another group's leader speaks", "b", claim(map[uint32]uint64{1: 9}, 2), 1},
		{"a new leader speaks", "c", claim(map[uint32]uint64{0: 6}, 4), 4},
		{"the deposed one speaks", "a", claim(map[uint32]uint64{0: 5}, 8), 4},
		{"it steps down", "a", claim(nil, 8), 4},
		{"the leader is lost", "c", nil, 4},
		{"nobody leads", "b", claim(nil, 2), 4},
	} {
		f.record(event.address, event.claims, nil)
		if grid, _ := f.Grid("items"); grid.GetStep() != event.want {
			t.Errorf("%s: the step is %g, want %g", event.what, grid.GetStep(), event.want)
		}
	}
}
