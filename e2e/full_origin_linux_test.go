package e2e

import (
	"bufio"
	"bytes"
	"context"
	encoding "encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
	"github.com/larkfeed/freshet/knownbug"
)

// smallOriginBytes leaves a node room for about 40 MB of rows.
const smallOriginBytes = 120_000_000

func startForSmallOrigin(t *testing.T, moreSettings ...string) *limited {
	plan := smallest()
	plan.Dedicated, plan.TLS, plan.History = true, false, testTimeout
	plan.Settings = `cluster: e2e
partitions: 4
groups: 2
tables: [{name: items, format: fp32, dimension: 256}, {name: others, format: fp32, dimension: 256}, {name: tower, format: fp32, dense: true}]
` + strings.Join(moreSettings, "\n")
	c := startLimitedBy(t, plan)
	c.publisher = c.cluster.publisher("trainer")
	return c
}

func idsBetween(first, end int) (ids []uint64) {
	for id := first; id < end; id++ {
		ids = append(ids, uint64(id))
	}
	return ids
}

// itemsFile writes a checkpoint in which each row takes 1 KiB, and has all its bytes alike.
func (c *limited) itemsFile(first, end int, fill byte) string {
	rows := int64(end - first)
	header := safetensors.Header{Tensors: []safetensors.Tensor{
		{Name: "items.ids", Type: "I64", Shape: []int64{rows}, Bytes: 8 * rows},
		{Name: "items.weight", Type: "F32", Shape: []int64{rows, 256}, Bytes: 1024 * rows},
	}}
	ids, err := encoding.Append(nil, encoding.LittleEndian, idsBetween(first, end))
	path := filepath.Join(c.t.TempDir(), "model.safetensors")
	c.must(errors.Join(err, os.WriteFile(path, slices.Concat(header.Encode(), ids, bytes.Repeat([]byte{fill}, 1024*int(rows))), 0o644)))
	return path
}

// awaitRowsThatFit waits until every leader has heard of the small node, and returns how many more rows of 1 KiB it has memory for.
func (c *limited) awaitRowsThatFit() (rows int) {
	c.await(func() error {
		answers, err := c.origin().PrepareImport(c.ctx, &freshetv1.PrepareImportRequest{})
		for _, answer := range answers {
			if answer.MemoryForRows == nil || *answer.MemoryForRows > smallOriginBytes {
				return errors.New("some leader has not heard of the limit")
			}
			rows = int(*answer.MemoryForRows) / (1024 + 32)
		}
		return err
	})
	return rows
}

// fillMemory publishes new ids of a table until the origin refuses some.
func (c *limited) fillMemory(table string) {
	for first := 1 << 30; ; first += 1000 {
		_, err := c.publisher.Publish(c.ctx, client.Batch{Table: table, IDs: idsBetween(first, first+1000), Values: make([]byte, 1000*1024)})
		if _, isFull := errors.AsType[*client.CapacityError](err); isFull {
			return
		}
		c.must(err)
	}
}

// fillMemoryForGood is not content with a node that is full for a moment, as one is that has just replayed its log.
// The refused batches make enough garbage for it to collect, and it must have nothing left to give back.
func (c *limited) fillMemoryForGood(table string) {
	const each, inARow = 1000, 20
	for first, refused := 1<<30, 0; refused < inARow || c.awaitRowsThatFit() >= each; first += each {
		_, err := c.publisher.Publish(c.ctx, client.Batch{Table: table, IDs: idsBetween(first, first+each), Values: make([]byte, each*1024)})
		if _, isFull := errors.AsType[*client.CapacityError](err); isFull {
			refused++
			time.Sleep(time.Duration(min(refused, 5*inARow)) * 10 * time.Millisecond)
		} else {
			c.must(err)
			refused = 0
		}
	}
}

// writeUntilHeld goes on until a write has waited for memory for some seconds, or the node has passed its limit.
func (c *limited) writeUntilHeld(node *local.Process, write func(ctx context.Context, i int) error) {
	for i := 0; c.peakBytes(node) <= smallOriginBytes; i++ {
		ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
		err := write(ctx, i)
		cancel()
		if strings.Contains(fmt.Sprint(err), "memory is full") {
			break
		}
		if !errors.Is(err, context.DeadlineExceeded) || c.ctx.Err() != nil {
			c.must(err)
		}
	}
	c.expectPeakBelow(node, smallOriginBytes)
}

func (c *limited) publishUntilHeld(node *local.Process, next func(i int) client.Batch) {
	publisher := c.cluster.publisher("runaway")
	defer publisher.Close()
	c.writeUntilHeld(node, func(ctx context.Context, i int) error {
		_, err := publisher.Publish(ctx, next(i))
		return err
	})
}

func (c *limited) deleteItems(first, end int) {
	_, err := c.publisher.Publish(c.ctx, client.Batch{Table: "items", Deletes: idsBetween(first, end)})
	c.must(err)
}

func TestAnImportFitsTheOriginsMemoryOrChangesNothing(t *testing.T) {
	c := startForSmallOrigin(t)
	node := c.restartOriginUnder(smallOriginBytes)
	c.mustCommand("import", c.itemsFile(0, 1000, 1))
	c.checkImportRefused("has memory for only", "items", c.itemsFile(0, 90_000, 2))
	c.expectOriginRows("items", 1000)

	// A trainer takes all the memory that it can get meanwhile.
	rows := 1000 + c.awaitRowsThatFit()/3
	importing := c.launch("import", "--rate", "100Mbps", c.itemsFile(0, rows, 3))
	c.awaitTableState("items", freshetv1.Receipt_STATE_OPEN)
	c.fillMemory("others")
	c.must(importing.Wait())
	c.expectOriginRows("items", rows)
	c.expectPeakBelow(node, smallOriginBytes)
}

// The origin must not pass over these deletes, or a salvage could bring back the rows that they name.
func TestDeletesOfAbsentIDsTakeNoOriginNodePastItsMemoryLimit(t *testing.T) {
	c := startForSmallOrigin(t)
	node := c.restartOriginUnder(smallOriginBytes)
	c.addRows(5)
	c.publishUntilHeld(node, func(i int) client.Batch {
		return client.Batch{Table: "others", Deletes: idsBetween(i*50_000, (i+1)*50_000)}
	})
	c.deleteItems(0, 5100) // a few of which are absent too
	c.expectOriginRows("items", 0)
}

func TestNewLayersTakeNoOriginNodePastItsMemoryLimit(t *testing.T) {
	c := startForSmallOrigin(t)
	node := c.restartOriginUnder(smallOriginBytes)
	layer := func(i int) client.Batch {
		return client.Batch{Table: "tower", IDs: []uint64{uint64(i)}, Values: make([]byte, 1<<20)}
	}
	c.publishUntilHeld(node, layer)
	for _, b := range []client.Batch{layer(0), {Table: "tower", Deletes: []uint64{1}}} {
		_, err := c.publisher.Publish(c.ctx, b)
		c.must(err)
	}
}

func TestASalvageTakesNoOriginNodePastItsMemoryLimit(t *testing.T) {
	c := startForSmallOrigin(t)
	node, origin := c.restartOriginUnder(smallOriginBytes), c.origin()
	c.writeUntilHeld(node, func(ctx context.Context, i int) error {
		request := &freshetv1.RescueRequest{
			Table: "items", Ids: idsBetween(i*1000, (i+1)*1000), Values: make([]byte, 1000*1024),
			Versions: slices.Repeat([]uint64{math.MaxUint64}, 1000), SalvageId: 1, Doubtful: freshetv1.RescueRequest_DOUBTFUL_TAKE,
		}
		batch.SumRescue(request)
		_, err := origin.Rescue(ctx, request)
		return err
	})
}

func TestAFullOriginTakesOnlyTheExportsThatFit(t *testing.T) {
	c := startForSmallOrigin(t)
	large, small := t.TempDir(), t.TempDir()
	c.addRows(25)
	c.mustCommand("export", large)
	c.deleteItems(1000, 25_000)
	c.mustCommand("export", small)
	c.deleteItems(0, 100)
	node := c.restartOriginUnder(smallOriginBytes)
	c.fillMemoryForGood("items")

	c.checkImportRefused("has memory for only", "items", large, "--others", "keep")
	c.awaitCommand("import", small, "--others", "delete") // since rows in flight can leave so small a node nothing at all for a moment
	c.expectOriginRows("items", 1000)
	c.expectPeakBelow(node, smallOriginBytes)
}

func TestAFullOriginTakesOnlyTheRollbacksThatFit(t *testing.T) {
	c := startForSmallOrigin(t)
	c.completeBase()
	c.addRows(40)
	withAll := c.awaitRestorePoint()
	c.deleteItems(1000, 40_000)
	withFew := c.awaitRestorePoint()
	c.deleteItems(0, 100)
	c.restartOriginUnder(smallOriginBytes)
	c.fillMemoryForGood("items")

	c.checkCommandRefused("no row was changed: group", "rollback", "--to", withAll)
	c.mustCommand("rollback", "--to", withFew)
	c.expectOriginRows("items", 1000)
}

// Under so long a target, the memory of the deleted rows does not come back during the test. It is all that they need.
func TestAMassDeleteCanBeUndoneBeforeItsMemoryIsBack(t *testing.T) {
	const limit, rows = 250e6, 60_000
	c := startForSmallOrigin(t, "staleness: {target: 2h, bound: 3h}")
	export := t.TempDir()
	node := c.restartOriginUnder(limit)
	c.addRows(rows / 1000)
	c.mustCommand("export", export)
	c.deleteItems(0, rows)
	c.awaitCommand("import", export) // since the leaders hear of the node's memory a moment late
	c.expectOriginRows("items", rows)
	c.expectPeakBelow(node, limit)
}

// It could take its rows back, or keep them aside until it has them all.
func TestAnImportThatLosesItsMemoryLeavesOneModel(t *testing.T) {
	if knownbug.StillFails(t, "the import waits with rows of both models") {
		return
	}
	const old, fresh = 1000, 40_000
	c := startForSmallOrigin(t)
	node := c.Origins[0]
	c.mustCommand("import", c.itemsFile(0, old, 1))
	importing := c.prepare(c.ctx, trust.Operator, "import", "--rate", "20Mbps", "--others", "delete", c.itemsFile(old, old+fresh, 2))
	notes, err := importing.StderrPipe()
	c.must(errors.Join(err, importing.Start()))
	defer func() { _, _ = importing.Process.Kill(), importing.Wait() }()
	c.await(func() error {
		if c.metric(node, "freshet_rows") <= old {
			return errors.New("no new row has come")
		}
		return nil
	})
	c.must(os.WriteFile(filepath.Join(c.cgroups, strconv.Itoa(node.ID()), "memory.high"), []byte("40000000"), 0o600))
	for lines := bufio.NewScanner(notes); lines.Scan() && !strings.Contains(lines.Text(), "memory is full"); {
	}
	if rows := c.metric(node, "freshet_rows"); rows != old && rows != fresh {
		t.Errorf("the import waits with rows of both models: the origin has %.0f", rows)
	}
}

// The node could stay out of the groups, and say why.
func TestANodeJoinsNoGroupsThatItHasNoMemoryFor(t *testing.T) {
	if knownbug.StillFails(t, "origin.* would have been killed at") {
		return
	}
	const limit = 80e6
	c := startForSmallOrigin(t)
	c.addRows(60)
	node := c.Origins[0]
	c.must(errors.Join(node.Stop(), os.RemoveAll(node.Data)))
	c.must(os.WriteFile(filepath.Join(c.cgroups, "memory.high"), fmt.Append(nil, limit), 0o600))
	c.must(node.Start())
	c.await(func() error {
		_, err := c.fetch(node, "/readyz")
		if c.peakBytes(node) > limit || strings.Contains(fmt.Sprint(err), "no memory") {
			return nil
		}
		return err
	})
	c.expectPeakBelow(node, limit)
}
