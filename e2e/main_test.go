// Package e2e tests the freshet command from outside, as real processes with
// real sockets and disks.
package e2e

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// testTimeout only ends a test that would otherwise hang. No test asserts speed.
const testTimeout = 4 * time.Minute

// coresForACluster sets how many tests run at once, unless -parallel does.
// Under the race detector, even an idle cluster takes most of a core.
const coresForACluster = 4

// binary is the freshet command, with the race detector if the tests have it.
// plainBinary never has it.
var binary, plainBinary string

// builtIn names the folder of those two, so that a test that runs in a process of its own need not build them again.
const builtIn = "FRESHET_E2E_BINARIES"

func TestMain(m *testing.M) {
	var err error
	folder, isBuilt := os.LookupEnv(builtIn)
	if !isBuilt {
		folder, err = os.MkdirTemp("", "freshet-e2e-")
		defer os.RemoveAll(folder)
		os.Setenv(builtIn, folder)
	}
	binary, plainBinary = filepath.Join(folder, "freshet"), filepath.Join(folder, "freshet-plain")
	if !isBuilt && err == nil {
		info, _ := debug.ReadBuildInfo()
		err = cmp.Or(build(binary, slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})), build(plainBinary, false))
	}
	atOnce := max(runtime.GOMAXPROCS(0)/coresForACluster, 1)
	if err := cmp.Or(err, flag.Set("test.parallel", fmt.Sprint(atOnce))); err != nil {
		panic(err)
	}
	// A node that meets a race exits, and so fails its test.
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	m.Run()
}

func build(path string, race bool) error {
	output, err := exec.Command("go", "build", fmt.Sprintf("-race=%t", race), "-o", path, "../cmd/freshet").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build freshet: %w\n%s", err, output)
	}
	return nil
}

// dependOnSources tells the test cache what the command is made of, by listing its folders. The command is built
// apart from the test, so a change to it would otherwise get the last run's result. It works only during a test.
var dependOnSources = sync.OnceValue(func() (err error) {
	for _, folder := range []string{"../api", "../client", "../cmd", "../internal"} {
		err = errors.Join(err, filepath.WalkDir(folder, func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
})

const settings = `cluster: e2e
partitions: 6
groups: 3
tables:
  - {name: users, format: fp32, dimension: 4}
  - {name: items, format: fp16, dimension: 128}
  - {name: words, format: bf16, dimension: 33}
  - {name: ads, format: int8, dimension: 24, weight: 2}
  - {name: tower, format: fp32, dense: true}`

// smallest is the least that has every kind of node: two relays that serve, and a plain host.
func smallest() local.Plan {
	return local.Plan{Origins: 3, Regions: []string{"europe"}, Shards: 1, Copies: 1, Budget: 1e9, TLS: true, Settings: settings}
}

// cluster is a running cluster whose failures fail a test.
type cluster struct {
	*local.Cluster
	t   *testing.T
	ctx context.Context
}

// start runs a cluster, beside those of other tests, and waits until it is ready, if it can be.
func start(t *testing.T, plan local.Plan) cluster {
	t.Helper()
	t.Parallel()
	if err := dependOnSources(); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	plan.Binary, plan.Folder = cmp.Or(plan.Binary, binary), t.TempDir()
	running, err := local.Start(plan)
	if err != nil {
		t.Fatal(err)
	}
	c := cluster{running, t, ctx}
	t.Cleanup(c.stop)
	if !plan.NoInit {
		c.must(c.AwaitReady(ctx))
	}
	return c
}

// withNewTimeout is for a test that has made progress, and whose work may take longer than testTimeout on a slow machine.
func (c cluster) withNewTimeout() cluster {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	c.ctx = ctx
	return c
}

func (c cluster) stop() {
	if err := c.Err(); err != nil {
		c.t.Error(err)
	}
	if c.t.Failed() {
		status, _ := c.prepare(context.Background(), trust.Monitor, "status").CombinedOutput()
		c.t.Logf("status:\n%s", status)
		for _, process := range c.Processes() {
			c.t.Logf("the log of %s ends:\n%s", process.Name, strings.TrimSpace(process.Log(15)))
		}
	}
	c.Stop()
}

func (c cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c cluster) await(check func() error) {
	c.t.Helper()
	c.must(c.Await(c.ctx, check))
}

// id returns the cluster's id, as most origin nodes have it.
func (c cluster) id() clusterid.ID { return clusterid.ID(c.status().ClusterId) }
