package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// roundTableTo edits a table's precision, and waits until every origin node has taken it.
func (c cluster) roundTableTo(table string, step float64) {
	c.t.Helper()
	text, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	precision := "exact"
	if step != 0 {
		precision = fmt.Sprint(step)
	}
	entry := regexp.MustCompile(`\{(precision: [^,]+, )?name: ` + table + `,`)
	c.must(os.WriteFile(c.ConfigPath, entry.ReplaceAll(text, fmt.Appendf(nil, "{precision: %s, name: %s,", precision, table)), 0o600))
	for _, node := range c.Origins {
		directory := freshetv1.NewDirectoryServiceClient(c.dial(node.Address))
		c.await(func() error {
			told, err := directory.Describe(c.ctx, &freshetv1.DescribeRequest{})
			if !slices.ContainsFunc(told.GetTables(), func(t *freshetv1.Table) bool { return t.Name == table && t.Grid.GetStep() == step }) {
				return errors.Join(err, fmt.Errorf("%s has not taken the edit", node.Name))
			}
			return nil
		})
	}
}

func (c cluster) awaitGridStep(publisher *client.Publisher, table string, step float64) {
	c.t.Helper()
	c.await(func() error {
		if grid, err := publisher.Grid(c.ctx, table); grid.Step != step {
			return errors.Join(err, fmt.Errorf("the publisher's grid is %v", grid))
		}
		return nil
	})
}

// trueItems returns a batch of the table items, with the trainer's own weights.
func trueItems(rows int, seed uint64) client.Batch {
	random, batch := rand.New(rand.NewPCG(seed, 0)), client.Batch{Table: "items"}
	for id := range uint64(rows) {
		batch.IDs = append(batch.IDs, id)
		for range 128 {
			batch.Weights = append(batch.Weights, float32(0.1*random.NormFloat64()))
		}
	}
	return batch
}

// fp16OnGrid rounds rows that are large enough for the step, without the client's help.
func fp16OnGrid(weights []float32, step float64) []byte {
	rounded := make([]float32, len(weights))
	for i, w := range weights {
		if multiple := math.RoundToEven(float64(w) / step); multiple != 0 {
			rounded[i] = float32(multiple * step)
		}
	}
	return client.Encode(nil, client.FP16, rounded)
}

// awaitItems waits until a host serves rows with these bytes and, unless they are nil, these versions.
func (c cluster) awaitItems(reader *client.Reader, ids []uint64, values []byte, versions []uint64) {
	c.t.Helper()
	c.await(func() error {
		rows, err := reader.Lookup(c.ctx, "items", ids)
		if err == nil && (!bytes.Equal(rows.Values, values) || versions != nil && !slices.Equal(rows.Versions, versions)) {
			err = errors.New("the host serves other rows")
		}
		return err
	})
}

func TestRoundingFollowsTheConfigurationAndUnchangedRowsStayHome(t *testing.T) {
	const step = 0x1p-8
	c := start(t, smallest())
	publisher, reader, batch := c.publisher("trainer"), c.reader("europe"), trueItems(5000, 1)
	publish := func(b client.Batch) []uint64 {
		t.Helper()
		versions, err := publisher.Publish(c.ctx, b)
		c.must(err)
		return versions
	}
	exactValues := client.Encode(nil, client.FP16, batch.Weights)
	roundedEarly, err := publisher.Round(c.ctx, batch)
	c.must(err)
	c.roundTableTo("items", step)
	c.awaitGridStep(publisher, "items", step)
	c.awaitItems(reader, batch.IDs, exactValues, publish(roundedEarly))

	// Training code that knows nothing of grids.
	ownValues := slices.Clone(exactValues)
	versions := publish(client.Batch{Table: "items", IDs: batch.IDs, Values: ownValues})
	c.awaitItems(reader, batch.IDs, fp16OnGrid(client.Decode(nil, client.FP16, exactValues), step), versions)
	if !bytes.Equal(ownValues, exactValues) {
		t.Error("the caller's bytes were rounded in place")
	}

	publisher = c.publisher("successor")
	receipt, err := publisher.Submit(c.ctx, batch)
	c.must(err)
	values := fp16OnGrid(batch.Weights, step)
	if receipt.Grid() != (client.Grid{Step: step}) || !bytes.Equal(receipt.Values(), values) {
		t.Fatalf("a new publisher's first batch is not on the table's grid, but on %v", receipt.Grid())
	}
	versions, err = receipt.Wait()
	c.must(err)
	c.awaitItems(reader, batch.IDs, values, versions)

	// Row 0 changes each time, and shows when the others would have arrived.
	const repeats = 10
	before, began := c.crossed(), time.Now()
	for range repeats {
		batch.Weights[0] += step
		again := publish(batch)
		if again[0] <= versions[0] || !slices.Equal(again[1:], versions[1:]) {
			t.Fatal("only row 0 should have a new version")
		}
		versions = again
		c.awaitItems(reader, batch.IDs, fp16OnGrid(batch.Weights, step), versions)
	}
	const heartbeatBytesPerSecond = 10_000
	unchanged, crossed := float64(repeats*len(batch.IDs)), c.crossed()-before
	if crossed > unchanged/4+heartbeatBytesPerSecond*time.Since(began).Seconds() {
		t.Errorf("%.0f unchanged rows put %.0f bytes on the link", unchanged, crossed)
	}

	// So it is for a client in another language, and with a new leader.
	leader := c.leaderOf(0)
	leader.Kill()
	survivor := c.Origins[slices.IndexFunc(c.Origins, func(node *local.Process) bool { return node != leader })]
	if again := publish(batch); !slices.Equal(again, versions) {
		t.Error("unchanged rows got new versions after a failover")
	}
	node := freshetv1.NewPublishServiceClient(c.dial(survivor.Address))
	request, err := firstRequest(c.ctx, node, "by-hand", &freshetv1.Rows{Table: "items", Ids: batch.IDs, Values: fp16OnGrid(batch.Weights, step)})
	c.must(err)
	answer, err := publishByHand(c.ctx, node, request)
	if !slices.Equal(answer.GetVersions(), versions) {
		t.Errorf("Publish gave unchanged rows new versions, or failed: %v", err)
	}
}

func TestImportRoundsTrueWeightsButNotARoundedSnapshot(t *testing.T) {
	c := start(t, smallest())
	reader, batch, folder := c.reader("europe"), trueItems(1000, 1), t.TempDir()
	file, exactSnapshot, roundedSnapshot := filepath.Join(folder, "model.safetensors"), filepath.Join(folder, "exact"), filepath.Join(folder, "rounded")
	data := client.Encode(nil, client.FP32, batch.Weights)
	header := safetensors.Header{Tensors: []safetensors.Tensor{{Name: "items.weight", Type: "F32", Shape: []int64{1000, 128}, Bytes: int64(len(data))}}}
	c.must(os.WriteFile(file, append(header.Encode(), data...), 0o600))
	expectImport := func(changed int, values []byte, arguments ...string) {
		t.Helper()
		output := c.mustCommand(append([]string{"import"}, arguments...)...)
		if !regexp.MustCompile(fmt.Sprintf(`\nitems +%d +%d `, len(batch.IDs)-changed, changed)).MatchString(output) {
			t.Fatalf("import %v should have changed %d rows:\n%s", arguments, changed, output)
		}
		c.awaitItems(reader, batch.IDs, values, nil)
	}
	exact, fine := client.Encode(nil, client.FP16, batch.Weights), fp16OnGrid(batch.Weights, 0x1p-10)
	c.mustCommand("import", file)
	c.mustCommand("export", exactSnapshot)

	c.roundTableTo("items", 0x1p-10)
	expectImport(0, exact, exactSnapshot)
	expectImport(1000, fine, file)
	expectImport(0, fine, file, "--dry-run")
	c.mustCommand("export", roundedSnapshot)

	c.roundTableTo("items", 0x1p-6)
	expectImport(1000, fp16OnGrid(client.Decode(nil, client.FP16, exact), 0x1p-6), exactSnapshot)
	expectImport(1000, fine, roundedSnapshot)
	expectImport(1000, exact, exactSnapshot, "--exact")
}
