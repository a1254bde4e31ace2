package serving

import (
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/lab/process"
)

// cores keeps the server under test, the client and the rest of the cluster out
// of each other's way, as machines of their own would. They still share caches and a disk.
type cores struct{ server, client, others process.Cores }

// divideCores shares out some cores, and moves this process to the client's.
func divideCores(first, count, server int) (cores, error) {
	others := count - count/4
	if server < 1 || server >= others || others == count {
		return cores{}, fmt.Errorf("%d cores, with %d for the host, leave none for someone", count, server)
	}
	allowed, err := process.OwnCores()
	if err != nil {
		return cores{}, err
	}
	var all process.Cores
	for core := first; core < first+count; core++ {
		all = append(all, core)
		if !slices.Contains(allowed, core) {
			return cores{}, fmt.Errorf("cores %d to %d are not all available", first, first+count-1)
		}
	}
	divided := cores{server: all[:server], client: all[server:others], others: all[others:]}
	return divided, divided.client.ConfineSelf()
}
