package leader

import (
	"testing"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestGridsComeFromTheHighestTermOfGroupZero(t *testing.T) {
	f := NewFinder(nil, nil)
	defer f.Close()
	announce := func(terms map[uint32]uint64, step float64) *announcement {
		return &announcement{connection: &grpc.ClientConn{}, terms: terms, grids: map[string]*freshetv1.Grid{"items": {Step: step}}}
	}
	for _, event := range []struct {
		what, address string
		announcement  *announcement
		want          float64
	}{
		{"a leader speaks", "a", announce(map[uint32]uint64{0: 5}, 1), 1},
		{"another group's leader speaks", "b", announce(map[uint32]uint64{1: 9}, 2), 1},
		{"a new leader speaks", "c", announce(map[uint32]uint64{0: 6}, 4), 4},
		{"the deposed one speaks", "a", announce(map[uint32]uint64{0: 5}, 8), 4},
		{"it steps down", "a", announce(nil, 8), 4},
		{"the leader is lost", "c", nil, 4},
		{"nobody leads", "b", announce(nil, 2), 4},
	} {
		f.record(event.address, event.announcement, nil)
		if grid, _ := f.Grid("items"); grid.GetStep() != event.want {
			t.Errorf("%s: the step is %g, want %g", event.what, grid.GetStep(), event.want)
		}
	}
}
