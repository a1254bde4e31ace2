package leader

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/grpc"
)

func TestCallsFollowTheHighestClaimThroughAnyAnnouncements(t *testing.T) {
	const nodes, groups = 5, 4
	f := NewFinder(nil, nil)
	defer f.Close()
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() map[uint32]uint64 {
		terms := map[uint32]uint64{}
		for group := range uint32(groups) {
			terms[group] = random.Uint64N(4)
		}
		return terms
	}
	connections := make([]*grpc.ClientConn, nodes)
	for step := range 5000 {
		node := random.IntN(nodes)
		if connections[node] == nil || random.IntN(4) == 0 {
			connections[node] = &grpc.ClientConn{}
		}
		news := &announcement{connection: connections[node], terms: draw(), reached: draw()}
		if random.IntN(4) == 0 {
			news = nil
		}
		f.record(fmt.Sprint(node), news, nil)
		for group := range groups {
			want := f.survey(group)
			if leader, _ := f.Leader(group); leader != want.led.connection || *f.claims[group] != want {
				t.Fatalf("step %d, group %d: the claims are %+v, want %+v", step, group, *f.claims[group], want)
			}
		}
	}
}

// Each of 128 nodes tells of ten new leaders among 384, which the Finder itself has not heard from, and then says that nothing has changed.
func BenchmarkNewsOfALargeOrigin(b *testing.B) {
	const nodes, groups = 128, 384
	f := NewFinder(nil, nil)
	defer f.Close()
	connections := make([]grpc.ClientConn, nodes)
	announceAll := func(term uint64) {
		reached := map[uint32]uint64{}
		for group := range uint32(groups) {
			reached[group] = 1
			if group >= groups-10 {
				reached[group] = term
			}
		}
		for node := range uint32(nodes) {
			led := map[uint32]uint64{node: 1, node + nodes: 1, node + 2*nodes: 1}
			f.record(fmt.Sprint(node), &announcement{connection: &connections[node], terms: led, reached: reached}, nil)
			f.reviewDetours()
		}
	}
	announceAll(1)
	for group := range groups {
		f.current(route{group, false})
		f.current(route{group, true})
	}
	for term := uint64(2); b.Loop(); term++ {
		announceAll(term)
	}
}
