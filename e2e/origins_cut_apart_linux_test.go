package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// processOwnsLocalPort reports whether a process has the TCP socket with that local port.
func processOwnsLocalPort(process, port int) bool {
	table, _ := os.ReadFile("/proc/net/tcp")
	var sockets []string
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > 9 && strings.HasSuffix(fields[1], fmt.Sprintf(":%04X", port)) {
			sockets = append(sockets, "socket:["+fields[9]+"]")
		}
	}
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", process))
	return slices.ContainsFunc(descriptors, func(path string) bool {
		target, _ := os.Readlink(path)
		return slices.Contains(sockets, target)
	})
}

// gateBeforeOrigin moves a node behind a gate on its own address. Once whole ends, the gate lets in all but one process.
func (c cluster) gateBeforeOrigin(whole context.Context, node *local.Process, barred *atomic.Int64) {
	c.t.Helper()
	hidden, err := local.FreeAddress()
	c.must(err)
	c.must(node.Stop())
	node.SetFlag("--listen", hidden)
	listener, err := net.Listen("tcp", node.Address)
	c.must(err)
	c.t.Cleanup(func() { listener.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		isBarred := func() bool { return processOwnsLocalPort(int(barred.Load()), near.RemoteAddr().(*net.TCPAddr).Port) }
		if whole.Err() != nil && isBarred() {
			return
		}
		far, err := net.Dial("tcp", hidden)
		if err != nil {
			return
		}
		defer far.Close()
		defer context.AfterFunc(whole, func() {
			if isBarred() {
				near.Close()
			}
		})()
		go func() { _, _ = io.Copy(near, far); near.Close() }()
		_, _ = io.Copy(far, near)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	c.must(node.Start())
	c.awaitReadyz(node)
}

// Two origin nodes cannot reach each other. Both reach the third, and trainers reach all three.
// Every group has a leader and a quorum, so a trainer must be able to start, and status must not call for an override.
func TestATrainerStartsWhileTwoOriginNodesCannotReachEachOther(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, cutIt := range map[string]bool{"cut": true, "control: no cut": false} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Binary, plan.Copies = plainBinary, 0
			c := start(t, plan)
			whole, cut := context.WithCancel(c.ctx)
			defer cut()
			var first, second atomic.Int64
			c.gateBeforeOrigin(whole, c.Origins[0], &second)
			c.gateBeforeOrigin(whole, c.Origins[1], &first)
			first.Store(int64(c.Origins[0].ID()))
			second.Store(int64(c.Origins[1].ID()))
			c.await(func() error {
				for number, node := range c.Origins {
					if c.metric(node, fmt.Sprintf(`freshet_group_leading{group="%d"}`, number)) != 1 {
						return fmt.Errorf("%s does not lead its own group", node.Name)
					}
				}
				return nil
			})
			running := newTrainer(c.publisher("running"))
			if cutIt {
				cut()
			}
			time.Sleep(5 * time.Second)

			ctx, cancel := context.WithTimeout(c.ctx, 75*time.Second)
			defer cancel()
			publisher, err := client.NewPublisher(ctx, local.Addresses(c.Origins), "new", c.As(trust.Trainer))
			if err == nil {
				publisher.Close()
			} else {
				t.Errorf("no trainer could start in 75 s: %v", err)
			}
			c.train(running) // which shows that every group takes publishes
			for _, node := range c.Origins {
				status, err := client.Status(c.ctx, []string{node.Address}, c.As(trust.Monitor))
				c.must(err)
				for _, warning := range status.Warnings {
					if warning.Code == "no_leader" {
						t.Errorf("every group takes publishes, and %s says: %v", node.Name, warning)
					}
				}
			}
		})
	}
}
