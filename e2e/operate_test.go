package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// forge replaces bytes in a stopped node's checkpoints, and gives them valid checksums again.
func (c cluster) forge(node *local.Process, old, new []byte) {
	id := c.id()
	for p := range 6 {
		c.forgeFile(node, fmt.Sprintf("partition-%04d", p), fmt.Sprintf("e2e: partition %d of 6 in 3 groups, cluster %s", p, id), old, new)
	}
}

func (c cluster) forgeFile(node *local.Process, name, label string, old, new []byte) {
	folder, err := disk.OS(node.Data)
	c.must(err)
	contents, err := readCheckpoint(node, name, label)
	c.must(err)
	c.must(checkpoint.Write(folder, name, label, func(w io.Writer) error {
		_, err := w.Write(bytes.ReplaceAll(contents, old, new))
		return err
	}))
}

func readCheckpoint(node *local.Process, name, label string) (contents []byte, err error) {
	folder, err := disk.OS(node.Data)
	if err != nil {
		return nil, err
	}
	err = checkpoint.Read(folder, name, label, func(r io.Reader) (err error) {
		contents, err = io.ReadAll(r)
		return err
	})
	return contents, err
}

func TestATableIsAddedAndABadEditRefusedWithoutARestart(t *testing.T) {
	c := start(t, smallest())
	trainer, reader := newTrainer(c.publisher("trainer")), c.reader("europe")
	edit := func(old, new string) {
		text, err := os.ReadFile(c.ConfigPath)
		c.must(err)
		c.must(os.WriteFile(c.ConfigPath, bytes.Replace(text, []byte(old), []byte(new), 1), 0o600))
	}
	edit("tables:", "tables:\n  - {name: shops, format: bf16, dimension: 1}")
	c.await(func() error {
		return trainer.publish(c.ctx, client.Batch{Table: "shops", IDs: []uint64{1}, Values: []byte{0, 1}})
	})

	// A node that had not yet read the first edit would refuse it along with the second.
	for _, node := range slices.Concat(c.Origins, c.Relays["europe"]) {
		c.await(func() error {
			if !strings.Contains(node.Log(100), "reloaded the configuration") {
				return fmt.Errorf("%s has not taken the new table", node.Name)
			}
			return nil
		})
	}
	edit("1Gbps", "plenty")
	c.await(func() error {
		warnings := slices.DeleteFunc(c.status().Warnings, func(w *freshetv1.Warning) bool { return w.Code != "node_trouble" })
		if len(warnings) != len(c.Origins)+len(c.Relays["europe"]) {
			return fmt.Errorf("not every node has refused the edit: %v", warnings)
		}
		return nil
	})
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
	c.await(func() error {
		_, err := reader.Lookup(c.ctx, "shops", []uint64{1})
		return err
	})
}

func TestEveryNodeStopsCleanlyWhenAsked(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	for _, node := range c.Processes() {
		c.must(trainer.step(c.ctx))
		c.must(node.Stop())
		c.must(node.Start())
	}
	c.awaitEqual(trainer)
}

func TestSIGHUPStopsNoNode(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	for _, node := range c.Processes() {
		c.must(node.Signal(syscall.SIGHUP))
	}
	c.train(trainer)
	c.awaitEqual(trainer)

	// An origin node may read its log for minutes before it follows the file.
	node := c.Origins[0]
	node.Kill()
	c.must(node.Start())
	for {
		if connection, err := net.Dial("tcp", node.Address); err == nil {
			c.must(errors.Join(node.Signal(syscall.SIGHUP), connection.Close()))
			break
		}
		c.must(c.ctx.Err())
	}
	c.awaitReadyz(node)
}
