package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/client"
)

// An origin node of docs/sizing.md holds 60 partitions. If the 3 TB are in 600 tables, each has 5 MB in each partition.
func TestAnOriginNodeHoldsSixHundredTables(t *testing.T) {
	holdManyLargeTables(t, 600)
}

// The control.
func TestAnOriginNodeHoldsFourHundredTables(t *testing.T) { holdManyLargeTables(t, 400) }

// holdManyLargeTables gives every table about 4 MB of records in each partition. So that this fits in a test, the
// records are tombstones of very wide rows, which touch one page each, and the kernel is told not to fill in huge pages.
// Neither changes how many mappings a node has.
func holdManyLargeTables(t *testing.T, tables int) {
	if !*heavy {
		t.Skip("it takes gigabytes: run it with -heavy")
	}
	if limit, _ := os.ReadFile("/proc/sys/vm/max_map_count"); strings.TrimSpace(string(limit)) != "65530" {
		t.Skip("vm.max_map_count is not the kernel's default")
	}
	if err := unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0); err != nil { // the nodes inherit it
		t.Skip(err)
	}
	t.Cleanup(func() { _ = unix.Prctl(unix.PR_SET_THP_DISABLE, 0, 0, 0, 0) })
	const partitions, rowsInEach = 60, 16
	plan := smallest()
	plan.Binary, plan.TLS, plan.Copies = plainBinary, false, 0
	plan.Settings = fmt.Sprintf("cluster: e2e\npartitions: %d\ngroups: 3\ntables:", partitions)
	for i := range tables {
		plan.Settings += fmt.Sprintf("\n  - {name: table%d, format: fp32, dimension: 65535}", i)
	}
	c := start(t, plan)
	long, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	c.ctx = long
	for _, relay := range c.Relays["europe"] {
		relay.Kill() // only to save memory
	}
	publisher, ids := c.publisher("trainer"), make([]uint64, partitions*rowsInEach)
	for i := range ids {
		ids[i] = uint64(i)
	}
	// publishFrom returns the first table that could not be published.
	publishFrom := func(table int, when string) int {
		for mappings := 0; table < tables; table++ {
			ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
			_, err := publisher.Publish(ctx, client.Batch{Table: fmt.Sprint("table", table), Deletes: ids})
			cancel()
			if err != nil {
				t.Errorf("%s, table %d of %d was not published. At the last look a node had %d mappings", when, table, tables, mappings)
				break
			}
			if table%10 == 0 || mappings == 0 {
				maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", c.Origins[0].ID()))
				mappings = max(mappings, bytes.Count(maps, []byte("\n")))
			}
		}
		for _, node := range c.Origins {
			if node.Err() == nil {
				continue
			}
			last := ""
			for line := range strings.Lines(node.Log(1 << 20)) {
				if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") {
					last = line
				}
			}
			t.Errorf("%s, %s crashed: %s", when, node.Name, last)
		}
		return table
	}
	if next := publishFrom(0, "at first"); next < tables {
		for _, node := range c.Origins {
			node.Kill()
			c.must(node.Start())
		}
		publishFrom(next, "after a restart")
		for _, node := range c.Origins {
			node.Kill()
		}
	}
}

// As many tables as a cluster can record, on the 60 partitions of an origin node of docs/sizing.md. Each has about two rows
// in every partition. Then the origin is restarted, and a relay loses its disk.
func TestAClusterHoldsTenThousandTables(t *testing.T) {
	if !*heavy {
		t.Skip("it takes gigabytes: run it with -heavy")
	}
	const tables, rowsInEach, dimension = 10_000, 120, 8
	plan := smallest()
	plan.Binary, plan.TLS, plan.Copies = plainBinary, false, 0
	var settings strings.Builder
	settings.WriteString("cluster: e2e\npartitions: 60\ngroups: 3\ntables:")
	for i := range tables {
		fmt.Fprintf(&settings, "\n  - {name: table%d, format: fp32, dimension: %d}", i, dimension)
	}
	plan.Settings = settings.String()
	c := start(t, plan)
	long, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	c.ctx = long
	publisher, ids := c.publisher("trainer"), make([]uint64, rowsInEach)
	for i := range ids {
		ids[i] = uint64(i)
	}
	values := client.Encode(nil, client.FP32, make([]float32, rowsInEach*dimension))
	for first := 0; first < tables; first += 100 {
		var publishing errgroup.Group
		for table := first; table < first+100; table++ {
			publishing.Go(func() error {
				_, err := publisher.Publish(long, client.Batch{Table: fmt.Sprint("table", table), IDs: ids, Values: values})
				return err
			})
		}
		c.must(publishing.Wait())
	}
	began := time.Now()
	awaitAll := func() {
		for _, node := range c.Relays["europe"] {
			c.awaitRowsOnOrigin(node, tables*rowsInEach)
			c.awaitReadyz(node)
		}
		t.Logf("%v after the last publish, both relays have every row and are ready", time.Since(began).Round(time.Second))
	}
	awaitAll()
	for _, node := range c.Origins {
		node.Kill()
	}
	c.startAll(c.Origins...)
	emptied := c.Relays["europe"][0]
	c.startEmpty(emptied)
	c.await(func() error { // it does not listen yet
		_, err := c.fetch(emptied, "/metrics")
		return err
	})
	c.resume() // an empty folder is no witness of the origin's cold start
	awaitAll()
}
