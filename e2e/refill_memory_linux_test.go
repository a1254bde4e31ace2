package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// docs/sizing.md gives a relay 1.22 times its rows, and feeds.memory. Both relays lose their disks, one comes back first, and a host has the rows.
func TestARelayThatIsRefilledStaysWithinItsMemory(t *testing.T) {
	refillWithinMemory(t, "on")
}

// The control: the rows cross the link again.
func TestARelayThatIsNotRefilledStaysWithinItsMemory(t *testing.T) { refillWithinMemory(t, "off") }

func refillWithinMemory(t *testing.T, refill string) {
	if !*heavy {
		t.Skip("it takes gigabytes: run it with -heavy")
	}
	const rows, step, feedsMemory, fixed = 4_000_000, 10_000, 64 << 20, 110e6
	plan := smallest()
	plan.Binary, plan.TLS = plainBinary, false
	plan.Settings = fmt.Sprintf(`cluster: e2e
partitions: 4
groups: 1
feeds: {memory: 64MiB, refill: %s}
tables:
  - {name: items, format: fp16, dimension: 128}`, refill)
	c := start(t, plan)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	c.ctx = ctx

	weights := make([]float32, 128*step)
	for i := range weights {
		weights[i] = float32(rand.NormFloat64())
	}
	values, publisher := client.Encode(nil, client.FP16, weights), c.publisher("trainer")
	for first := 0; first < rows; first += step {
		ids := make([]uint64, step)
		for i := range ids {
			ids[i] = uint64(first + i)
		}
		_, err := publisher.Publish(ctx, client.Batch{Table: "items", IDs: ids, Values: values})
		c.must(err)
	}
	relays := c.Relays["europe"]
	awaitRows := func(nodes ...*local.Process) {
		c.await(func() error {
			for _, node := range nodes {
				if _, err := c.fetch(node, "/readyz"); err != nil {
					return err
				}
				if held := c.metric(node, "freshet_rows"); held < rows {
					return fmt.Errorf("%s has %.0f rows", node.Name, held)
				}
			}
			return nil
		})
	}
	awaitRows(c.Serving("europe")...)
	time.Sleep(2 * time.Second) // for the host's frontier
	if refill == "on" {
		c.must(c.SetBudget(ctx, "europe", 40e6)) // four partitions' part of the link in docs/sizing.md
	}
	relay := relays[0]
	relays[1].Kill()
	c.startEmpty(relay)
	awaitRows(relay)

	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", relay.ID()))
	c.must(err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	kibibytes, err := strconv.ParseFloat(strings.Fields(rest)[0], 64)
	c.must(err)
	report := t.Logf
	if 1024*kibibytes > 1.22*256*rows+feedsMemory+fixed {
		report = t.Errorf
	}
	report("%s peaked at %.0f MB, which is %.2f times its rows, after %d refills",
		relay.Name, 1024*kibibytes/1e6, 1024*kibibytes/(256*rows), strings.Count(relay.Log(1000), "checked a host's rows"))
}
