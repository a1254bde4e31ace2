package lifecycle

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/client"
)

// This file has the steps of docs/recovery.md, "Go on from a backup".

// mostLostSteps is how many steps a rescue may wait for, so that it has more to bring back.
const mostLostSteps = 20

func (o *operator) backUp() bool {
	if o.backup != nil {
		return false
	}
	o.watchHosts(o.BackUp)
	backup := o.snapshot(time.Now())
	o.backup, o.rescueAt = &backup, o.steps+o.random.IntN(mostLostSteps)
	return o.train() // So that every group has something to lose.
}

// rescue loses all steps since the backup. The regions have followed each, so every row and release must come back as it is now,
// and no host may give any other answer meanwhile.
func (o *operator) rescue() bool {
	if o.backup == nil || o.steps < o.rescueAt {
		return false
	}
	flags := []string{"--partial"}
	// An export from before an earlier rescue is of another history.
	e, found := draw(o.random, o.exports, func(e export) bool { return e.at.After(o.rescued) })
	if found && o.random.IntN(2) == 0 {
		flags = append(flags, "--data", e.folder)
	}
	// One model may be salvaged ahead of the rest.
	parts := [][]string{{"--model", o.Models[o.random.IntN(len(o.Models))]}, nil}[o.random.IntN(2):]

	lastChange := time.Now()
	o.await(func() error { return o.checkRegionsHoldAllBefore(lastChange) })
	o.watchHosts(func() {
		for _, folder := range o.Restore() {
			flags = append(flags, "--data", folder)
		}
		if slices.ContainsFunc(o.releases, o.completedSinceBackup) && o.Command("reopen") == nil {
			o.Fatalf("not refused: freshet reopen, though the backup lacks rows of a complete release")
		}
		for _, part := range parts {
			salvage := o.newPath("salvage")
			o.run(slices.Concat([]string{"salvage", salvage}, flags, part)...)
			o.run("import", salvage)
			o.run("redelete", salvage)
		}
		o.run("reopen")
		o.EndRescue()
	})
	o.backup, o.rescued = nil, time.Now()
	return true
}

func (o *operator) completedSinceBackup(r *release) bool {
	then := o.backup.releases[r.name]
	return isServed(r) && (then == nil || then.stage == loading)
}

// checkRegionsHoldAllBefore covers what no lookup shows, such as the rows of a release that is loading.
func (o *operator) checkRegionsHoldAllBefore(moment time.Time) error {
	const reportDelay = 2 * time.Second
	ctx, cancel := context.WithTimeout(o.ctx, callTimeout)
	defer cancel()
	oldest := time.Since(moment) - reportDelay
	status, err := client.Status(ctx, o.Origins(), o.As("operator"))
	for _, model := range status.GetModels() {
		for _, region := range model.Regions {
			isBehind := region.FrontierAge == nil || region.FrontierAge.AsDuration() > oldest
			if isBehind && slices.Contains(o.Models[:], model.Name) {
				return fmt.Errorf("failed: %s does not catch up with model %s", region.Name, model.Name)
			}
		}
	}
	return err
}
