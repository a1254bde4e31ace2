package e2e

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

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

const rankerSettings = `cluster: e2e
partitions: 6
groups: 3
tables:
  - {name: items, format: fp32, dimension: 4}
  - {name: tower, format: fp32, dense: true}`

// checkpointOf writes a model of so many items, all of whose weights have one value.
func (c cluster) checkpointOf(value float32, rows, dimension int64) string {
	header := safetensors.Header{Tensors: []safetensors.Tensor{
		{Name: "items.weight", Type: "F32", Shape: []int64{rows, dimension}, Bytes: 4 * rows * dimension},
		{Name: "tower.bias", Type: "F32", Shape: []int64{2}, Bytes: 4 * 2},
	}}
	data := client.Encode(nil, client.FP32, slices.Repeat([]float32{value}, int(rows*dimension+2)))
	path := filepath.Join(c.t.TempDir(), "model.safetensors")
	c.must(os.WriteFile(path, append(header.Encode(), data...), 0o644))
	return path
}

// rankWith makes a request's lookups one after another, and returns the one value that all their weights must have.
func rankWith(ctx context.Context, reader *client.Reader) (float32, error) {
	var weights []float32
	for table, ids := range map[string][]uint64{"items": {0, 1, 2, 3, 4, 5, 6, 99}, "tower": {0}} {
		rows, err := reader.Lookup(ctx, table, ids)
		if err != nil {
			return 0, err
		}
		if slices.Contains(rows.Found, false) || rows.Table.Release() != reader.Release() {
			return 0, fmt.Errorf("release %s gave rows of %s, and found %v", reader.Release(), rows.Table.Name, rows.Found)
		}
		for i := range ids {
			weights = client.Decode(weights, rows.Table.Format, rows.Value(i))
		}
	}
	if slices.Min(weights) != slices.Max(weights) {
		return 0, fmt.Errorf("one request mixed releases: %v", weights)
	}
	return weights[0], nil
}

func (c cluster) awaitRanking(want float32, reader func() *client.Reader) {
	c.t.Helper()
	c.await(func() error {
		got, err := rankWith(c.ctx, reader())
		if got != want {
			return errors.Join(err, fmt.Errorf("the weights are %v, not %v", got, want))
		}
		return nil
	})
}

// keepRanking fails the test if any request to the live release fails, until stop is called.
func (c cluster) keepRanking(reader *client.Reader) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var ranking sync.WaitGroup
	ranking.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if _, err := rankWith(c.ctx, reader.Live()); err != nil {
				c.t.Errorf("a request failed: %v", err)
				return
			}
		}
	})
	return func() { cancel(); ranking.Wait() }
}

func (c cluster) checkCommandRefused(why string, arguments ...string) {
	c.t.Helper()
	if output, err := c.command(arguments...); err == nil || !strings.Contains(output, why) {
		c.t.Fatalf("freshet %v: want a refusal with %q, got: %s", arguments, why, output)
	}
}

// awaitHostRefusal asks a host by itself, as a client does that knows nothing of releases. No answer may lack a row.
func (c cluster) awaitHostRefusal(node *local.Process, table, why string) {
	c.t.Helper()
	host, err := client.DialHost(c.ctx, node.Address, c.As(trust.Reader))
	c.must(err)
	defer host.Close()
	c.await(func() error {
		rows, err := host.Lookup(c.ctx, table, []uint64{0, 1, 2, 3, 4, 5, 6, 99})
		if err == nil && slices.Contains(rows.Found, false) {
			c.t.Fatalf("%s answered from %s, and found %v", node.Name, table, rows.Found)
		}
		if !strings.Contains(fmt.Sprint(err), why) {
			return fmt.Errorf("want a refusal with %q, got %v", why, err)
		}
		return nil
	})
}

func TestRankersSwitchToARetrainedModelAndBackWithNoMix(t *testing.T) {
	plan := smallest()
	plan.Settings, plan.Regions, plan.Copies = rankerSettings, []string{"asia", "europe"}, 0
	c := start(t, plan)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	asia, europe := c.reader("asia"), c.reader("europe")
	c.awaitRanking(1, europe.Live)
	defer c.keepRanking(europe)()

	c.mustCommand("release", "create", "v2", "--table", "items=fp16:8")
	c.checkCommandRefused("items@v2 has no rows", "release", "complete", "v2")
	c.checkCommandRefused("still loading", "release", "promote", "v2")
	trainer := c.publisher("trainer")
	for _, isBulk := range []bool{false, true} {
		_, err := trainer.Publish(c.ctx, client.Batch{Table: "items@v2", IDs: []uint64{1}, Weights: make([]float32, 8), Bulk: isBulk})
		if !strings.Contains(fmt.Sprint(err), "must be paced") {
			t.Fatalf("an unpaced publish (bulk: %v) to a release that is live nowhere: %v", isBulk, err)
		}
	}
	c.mustCommand("import", c.checkpointOf(2, 100, 8), "--release", "v2")
	c.mustCommand("release", "complete", "v2")
	c.mustCommand("release", "promote", "v2", "--region", "europe", "--when-ready")
	c.awaitRanking(2, europe.Live)
	c.awaitRanking(2, func() *client.Reader { return asia.InRelease("v2") })
	c.awaitRanking(1, asia.Live)
	c.awaitRanking(1, func() *client.Reader { return europe })
	c.checkCommandRefused("is live in asia", "release", "retire", "base")

	c.mustCommand("release", "promote", "base", "--when-ready")
	c.awaitRanking(1, europe.Live)
	c.mustCommand("release", "promote", "v2", "--when-ready")
	c.awaitRanking(2, europe.Live)
	c.awaitRanking(2, asia.Live)
	c.checkCommandRefused("with --release", "import", c.checkpointOf(3, 100, 4))

	c.awaitRanking(1, func() *client.Reader { return asia })
	c.awaitStatus(`base +complete +ready, in use`)
	c.checkCommandRefused("or add --force", "release", "retire", "base")
	c.mustCommand("release", "retire", "base", "--force")
	c.mustCommand("release", "retire", "base")
	c.awaitRegionRows(100 + 3) // a tower has a layout and a tag
	c.awaitHostRefusal(c.Relays["europe"][0], "items", "was retired")
	c.awaitStatus("All is well")

	export := filepath.Join(t.TempDir(), "export")
	c.mustCommand("export", export)
	c.mustCommand("import", export)
}

func TestARegionSwitchesOnlyOnceItHasTheWholeReleaseAndNoRestartUndoesThat(t *testing.T) {
	plan := smallest()
	plan.Settings = rankerSettings
	c := start(t, plan)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	reader := c.reader("europe")
	c.awaitRanking(1, reader.Live)

	// Minutes' worth of rows are still to cross when the release is complete.
	c.mustCommand("release", "create", "v2", "--table", "items=fp32:64")
	c.must(c.SetBudget(c.ctx, "europe", 100e3))
	c.mustCommand("import", c.checkpointOf(2, 20_000, 64), "--release", "v2", "--unpaced")
	c.mustCommand("release", "complete", "v2")
	c.checkCommandRefused("not ready in europe", "release", "promote", "v2")
	c.mustCommand("release", "promote", "v2", "--when-ready")
	c.await(func() error {
		_, err := rankWith(c.ctx, reader.InRelease("v2"))
		if strings.Contains(fmt.Sprint(err), "and found") {
			t.Fatalf("a canary was answered before the release had arrived: %v", err)
		}
		if !strings.Contains(fmt.Sprint(err), "does not have all of release v2") {
			return fmt.Errorf("a canary got: %v", err)
		}
		return nil
	})
	c.awaitStatus(`v2 +complete +not ready, next`)

	leader := c.status().Groups[0].Leader
	c.Origins[slices.IndexFunc(c.Origins, func(node *local.Process) bool { return node.Name == leader })].Kill()
	c.awaitStatus(`v2 +complete +not ready, next`)
	for _, node := range c.Origins {
		if node.Name == leader {
			c.must(node.Start())
		}
	}
	c.must(c.SetBudget(c.ctx, "europe", 1e9))
	c.awaitRanking(2, reader.Live)

	region := slices.Concat(c.Relays["europe"], c.Hosts)
	for _, node := range region {
		node.Kill()
	}
	for _, node := range region {
		c.must(node.Start())
	}
	for _, node := range region {
		c.awaitReadyz(node)
	}
	restarted := c.reader("europe")
	c.awaitRanking(2, func() *client.Reader { return restarted })
}
