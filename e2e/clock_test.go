package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	movable "github.com/larkfeed/freshet/lab/binary"
)

// withOriginClock returns a freshet command whose origin nodes obey a clock that the test can step.
func withOriginClock(t *testing.T) (program string, clock movable.Clock) {
	t.Helper()
	folder := t.TempDir()
	built, err := movable.Build(t.Context(), movable.Freshet, folder, true)
	if err != nil {
		t.Fatal(err)
	}
	program, clock = filepath.Join(folder, "freshet.sh"), movable.Clock(filepath.Join(folder, "clock"))
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1\" = origin ]; then export '%s'; fi\nexec '%s' \"$@\"\n", clock.Environment(), built)
	if err := os.WriteFile(program, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := clock.Set(0); err != nil {
		t.Fatal(err)
	}
	return program, clock
}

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
	var clock movable.Clock
	plan.Binary, clock = withOriginClock(t)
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
