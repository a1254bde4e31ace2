package lifecycle

import (
	"slices"
	"time"
)

// This file has the steps of docs/recovery.md, "Go on from a backup".

func (o *operator) backUp() bool {
	if o.backedUp {
		return false
	}
	o.watchHosts(o.BackUp)
	o.backedUp = true
	return o.train() // So that every group has something to lose.
}

// rescue loses all steps since the backup. The regions have followed each, so every row and release must come back as it is now,
// and no host may give any other answer meanwhile.
func (o *operator) rescue() bool {
	if !o.backedUp {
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

	o.watchHosts(func() {
		for _, folder := range o.Restore() {
			flags = append(flags, "--data", folder)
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
	o.backedUp, o.rescued = false, time.Now()
	return true
}
