package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// randomItems writes a file with so many rows of items, 256 bytes each, and returns its path.
func (c cluster) randomItems(rows int) string {
	weights := make([]float32, rows*128)
	for i := range weights {
		weights[i] = float32(rand.NormFloat64())
	}
	data := client.Encode(nil, client.FP16, weights)
	tensor := safetensors.Tensor{Name: "items.weight", Type: "F16", Shape: []int64{int64(rows), 128}, Bytes: int64(len(data))}
	header := safetensors.Header{Tensors: []safetensors.Tensor{tensor}}
	path := filepath.Join(c.t.TempDir(), "items.safetensors")
	c.must(os.WriteFile(path, append(header.Encode(), data...), 0o644))
	return path
}

// awaitRegionRows waits until status shows every region with its hosts ready, and with so many rows.
func (c cluster) awaitRegionRows(rows uint64) {
	c.t.Helper()
	c.await(func() error {
		status, err := c.askStatus()
		for _, region := range status.GetRegions() {
			if region.Rows != rows || region.HostsReady == 0 || region.FrontierAge == nil {
				err = errors.Join(err, fmt.Errorf("waiting for %d rows: %v", rows, region))
			}
		}
		return err
	})
}

// This is the lab's scenario `bulk` in small. The file takes the link longer than the bound.
func TestAnImportThatTakesLongerThanTheBoundFailsNoLookup(t *testing.T) {
	const rows = 5000
	plan := smallest()
	plan.Settings += "\nstaleness: {target: 7s, bound: 10s}"
	plan.Budget = 1e6
	c := start(t, plan)
	live := client.Batch{Table: "users", IDs: []uint64{1, 2, 3, 4, 5, 6, 7, 8}, Values: make([]byte, 8*16)}
	_, err := c.publisher("trainer").Publish(c.ctx, live)
	c.must(err)
	c.awaitRegionRows(8)
	reader, path := c.reader("europe"), c.randomItems(rows)

	var output string
	imported := make(chan error, 1)
	go func() {
		var err error
		output, err = c.command("import", path)
		imported <- err
	}()
	c.awaitStatus(`freshet-import .* europe\nWhile a load runs, the margin for a cut link may shrink to 2.4s`)
	for c.status().Regions[0].Rows < rows+8 {
		if _, err := reader.Lookup(c.ctx, "users", live.IDs); err != nil {
			t.Fatalf("a lookup of the live table failed: %v", err)
		}
		time.Sleep(200 * time.Millisecond)
	}
	c.must(<-imported)
	if !regexp.MustCompile(`importing: [1-9]\d%, .* to go, paced by europe`).MatchString(output) {
		t.Errorf("the import showed no progress:\n%s", output)
	}
}

func TestAnImportWaitsNeitherInAnEmptyClusterNorForARegionPastTheBound(t *testing.T) {
	const rows = 8000 // 2 MB
	plan := smallest()
	plan.Settings += "\nstaleness: {target: 4s, bound: 6s}"
	plan.Budget, plan.Cuttable, plan.Copies = 8e6, true, 0
	c := start(t, plan)
	load, err := c.origin().BeginLoad(c.ctx, client.LoadOptions{Name: "first"})
	c.must(err)
	publisher := c.publisher("trainer")
	twice := bulk(0, 2)
	twice.Deletes = twice.IDs[:1]
	for _, err := range load.Parts(c.ctx, twice) {
		if err == nil {
			t.Fatal("a batch that writes and deletes one id was cut into parts that would each be published")
		}
	}
	for part, err := range load.Parts(c.ctx, bulk(0, rows)) {
		c.must(err)
		if len(part.IDs) != rows {
			t.Fatalf("the first load was given room for only %d rows", len(part.IDs))
		}
		_, err = publisher.Publish(c.ctx, part)
		c.must(err)
	}
	c.awaitStatus("began in an empty cluster is not paced")
	load.End()
	c.awaitRegionRows(rows)

	c.must(c.SetBudget(c.ctx, "europe", 1e6))
	path := c.randomItems(rows)
	c.SetCut("europe", c.Origins, true)
	c.mustCommand("import", path)
	if warnings := fmt.Sprint(c.status().Warnings); !strings.Contains(warnings, "its hosts are refusing lookups") {
		t.Errorf("the import ended before europe had passed the bound: %s", warnings)
	}
}

// A region that nobody has heard never shows that earlier grants have crossed, so the new leader must not assume more than there were.
func TestASmallLoadGoesOnUnderANewLeaderBesideAnUnheardRegion(t *testing.T) {
	plan := smallest()
	plan.Copies = 0
	c := start(t, plan)
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(0), nil)
	load, err := c.origin().BeginLoad(c.ctx, client.LoadOptions{Name: "small"})
	if err != nil {
		t.Fatal(err)
	}
	c.stopAll(c.Processes()...)
	c.startAll(c.Origins...)
	c.resume()
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	for range 3 {
		if rows, err := load.Reserve(ctx, "users", 100, 32); rows != 100 {
			t.Fatalf("the load got room for %d rows (%v)", rows, err)
		}
	}
}
