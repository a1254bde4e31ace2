package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	movable "github.com/larkfeed/freshet/lab/binary"
)

// originClocks has a wall clock for each origin node, which a test can step.
type originClocks []movable.Clock

func (clocks originClocks) Set(offset time.Duration) (err error) {
	for _, clock := range clocks {
		err = errors.Join(err, clock.Set(offset))
	}
	return err
}

// withOriginClocks returns a freshet command whose three origin nodes obey those.
func withOriginClocks(t *testing.T) (program string, clocks originClocks) {
	t.Helper()
	folder := t.TempDir()
	built, err := movable.Build(t.Context(), movable.Freshet, folder, true)
	if err != nil {
		t.Fatal(err)
	}
	script := "#!/bin/sh\n"
	for _, name := range []string{"origin-1", "origin-2", "origin-3"} {
		clock := movable.Clock(filepath.Join(folder, name))
		clocks = append(clocks, clock)
		script += fmt.Sprintf("case \"$*\" in origin*%s*) export '%s';; esac\n", name, clock.Environment())
	}
	script += fmt.Sprintf("exec '%s' \"$@\"\n", built)
	program = filepath.Join(folder, "freshet.sh")
	if err := errors.Join(os.WriteFile(program, []byte(script), 0o700), clocks.Set(0)); err != nil {
		t.Fatal(err)
	}
	return program, clocks
}

// clocksCompared is ample for every origin node to have seen a step.
const clocksCompared = 3 * time.Second

// A row's deadline decides whether it arrives within the bound. A leader that has restarted did not
// see its waiting rows being published, and must not judge their age by versions, which follow the wall clock.
func TestARestartedLeaderKeepsDeadlinesAfterItsClockWasStepped(t *testing.T) {
	const (
		target = 2 * time.Minute
		// backlogRows keeps the thinnest link busy for longer than the test may run.
		backlogRows = 40_000
		// The row is published this long after the backlog, and waits this long before the restart.
		pause = 10 * time.Second
	)
	plan := smallest()
	plan.Settings += fmt.Sprintf("\nfeeds: {policy: oldest-first}\nstaleness: {target: %s, bound: off}", target)
	var clock originClocks
	plan.Binary, clock = withOriginClocks(t)
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	publish := func(first, count int) (acknowledged time.Time) {
		batch := client.Batch{Table: "items"}
		for number := first; number < first+count; number++ {
			batch.IDs = append(batch.IDs, idOf(number))
			batch.Values = client.Encode(batch.Values, client.FP16, trainer.nudge(rowName{"items", idOf(number)}, 128))
		}
		c.must(trainer.publish(c.ctx, batch))
		return time.Now()
	}

	c.must(c.SetBudget(c.ctx, "europe", 100e3))
	backlogPublished := publish(0, backlogRows)
	time.Sleep(pause)
	c.must(clock.Set(time.Hour))
	time.Sleep(clocksCompared)
	publish(backlogRows, 100) // every group's versions jump by an hour
	c.must(clock.Set(0))
	time.Sleep(time.Second)
	const watched = backlogRows + 100
	rowPublished := publish(watched, 1)
	time.Sleep(pause)
	for _, node := range c.Origins {
		node.Kill()
	}
	for _, node := range c.Origins {
		c.must(node.Start())
	}

	origin := c.origin()
	c.await(func() error {
		asked := time.Now()
		told, err := origin.Explain(c.ctx, "items", idOf(watched))
		if err != nil {
			return err
		}
		europe := told.Regions[0]
		waited := target - europe.DueIn.AsDuration()
		if europe.DueIn == nil || waited >= asked.Sub(backlogPublished) {
			return fmt.Errorf("the new leader does not yet tell the row from the older backlog: %v", told)
		}
		if truly := asked.Sub(rowPublished); waited < truly-pause/2 {
			t.Fatalf("the row has waited %v, but its deadline counts only %v", truly, waited)
		}
		return nil
	})
}
