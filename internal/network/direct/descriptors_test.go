package direct

import (
	"context"
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
)

func TestAFullRegionTakesAQuarterOfTheDescriptorsAndGivesThemBack(t *testing.T) {
	var limit syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: limit.Max}))
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	synctest.Test(t, func(t *testing.T) {
		target := Target{ClusterID: func() string { return "" }, Dial: func(context.Context, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go answer(t.Context(), theirs, nil)
			return ours, nil
		}}
		connectionsOf := func(hosts int) (counts []int, sum int) {
			defer synctest.Wait()
			pools := make([]*Pool, hosts)
			for i := range pools {
				pools[i] = NewPool(target)
				defer pools[i].Close()
			}
			for _, pool := range slices.Repeat(pools, 20) {
				pool.Grow("users")
				synctest.Wait()
			}
			for _, pool := range pools {
				counts, sum = append(counts, pool.open), sum+pool.open
			}
			return counts, sum
		}
		// Another test's connections may be closing, so the count may begin a little above zero.
		if _, sum := connectionsOf(456); sum > 256 || sum < 250 {
			t.Errorf("456 hosts have %d connections", sum)
		}
		if counts, _ := connectionsOf(72); slices.Min(counts) < 3 || slices.Max(counts) > 4 {
			t.Errorf("72 hosts have %v", counts)
		}
		if counts, sum := connectionsOf(4); sum != 4*mostConnections {
			t.Errorf("4 hosts have %v", counts)
		}
	})
}
