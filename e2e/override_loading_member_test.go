package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

// One machine is gone for good, and the other two are started again, so the operator overrides, as status says.
// One of the two is up, but has yet to finish loading its checkpoint. It alone holds some acknowledged publishes.
func TestAnOverrideLosesNothingThatARunningNodeHoldsWhileItLoads(t *testing.T) {
	t.Parallel()
	const hasLoaded = "cannot trust its disk"
	for name, overrideWhen := range map[string]string{
		"while it loads":              "it is loading its checkpoint",
		"control: when it has loaded": hasLoaded,
	} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Binary, plan.Budget, plan.Copies = plainBinary, 1e6, 0
			plan.Settings = "cluster: e2e\npartitions: 1\ngroups: 1\ntables:\n  - {name: users, format: fp32, dimension: 4}"
			c := start(t, plan)
			gone, keeper, laggard := c.Origins[0], c.Origins[1], c.Origins[2]
			trainer := newTrainer(c.publisher("trainer"))
			const watched = 1 << 40
			c.publishUsers(trainer, 1, []uint64{watched}, nil)
			c.awaitLogsLevel()
			laggard.Kill()

			// Enough rows for a checkpoint that takes a second or two to load. One of 3 TB takes many minutes.
			const batches, rows = 30, 100_000
			for number := range uint64(batches) {
				bulk := client.Batch{Table: "users", Values: make([]byte, 16*rows)}
				for i := range uint64(rows) {
					bulk.IDs = append(bulk.IDs, number*rows+i)
				}
				_, err := trainer.publisher.Publish(c.ctx, bulk)
				c.must(err)
			}
			c.await(func() error { _, err := os.Stat(filepath.Join(keeper.Data, "group-0")); return err })
			c.publishUsers(trainer, 2, []uint64{watched}, nil)

			gone.Kill()
			keeper.Kill()
			c.must(laggard.Start())
			c.awaitNotReady(laggard, "freshet override")
			time.Sleep(4 * time.Second) // a node takes no override in its first 3 s
			c.must(keeper.Start())
			c.await(func() error {
				_, err := c.fetch(keeper, "/readyz")
				said := fmt.Sprint(err)
				if strings.Contains(said, overrideWhen) {
					return nil
				}
				if strings.Contains(said, hasLoaded) { // it was quicker than this test
					keeper.Kill()
					c.must(keeper.Start())
				}
				return fmt.Errorf("%s does not say %q: %s", keeper.Name, overrideWhen, said)
			})
			output, err := c.command("override", "--accept-data-loss")
			t.Logf("the override said: %s (%v)", strings.TrimSpace(output), err)

			// An override that was refused, or did nothing, is given again.
			c.await(func() error {
				status, err := c.askStatus()
				if err == nil && status.Groups[0].Leader == "" {
					_, _ = c.command("override", "--accept-data-loss")
					return fmt.Errorf("the group has no leader: %v", status.Warnings)
				}
				return err
			})
			got, err := c.origin().Read(c.ctx, "users", []uint64{watched, 7})
			c.must(err)
			if want := trainer.latest(rowName{"users", watched}); !bytes.Equal(got[0].Value, want.value) || len(got[1].Value) == 0 {
				t.Errorf("%s was up with its disk intact, and yet acknowledged publishes are lost: one row is %v and not %v, and another is %v and not zeros",
					keeper.Name, client.Decode(nil, client.FP32, got[0].Value), client.Decode(nil, client.FP32, want.value), got[1].Value)
			}
		})
	}
}

// A node answers nobody while it reads its log, and nor does one that is paused. Either may have the best log.
func TestAnOverrideWaitsForANodeThatIsRunningAndSilent(t *testing.T) {
	c := start(t, smallest())
	gone, silent := c.Origins[1], c.Origins[2]
	gone.Kill()
	c.freeze(silent)
	output, err := c.command("override", "--accept-data-loss", "--timeout", "15s")
	if said := fmt.Sprint(output, err); err == nil || !strings.Contains(said, silent.Name+" takes connections") || strings.Contains(said, "goes on") {
		t.Errorf("the override said: %s", said)
	}
	c.thaw(silent)
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(0), nil)
}
