package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// train publishes a few batches to every table.
func (c cluster) train(t *trainer) {
	c.t.Helper()
	for range 3 {
		c.must(t.step(c.ctx))
	}
}

// checkOrigin fails unless the origin has every row as it was last acknowledged.
func (c cluster) checkOrigin(t *trainer) {
	c.t.Helper()
	origin, err := client.DialOrigin(c.ctx, local.Addresses(c.Origins), c.As(trust.Trainer))
	c.must(err)
	defer origin.Close()
	ids := map[string][]uint64{}
	for name := range t.history {
		ids[name.table] = append(ids[name.table], name.id)
	}
	for table, ids := range ids {
		rows, err := origin.Read(c.ctx, table, ids)
		c.must(err)
		for i, got := range rows {
			if want := t.latest(rowName{table, ids[i]}); !bytes.Equal(got.Value, want.value) || got.Version < want.version {
				c.t.Fatalf("%s %d was acknowledged at version %d, and the origin has %d", table, ids[i], want.version, got.Version)
			}
		}
	}
}

// awaitWhole waits until every group has a leader and three voters that are up.
func (c cluster) awaitWhole() {
	c.t.Helper()
	c.await(func() error {
		status, err := c.askStatus()
		for _, g := range status.GetGroups() {
			if g.Leader == "" || len(g.Members) != 3 {
				return fmt.Errorf("group %d is not whole: %v", g.Group, status.Warnings)
			}
		}
		return err
	})
}

// awaitLogsLevel waits until each of the first three origin nodes has on its disk all that has been acknowledged, which took only two.
// They must be running, and hold all the seats.
func (c cluster) awaitLogsLevel() {
	c.t.Helper()
	for group := range c.status().Groups {
		applied, most := fmt.Sprintf(`freshet_group_applied_index{group="%d"}`, group), 0.0
		for _, node := range c.Origins[:3] {
			most = max(most, c.metric(node, applied))
		}
		for _, node := range c.Origins[:3] {
			c.await(func() error {
				if got := c.metric(node, applied); got < most {
					return fmt.Errorf("%s has applied %v of the %v entries of group %d", node.Name, got, most, group)
				}
				return nil
			})
		}
	}
}

// freeze pauses nodes, and waits until all their threads have stopped, which a signal alone does not.
func (c cluster) freeze(nodes ...*local.Process) {
	c.t.Helper()
	for _, node := range nodes {
		c.must(node.Signal(syscall.SIGSTOP))
	}
	for _, node := range nodes {
		c.await(func() error {
			stopped, err := syscall.Wait4(node.ID(), nil, syscall.WUNTRACED|syscall.WNOHANG, nil)
			if err == nil && stopped == 0 {
				err = fmt.Errorf("%s has not stopped", node.Name)
			}
			return err
		})
	}
}

func (c cluster) thaw(nodes ...*local.Process) {
	c.t.Helper()
	for _, node := range nodes {
		c.must(node.Signal(syscall.SIGCONT))
	}
}

// checkStuck fails if the origin acknowledges a row, and waits until status says why not.
func (c cluster) checkStuck(publisher *client.Publisher, why string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 4*time.Second)
	defer cancel()
	batch := client.Batch{Table: "users"}
	for i := range 100 {
		batch.Deletes = append(batch.Deletes, idOf(rowsInTable+i))
	}
	if versions, _ := publisher.Publish(ctx, batch); slices.Max(versions) != 0 {
		c.t.Fatal("a row was acknowledged")
	}
	c.await(func() error {
		status, err := c.askStatus()
		if warnings := fmt.Sprint(status.GetWarnings()); err == nil && !strings.Contains(warnings, why) {
			return fmt.Errorf("no warning says %q: %s", why, warnings)
		}
		return err
	})
}

func TestPublishingOutlivesAPausedLeader(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	for _, node := range c.Origins {
		stopTraining := c.inBackground(func() error { return trainer.step(c.ctx) })
		time.Sleep(100 * time.Millisecond) // so that the pause meets a publish
		c.must(node.Signal(syscall.SIGSTOP))
		stopTraining()
		c.train(trainer)
		c.must(node.Signal(syscall.SIGCONT))
		c.awaitWhole()
	}
	c.checkOrigin(trainer)
	c.awaitEqual(trainer)
}

// Each node in turn loses its data, so in the end every row has come through a snapshot.
func TestMembersRejoinWithEmptyOrDamagedFolders(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	flip := func(folder string) error {
		name := filepath.Join(folder, "log-000000000001")
		log, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		log[len(log)/4] ^= 1
		return os.WriteFile(name, log, 0o600)
	}
	for i, spoil := range []func(string) error{flip, os.RemoveAll, os.RemoveAll} {
		c.train(trainer)
		c.Origins[i].Kill()
		c.must(spoil(c.Origins[i].Data))
		c.must(c.Origins[i].Start())
		c.train(trainer)
		c.awaitWhole()
	}
	if _, err := os.Stat(filepath.Join(c.Origins[0].Data, "damaged-log-000000000001")); err != nil {
		t.Errorf("the damaged log was not kept: %v", err)
	}
	c.checkOrigin(trainer)
	c.awaitEqual(trainer)
}

// Plain Raft would have the two elect a leader, and lose what the third alone still holds.
func TestARolledBackMemberAndALaggardWaitForTheThird(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	keeper, laggard, forgetter := c.Origins[0], c.Origins[1], c.Origins[2]
	c.train(trainer)
	forgetter.Kill()
	backup := t.TempDir()
	c.must(os.CopyFS(backup, os.DirFS(forgetter.Data)))
	c.must(forgetter.Start())
	c.awaitWhole()

	laggard.Kill()
	c.train(trainer)
	keeper.Kill()
	forgetter.Kill()
	c.must(os.RemoveAll(forgetter.Data))
	c.must(os.CopyFS(forgetter.Data, os.DirFS(backup)))
	c.must(forgetter.Start())
	c.must(laggard.Start())
	c.checkStuck(trainer.publisher, "until a leader vouches for it or "+keeper.Name+" answers")

	c.must(keeper.Start())
	c.checkOrigin(trainer)
	c.train(trainer)
	c.awaitEqual(trainer)
}

func TestOneCommandReplacesADeadNode(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	dead := c.Origins[0]
	if _, err := c.command("replace", dead.Name); err == nil || !strings.Contains(err.Error(), "stop it first") {
		t.Fatalf("replacing a live node: %v", err)
	}
	dead.Kill()
	spare, err := c.AddOrigin()
	c.must(err)
	_, err = c.command("replace", dead.Name, "--with", spare.Name) // at once, while the others still take it to be up
	c.must(err)

	c.Origins[1].Kill() // so that every quorum needs the spare
	c.train(trainer)
	c.checkOrigin(trainer)
	c.awaitEqual(trainer)
}

func TestOneNodeGoesOnAloneOnlyWhenOverridden(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.Origins[2].Kill() // so that the survivor has every row
	c.train(trainer)
	c.Origins[1].Kill()
	c.checkStuck(trainer.publisher, "no leader")
	for _, node := range c.Origins[1:] {
		c.must(os.RemoveAll(node.Data))
		c.must(node.Start())
	}
	c.checkStuck(trainer.publisher, "freshet override")

	if _, err := c.command("override"); err == nil {
		t.Fatal("an override needs no consent")
	}
	c.overrideOnceRegionsAreSafe()
	c.awaitWhole()
	c.checkOrigin(trainer)
	c.learnRestampedVersions(trainer)
	trainer.publisher = c.publisher("trainer") // the override has fenced the old one
	c.train(trainer)
	c.awaitEqual(trainer)
}
