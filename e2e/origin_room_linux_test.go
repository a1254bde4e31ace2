package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
)

// startOnSmallDisks gives each origin node the disk that docs/origin.md asks for.
func startOnSmallDisks(t *testing.T, rowBytes int, regions ...string) cluster {
	plan := smallest()
	plan.Binary, plan.Regions, plan.Copies, plan.TLS, plan.Budget = plainBinary, regions, 0, false, 1e10
	c := start(t, plan)
	for _, node := range c.Origins {
		backup := t.TempDir()
		c.must(errors.Join(node.Stop(), os.CopyFS(backup, os.DirFS(node.Data))))
		if err := syscall.Mount("tmpfs", node.Data, "tmpfs", 0, fmt.Sprint("size=", 4*rowBytes)); err != nil {
			c.must(node.Start())
			t.Skipf("cannot mount a small file system: %v", err)
		}
		t.Cleanup(func() { c.must(syscall.Unmount(node.Data, syscall.MNT_DETACH)) })
		c.must(errors.Join(os.CopyFS(node.Data, os.DirFS(backup)), node.Start()))
		c.awaitReadyz(node)
	}
	return c
}

// rewriteLayers publishes each layer some times, with so many publishes under way at once.
func (c cluster) rewriteLayers(layers, layerBytes, times, atOnce int) {
	publisher := c.publisher("trainer")
	noise := make([]byte, layerBytes+4*times)
	rand.Read(noise)
	for i := 3; i < len(noise); i += 4 {
		noise[i] = 0x3f // which makes a weight of about one
	}
	var trainers errgroup.Group
	trainers.SetLimit(atOnce)
	for i := range layers * times {
		trainers.Go(func() error {
			values := noise[4*(i/layers):][:layerBytes]
			_, err := publisher.Publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{uint64(i % layers)}, Values: values})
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
	const layers, layerBytes = 200, 1 << 20
	c := startOnSmallDisks(t, layers*layerBytes, "africa", "america", "asia", "europe")
	for _, relays := range c.Relays { // so that each region has bases of its own
		c.rewriteLayers(layers, layerBytes, 1, 2)
		time.Sleep(3 * time.Second) // for them to cross
		for _, relay := range relays {
			relay.Kill()
		}
	}
	c.rewriteLayers(layers, layerBytes, 4, 2)
}

func TestABurstOfLayersDoesNotFillTheOriginsDisks(t *testing.T) {
	const layers, layerBytes = 8, 32 << 20
	startOnSmallDisks(t, layers*layerBytes, "europe").rewriteLayers(layers, layerBytes, 8, layers)
}
