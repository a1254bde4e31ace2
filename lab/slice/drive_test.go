package slice

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/binary"
	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// startCluster returns a drive aimed at a new cluster of one region.
func startCluster(t *testing.T) Drive {
	s, folder := must(scenario.Load("direct")), t.TempDir()
	s.Regions, s.Speed = 1, 1
	var tables []cluster.Table
	for _, table := range must(workload.Load("mixed")).Tables {
		tables = append(tables, cluster.Table(table))
	}
	c := must(cluster.Start(cluster.Options{
		Setting: s.Setting, Tables: tables, Network: network.Loopback(), Scratch: folder, Logs: folder,
		Program:  must(binary.Build(t.Context(), binary.Freshet, folder, false)),
		Fillable: func(scenario.Node) bool { return false },
		Died:     func(node *cluster.Node, err error) { t.Errorf("%s died: %v", node.Name, err) },
	}))
	t.Cleanup(func() { c.Close() })
	region := s.RegionNames()[0]
	return Drive{
		Origins: c.Addresses(scenario.Origin, scenario.TrainingSite),
		Relays:  map[string]string{region: strings.Join(c.Addresses(scenario.Relay, region), ",")},
		Hosts:   map[string]string{region: strings.Join(c.Addresses(scenario.Host, region), ",")},
		Setting: Setting{
			Workload: "mixed", Size: 1e6, Seed: 1, Speed: 1, ReadRate: 5000,
			Length: 4 * time.Second, Bound: scenario.Bound, Converge: 2 * time.Minute,
		},
	}
}

func TestTwoSlicesDriveOneCluster(t *testing.T) {
	common, folder := startCluster(t), t.TempDir()
	common.StartFile = filepath.Join(folder, "start")
	if err := os.WriteFile(common.StartFile, []byte(time.Now().Add(3*time.Second).Format(time.RFC3339)), 0o644); err != nil {
		t.Fatal(err)
	}
	var files []string
	var drives sync.WaitGroup
	for index := range 2 {
		d := common
		d.Slice, d.Out = workload.Slice{Index: index, Count: 2}, filepath.Join(folder, strconv.Itoa(index))
		files = append(files, d.Out)
		drives.Go(func() { t.Log(d.Run(t.Context())) })
	}
	drives.Wait()
	for _, o := range must(readOutcomes(files)) {
		// Whether the slices kept their schedule depends on the machine.
		delete(o.Result.Breaches, tally.Traffic)
		if o.Result.ViolationCount() > 0 || o.Result.RowsPublished == 0 || o.Result.Numbers(0, tally.Forever).RowsLookedUp == 0 {
			t.Errorf("slice %d published %d rows, with violations %v", o.Index, o.Result.RowsPublished, o.Result.Violations)
		}
	}
}
