package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// The kernel holds a whole cgroup to its limit, so what a ranker in the same pod takes is not the host's to use.
func TestAHostCountsWhatElseIsUnderItsMemoryLimit(t *testing.T) {
	const limit, used = 1000e6, 800e6
	c := startLimited(t)
	host := c.Hosts[0]
	group := filepath.Join(c.cgroups, strconv.Itoa(host.ID()))
	c.must(os.WriteFile(filepath.Join(group, "memory.current"), fmt.Appendln(nil, int(used)), 0o600))
	c.must(os.WriteFile(filepath.Join(group, "memory.stat"), fmt.Appendf(nil, "anon %d\nfile 0\nactive_file 0\ninactive_file 0\n", int(used)), 0o600))
	c.limit(host, limit)
	if room := c.metric(host, "freshet_memory_room_bytes"); room > limit-used {
		t.Errorf("%s has room for %.0f MB of rows, though only %.0f MB are free under its limit", host.Name, room/1e6, (limit-used)/1e6)
	}
}

// restartOriginUnder gives the first origin node a memory limit from its start.
func (c *limited) restartOriginUnder(limit int) *local.Process {
	node := c.Origins[0]
	c.must(node.Stop())
	c.must(os.WriteFile(filepath.Join(c.cgroups, "memory.high"), fmt.Append(nil, limit), 0o600))
	c.must(node.Start())
	c.awaitRejoined(node)
	return node
}

// The origin has no capacity, which is the default. It may refuse the rows or hold them up, or the node may fall behind.
func TestAnOriginNodeStopsBeforeItsMemoryLimit(t *testing.T) {
	const limit = 120e6
	c := startLimited(t)
	node := c.restartOriginUnder(limit)

	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Minute)
	defer cancel()
	b := client.Batch{Table: "items", IDs: make([]uint64, 1000), Values: make([]byte, 1000*1024)}
	for id := uint64(0); id < 2*limit/1024 && c.peakBytes(node) <= limit; {
		for i := range b.IDs {
			b.IDs[i] = id
			id++
		}
		if _, err := c.publisher.Publish(ctx, b); err != nil {
			t.Log("the origin takes no more rows:", err)
			break
		}
	}
	if c.peakBytes(node) > limit {
		t.Errorf("%s would have been killed at %.0f MB", node.Name, limit/1e6)
	}
	c.awaitStatus(node.Name + `.*its memory is full`)
	_, err := c.publisher.Publish(ctx, client.Batch{Table: "items", IDs: []uint64{0}, Values: b.Values[:1024], Deletes: []uint64{1}})
	c.must(err)
}

func TestAnOriginNodeStartsOnADiskThatSomethingElseHasFilled(t *testing.T) {
	c := startForMuchTraining(t, "europe")
	node := c.Origins[0]
	c.shrinkDisks(32<<20, node)
	c.rewriteRows(1, 1)
	for i := range 3 { // A start may happen to free a file that the kill left unfinished.
		node.Kill()
		if err := os.WriteFile(filepath.Join(node.Data, fmt.Sprint("filler-", i)), make([]byte, 32<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the disk has not filled: %v", err)
		}
		c.must(node.Start())
		c.awaitRejoined(node)
	}
}

// The runtime reports SIGABRT as it does a panic. A node that has failed in any other way exits after 4 s, even if it cannot say why.
func TestANodeThatCrashesExitsThoughTheReaderOfItsLogHasStalled(t *testing.T) {
	c := start(t, smallest())
	reader, writer, err := os.Pipe()
	c.must(err)
	defer reader.Close()
	defer writer.Close()
	c.must(fillPipe(writer))
	host := c.Hosts[0]
	host.Kill()
	host.LogTo = writer
	c.must(host.Start())
	defer host.Kill()
	c.awaitReadyz(host)
	c.must(host.Signal(syscall.SIGABRT))
	for deadline := time.Now().Add(8 * time.Second); host.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s has crashed, but does not exit", host.Name)
		}
	}
}
