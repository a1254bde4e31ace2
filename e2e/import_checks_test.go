package e2e

import (
	"context"
	encoding "encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// usersFile writes a checkpoint of usersOfNorm. Each row takes 16 bytes of the capacity.
func (c cluster) usersFile(first, end uint64, norm float32) string {
	b := usersOfNorm(first, end, norm)
	rows := int64(len(b.IDs))
	header := safetensors.Header{Tensors: []safetensors.Tensor{
		{Name: "users.ids", Type: "I64", Shape: []int64{rows}, Bytes: 8 * rows},
		{Name: "users.weight", Type: "F32", Shape: []int64{rows, 4}, Bytes: 16 * rows},
	}}
	ids, err := encoding.Append(nil, encoding.LittleEndian, b.IDs)
	path := filepath.Join(c.t.TempDir(), "model.safetensors")
	c.must(errors.Join(err, os.WriteFile(path, slices.Concat(header.Encode(), ids, b.Values), 0o644)))
	return path
}

// checkImportRefused wants the same verdict of the dry run, and no trace of either in the table's receipt.
func (c cluster) checkImportRefused(why, table string, arguments ...string) {
	c.t.Helper()
	before, err := c.origin().Receipts(c.ctx, time.Time{}, table)
	c.must(err)
	c.checkCommandRefused(why, slices.Concat([]string{"import", "--dry-run"}, arguments)...)
	c.checkCommandRefused(why, slices.Concat([]string{"import"}, arguments)...)
	after, err := c.origin().Receipts(c.ctx, time.Time{}, table)
	if c.must(err); after[table].GetRevision() != before[table].GetRevision() {
		c.t.Errorf("the refused import has changed the receipt from %v to %v", before[table], after[table])
	}
}

func (c cluster) limitCapacity(bytes uint64) {
	c.writeEdited(c.ConfigPath, "\norigin:\n", fmt.Sprintf("\norigin:\n  capacity: %dB\n", bytes))
	c.awaitCapacity(bytes)
}

func (c cluster) awaitCapacity(bytes uint64) {
	c.await(func() error {
		answers, err := c.origin().PrepareImport(c.ctx, &freshetv1.PrepareImportRequest{})
		if slices.ContainsFunc(answers, func(answer *freshetv1.PrepareImportResponse) bool { return answer.Capacity != bytes }) {
			return errors.New("some leader has not read the capacity")
		}
		return err
	})
}

func TestAnImportFitsTheCapacityOrChangesNothing(t *testing.T) {
	c := start(t, smallest())
	reader := c.reader("europe")
	c.limitCapacity(16 * 3000)
	c.mustCommand("import", c.usersFile(0, 2000, 1))
	c.checkImportRefused("origin.capacity", "users", c.usersFile(0, 3001, 2))
	c.checkImportRefused("origin.capacity", "users", c.usersFile(2000, 5000, 2))
	c.expectOriginRows("users", 2000)
	c.awaitNorm(reader, 0, 2000, 1)

	// Only the result of this one fits, and only just, so some group passes its share.
	c.mustCommand("import", c.usersFile(2000, 5000, 3), "--others", "delete")
	c.awaitNorm(reader, 2000, 5000, 3)
	c.awaitNorm(reader, 0, 2000, 0)
	c.mustCommand("import", c.usersFile(2000, 5000, 4))
}

func TestAnImportHoldsItsRoomAgainstOthersAndThroughANewLeader(t *testing.T) {
	c := start(t, smallest())
	reader, trainer := c.reader("europe"), c.publisher("trainer")
	c.limitCapacity(16 * 3000)
	c.mustCommand("import", c.usersFile(0, 100, 1))
	c.awaitNorm(reader, 0, 100, 1)
	slowly := []string{"import", "--rate", "60kbps"}
	for first := uint64(100); first < 3000; first += 290 {
		slowly = append(slowly, c.usersFile(first, first+290, 2))
	}
	importing := c.launch(slowly...)
	c.awaitTableState("users", freshetv1.Receipt_STATE_OPEN)
	c.checkCommandRefused("origin.capacity", "import", c.usersFile(5000, 5200, 3), "--writer", "another")
	if _, err := trainer.Publish(c.ctx, usersOfNorm(6000, 6200, 3)); !strings.Contains(fmt.Sprint(err), "capacity") {
		t.Errorf("a trainer that wants the import's room got %v", err)
	}

	// From now on a leader refuses every id of the import until it has heard of the reservation.
	c.writeEdited(c.ConfigPath, "capacity: 48000B", "capacity: 16B")
	c.awaitCapacity(16)
	c.leaderOf(1).Kill()
	c.must(importing.Wait())
	c.awaitNorm(reader, 100, 3000, 2)
}

// Like new leaders, these know of no reservation when the first rows come. The origin is so full that they then refuse every id.
func TestAnImportSendsAgainWhatALeaderWithoutItsReservationRefuses(t *testing.T) {
	c := start(t, smallest())
	c.mustCommand("import", c.usersFile(0, 100, 1))
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "items", IDs: usersOfNorm(0, 100, 0).IDs, Values: make([]byte, 100*256)})
	c.must(err)
	c.limitCapacity(16)
	progress := &snapshot.Progress{}
	lose := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if prepare, is := request.(*freshetv1.PrepareImportRequest); is && progress.Stage().Name != "importing" {
			prepare.ReserveBytes = nil
		}
		return call(ctx, method, request, reply, conn, options...)
	}
	origin, err := client.DialOrigin(c.ctx, []string{c.Origins[0].Address}, c.As(trust.Operator), grpc.WithChainUnaryInterceptor(lose))
	c.must(err)
	defer origin.Close()
	publisher := c.publisher("import")
	_, err = snapshot.Import{
		Origin: origin, Name: "import", Paths: []string{c.usersFile(100, 200, 2)}, Others: snapshot.Delete, Unpaced: true, Progress: progress,
		Open: func(context.Context) (*client.Publisher, error) { return publisher, nil },
	}.Run(c.ctx)
	c.must(err)
	c.awaitNorm(c.reader("europe"), 100, 200, 2)
}

func TestAnImportThatARollbackShutsOutChangesNothing(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	point := c.awaitRestorePoint()
	c.awaitCommand("rollback", "--to", point)
	c.checkImportRefused("--resume-writers", "items", c.checkpointOf(2, 100, 4))
	c.awaitCommand("rollback", "--resume-writers")
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
}

func TestAnImportThatIsRefusedForItsLayoutChangesNothing(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	header := safetensors.Header{Tensors: []safetensors.Tensor{{Name: "tower.bias", Type: "F32", Shape: []int64{1, 2}, Bytes: 8}}}
	reshaped := filepath.Join(t.TempDir(), "model.safetensors")
	c.must(os.WriteFile(reshaped, append(header.Encode(), make([]byte, 8)...), 0o644))
	c.checkImportRefused("other names, shapes", "tower", reshaped)
}

func TestStatusCountsTheRoomThatImportsHold(t *testing.T) {
	c := start(t, smallest())
	c.limitCapacity(16 * 3000)
	_, err := c.origin().PrepareImport(c.ctx, &freshetv1.PrepareImportRequest{Writer: "import", ReserveBytes: new(uint64(16 * 3000))})
	c.must(err)
	c.awaitStatus(`the rows, with 48 kB that imports are yet to add, have reached the capacity`)
}
