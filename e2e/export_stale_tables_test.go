package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// An origin node that was out of touch while a table was added is the first to answer the export.
func TestAnExportHasATableThatTheQuickestOriginNodeHasNotHeardOf(t *testing.T) {
	c := start(t, smallest())
	behind, others := c.Origins[2], c.Origins[:2]
	c.must(behind.Signal(syscall.SIGSTOP))
	c.awaitWarning("origin_down", behind.Name)

	text, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	c.must(os.WriteFile(c.ConfigPath, bytes.Replace(text, []byte("tables:\n"), []byte("tables:\n  - {name: added, format: fp32, dimension: 4}\n"), 1), 0o600))
	publisher, err := client.NewPublisher(c.ctx, local.Addresses(others), "trainer", c.As(trust.Trainer))
	c.must(err)
	defer publisher.Close()
	c.await(func() error {
		_, err := publisher.Publish(c.ctx, client.Batch{Table: "added", IDs: hundredUsers(0), Weights: make([]float32, 400)})
		return err
	})

	// The others answer only once the export has made its folder, or has waited some seconds for them.
	folder := filepath.Join(t.TempDir(), "snapshot")
	var output bytes.Buffer
	export := c.prepare(c.ctx, trust.Operator, "export", folder)
	export.Stdout = &output
	c.must(errors.Join(others[0].Signal(syscall.SIGSTOP), others[1].Signal(syscall.SIGSTOP), behind.Signal(syscall.SIGCONT), export.Start()))
	for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(5 * time.Millisecond) {
		if _, err := os.Stat(folder); err == nil {
			break
		}
	}
	c.must(errors.Join(others[0].Signal(syscall.SIGCONT), others[1].Signal(syscall.SIGCONT)))
	if export.Wait() != nil {
		t.Log("the export failed, which is right too")
		return
	}
	if files, _ := filepath.Glob(filepath.Join(folder, "added-*.safetensors")); len(files) == 0 {
		t.Errorf("the export succeeded without the table `added`, whose rows were acknowledged before it began:\n%s", &output)
	}
}

// The same, with no race: every node's description of the cluster lacks the table, as that of one which is behind would.
func TestAnExportDoesNotTakeItsTablesFromADescription(t *testing.T) {
	c := start(t, smallest())
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(0), nil)
	behind := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := call(ctx, method, request, reply, cc, options...)
		if description, ok := reply.(*freshetv1.DescribeResponse); ok {
			description.Tables = slices.DeleteFunc(description.Tables, func(table *freshetv1.Table) bool { return table.Name == "users" })
		}
		return err
	})
	origin, err := client.DialOrigin(c.ctx, local.Addresses(c.Origins), c.As(trust.Operator), behind)
	c.must(err)
	defer origin.Close()
	path := t.TempDir()
	folder, err := disk.OS(path)
	c.must(err)
	_, err = snapshot.Export{Origin: origin, Folder: folder, FileBytes: 1 << 20, Progress: &snapshot.Progress{}}.Run(c.ctx)
	c.must(err)
	if rows := c.salvageLossRows(path, "users"); rows != 100 {
		t.Errorf("the export has %d of 100 users", rows)
	}
}
