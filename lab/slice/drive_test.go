package slice

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/binary"
	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/machine"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/stage"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const small = `{workload: mixed, precision: %s, size: 1MB, speed: 1, read_rate: 5000, regions: 1, warm_up: 0s, measure: 4s}`

func writeFile(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// startCluster returns the plan of a run against a new cluster on loopback.
func startCluster(t *testing.T, precision string) machine.Plan {
	plan, folder := machine.Plan{Scenario: writeFile(t, "small.yaml", fmt.Sprintf(small, precision)), Out: t.TempDir()}, t.TempDir()
	s := must(plan.LoadScenario(plan.Scenario))
	c := must(cluster.Start(cluster.Options{
		Setting: s.Setting, Tables: cluster.Tables(must(s.LoadWorkload()), s.Precision), Network: network.Loopback(), Scratch: folder, Logs: folder,
		Program: must(binary.Build(t.Context(), binary.Freshet, folder, false)),
		Died:    func(node *cluster.Node, err error) { t.Errorf("%s died: %v", node.Name, err) },
	}))
	t.Cleanup(func() { c.Close() })
	var roster strings.Builder
	for _, node := range c.Nodes {
		fmt.Fprintln(&roster, node.Name, node.Machine.Address)
	}
	plan.Certs = c.Certs
	plan.Roster = writeFile(t, "roster", roster.String())
	plan.StartFile = writeFile(t, "start", time.Now().Add(3*time.Second).Format(time.RFC3339))
	return plan
}

func TestTwoSlicesDriveOneCluster(t *testing.T) {
	for _, precision := range []string{"exact", "2^-9"} {
		t.Run(precision, func(t *testing.T) { driveTwoSlices(t, startCluster(t, precision)) })
	}
}

func driveTwoSlices(t *testing.T, plan machine.Plan) {
	var drives sync.WaitGroup
	for index := range 2 {
		d := &Drive{Plan: plan, Slice: workload.Slice{Index: index, Count: 2}}
		drives.Go(func() { t.Log(d.Run(t.Context())) })
	}
	drives.Wait()
	outcomes, _, err := readFolder(plan.Out)
	if err := errors.Join(err, checkOneRun(must(plan.LoadScenario(plan.Scenario)).Setting, outcomes, nil)); err != nil {
		t.Fatal(err)
	}
	for _, o := range outcomes {
		// How much traffic got through depends on the machine.
		delete(o.Result.Breaches, tally.Traffic)
		if o.Result.ViolationCount() > 0 || o.Result.RowsPublished == 0 || o.Result.Numbers(0, tally.Forever).RowsLookedUp == 0 {
			t.Errorf("slice %d published %d rows, with violations %v", o.Index, o.Result.RowsPublished, o.Result.Violations)
		}
	}
}

func TestASliceThatIsStoppedLeavesItsFiguresAsAFailure(t *testing.T) {
	plan := startCluster(t, "exact")
	plan.Scenario = writeFile(t, "long.yaml", strings.Replace(fmt.Sprintf(small, "exact"), "4s", "1h", 1))
	ctx, stop := context.WithCancel(t.Context())
	d, ended := &Drive{Plan: plan}, make(chan error, 1)
	start := must(plan.AwaitStart(ctx))
	go func() { ended <- d.Run(ctx) }()
	// The load's calls may come after the start too, but model time stands still for them.
	isTraining := func(c stage.Call) bool { return c.Waited > 0 }
	for len(ended) == 0 && !slices.ContainsFunc(d.calls.Since(start), isTraining) {
		time.Sleep(50 * time.Millisecond)
	}
	stop()
	cause := <-ended
	outcomes, _, err := readFolder(plan.Out)
	if err != nil || len(outcomes) != 1 {
		t.Fatalf("the slice ended with %v, and left %d results: %v", cause, len(outcomes), err)
	}
	if o := outcomes[0]; cause == nil || o.verdict() == nil || len(o.Calls) == 0 {
		t.Errorf("the slice ended with %v, and left %d calls and the verdict %v", cause, len(o.Calls), o.verdict())
	}
}
