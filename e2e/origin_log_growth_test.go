package e2e

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// wireBetweenOrigins has one origin node reach another through this process, until whole ends.
func (c cluster) wireBetweenOrigins(whole context.Context, from, to *local.Process) {
	c.t.Helper()
	address, err := local.FreeAddress()
	c.must(err)
	listener, err := net.Listen("tcp", address)
	c.must(err)
	context.AfterFunc(whole, func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", to.Address)
			if err != nil {
				near.Close()
				continue
			}
			hangUp := func() { near.Close(); far.Close() }
			context.AfterFunc(whole, hangUp)
			go func() { _, _ = io.Copy(near, far); hangUp() }()
			go func() { _, _ = io.Copy(far, near); hangUp() }()
		}
	}()
	text, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	path := filepath.Join(c.t.TempDir(), "freshet.yaml")
	c.must(os.WriteFile(path, bytes.ReplaceAll(text, []byte(to.Address), []byte(address)), 0o600))
	c.must(from.Stop())
	from.SetFlag("--config", path)
	c.must(from.Start())
	c.awaitReadyz(from)
}

// originLogMiB is the size of an origin node's log.
func originLogMiB(node *local.Process) int64 {
	var size int64
	names, _ := filepath.Glob(filepath.Join(node.Data, "log-*"))
	for _, name := range names {
		if info, err := os.Stat(name); err == nil {
			size += info.Size()
		}
	}
	return size >> 20
}

// docs/origin.md: a node keeps a log of up to twice its rows, or 128 MiB for small models.
// Here the model has 12 MiB, and every group keeps its leader and its quorum throughout.
func TestTheOriginsLogStaysBoundedWhileTwoNodesCannotReachEachOther(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, cutIt := range map[string]bool{"cut": true, "control: no cut": false} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Binary, plan.Budget, plan.Copies = plainBinary, 1e6, 0
			c := start(t, plan)
			whole, cut := context.WithCancel(c.ctx)
			defer cut()
			c.wireBetweenOrigins(whole, c.Origins[0], c.Origins[1])
			c.wireBetweenOrigins(whole, c.Origins[1], c.Origins[0])
			c.awaitWhole()
			time.Sleep(10 * time.Second) // so that each node leads its own group again

			const layers, cutAtMiB, totalMiB, limitMiB = 12, 60, 900, 3 * 128
			publisher := c.publisher("trainer")
			var publishedMiB atomic.Int64
			var trainers errgroup.Group
			for id := range uint64(layers) {
				trainers.Go(func() error {
					layer := client.Batch{Table: "tower", IDs: []uint64{id}, Values: make([]byte, 1<<20)}
					for publishedMiB.Load() < totalMiB {
						if _, err := publisher.Publish(c.ctx, layer); err != nil {
							return err
						}
						if publishedMiB.Add(1) == cutAtMiB && cutIt {
							cut()
						}
					}
					return nil
				})
			}
			c.must(trainers.Wait())
			time.Sleep(5 * time.Second) // so that the last round of checkpoints ends
			for _, node := range c.Origins {
				t.Logf("%s has %d MiB of log", node.Name, originLogMiB(node))
				if size := originLogMiB(node); size > limitMiB {
					t.Errorf("after %d MiB of publishes to a model of %d MiB, %s has %d MiB of log", totalMiB, layers, node.Name, size)
				}
			}
		})
	}
}
