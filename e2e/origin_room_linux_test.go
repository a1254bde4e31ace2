package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// startOnSmallDisks gives each origin node the disk that docs/origin.md asks for.
func startOnSmallDisks(t *testing.T, rowBytes int, regions ...string) cluster {
	c := startForMuchTraining(t, regions...)
	c.shrinkDisks(4*rowBytes, c.Origins...)
	return c
}

func startForMuchTraining(t *testing.T, regions ...string) cluster {
	plan := smallest()
	plan.Binary, plan.Regions, plan.Copies, plan.TLS, plan.Budget = plainBinary, regions, 0, false, 1e10
	plan.Settings += "\n  - {name: kilobytes, format: fp32, dimension: 256}"
	return start(t, plan)
}

func (c cluster) shrinkDisks(bytes int, nodes ...*local.Process) {
	t := c.t
	for _, node := range nodes {
		backup := t.TempDir()
		c.must(errors.Join(node.Stop(), os.CopyFS(backup, os.DirFS(node.Data))))
		if err := syscall.Mount("tmpfs", node.Data, "tmpfs", 0, fmt.Sprint("size=", bytes)); err != nil {
			c.must(node.Start())
			t.Skipf("cannot mount a small file system: %v", err)
		}
		t.Cleanup(func() { c.must(syscall.Unmount(node.Data, syscall.MNT_DETACH)) })
		c.must(errors.Join(os.CopyFS(node.Data, os.DirFS(backup)), node.Start()))
		c.awaitReadyz(node)
	}
}

// rewriteLayers publishes each layer some times, with so many publishes under way at once.
func (c cluster) rewriteLayers(layers, layerBytes, times, atOnce int) {
	c.rewriteParts(layers, layerBytes, times, atOnce, func(layer int) client.Batch {
		return client.Batch{Table: "tower", IDs: []uint64{uint64(layer)}}
	})
}

// rewriteRows publishes so many MiB of rows some times.
func (c cluster) rewriteRows(megabytes, times int) {
	c.rewriteParts(megabytes, 1<<20, times, 2, func(part int) client.Batch {
		batch := client.Batch{Table: "kilobytes"}
		for i := range 1 << 10 {
			batch.IDs = append(batch.IDs, uint64(part<<10+i))
		}
		return batch
	})
}

// rewriteParts gives each part of a model new values, some times. It fails if an origin node exits.
func (c cluster) rewriteParts(parts, partBytes, times, atOnce int, rowsOf func(part int) client.Batch) {
	publisher := c.publisher("trainer")
	noise := make([]byte, partBytes+4*times)
	rand.Read(noise)
	for i := 3; i < len(noise); i += 4 {
		noise[i] = 0x3f // which makes a weight of about one
	}
	var trainers errgroup.Group
	trainers.SetLimit(atOnce)
	for i := range parts * times {
		trainers.Go(func() error {
			batch := rowsOf(i % parts)
			batch.Values = noise[4*(i/parts):][:partBytes]
			_, err := publisher.Publish(c.ctx, batch)
			return err
		})
	}
	err := trainers.Wait()
	for _, node := range c.Origins {
		c.must(node.Err())
	}
	c.must(err)
}

func TestRegionsThatAreAwayDoNotFillTheOriginsDisks(t *testing.T) {
	c := startOnSmallDisks(t, roomTestMegabytes<<20, "africa", "america", "asia", "europe")
	c.loseRegionsInTurn()
	c.rewriteRows(roomTestMegabytes, 4)
}

const roomTestMegabytes = 200

// loseRegionsInTurn leaves each region with bases of its own.
func (c cluster) loseRegionsInTurn() {
	for _, relays := range c.Relays {
		c.rewriteRows(roomTestMegabytes, 1)
		time.Sleep(3 * time.Second) // for them to cross
		for _, relay := range relays {
			relay.Kill()
		}
	}
}

// awaitRejoined fails as soon as the node exits.
func (c cluster) awaitRejoined(node *local.Process) {
	c.t.Helper()
	c.await(func() error {
		c.must(node.Err())
		_, err := c.fetch(node, "/readyz")
		return err
	})
}

func TestSnapshotsFromLargerDisksDoNotFillAReturningNodes(t *testing.T) {
	c := startForMuchTraining(t, "america", "asia", "europe")
	returning := c.Origins[2]
	c.shrinkDisks(4*roomTestMegabytes<<20, returning)
	c.loseRegionsInTurn()
	returning.Kill()
	c.rewriteRows(roomTestMegabytes, 4)
	c.must(returning.Start())
	c.awaitRejoined(returning)
	if !strings.Contains(returning.Log(1000), "snapshot loaded") {
		t.Error("the node needed no snapshot")
	}
}

func bytesOf(node *local.Process, pattern string) (files []string, bytes int64) {
	files, _ = filepath.Glob(filepath.Join(node.Data, pattern))
	for _, file := range files {
		if info, err := os.Stat(file); err == nil {
			bytes += info.Size()
		}
	}
	return files, bytes
}

func TestANodeWithALongDamagedLogRejoinsOnADiskOfTheDocumentedSize(t *testing.T) {
	const rowBytes = roomTestMegabytes << 20
	c := startForMuchTraining(t, "europe")
	damaged := c.Origins[2]
	c.shrinkDisks(5*rowBytes, damaged)
	c.rewriteRows(roomTestMegabytes, 2)
	for {
		_, saved := bytesOf(damaged, "group-?")
		if _, logged := bytesOf(damaged, "log-*"); saved > rowBytes && logged > rowBytes*7/4 {
			break
		}
		c.rewriteRows(roomTestMegabytes*3/4, 1)
	}
	damaged.Kill()
	segments, _ := bytesOf(damaged, "log-*")
	file, err := os.OpenFile(segments[0], os.O_WRONLY, 0)
	c.must(err)
	_, err = file.WriteAt([]byte(strings.Repeat("x", 64)), 100_000)
	c.must(errors.Join(err, file.Close(), damaged.Start()))
	c.awaitRejoined(damaged)
	if kept, _ := bytesOf(damaged, "damaged-log-*"); len(kept) == 0 {
		t.Error("the node found no damage")
	}
	damaged.Kill()
	c.must(damaged.Start())
	c.awaitRejoined(damaged)
}

func TestABurstOfLayersDoesNotFillTheOriginsDisks(t *testing.T) {
	const layers, layerBytes = 8, 32 << 20
	startOnSmallDisks(t, layers*layerBytes, "europe").rewriteLayers(layers, layerBytes, 8, layers)
}
