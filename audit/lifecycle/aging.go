package lifecycle

import "time"

// This file makes a cluster old. Catalogs, histories and receipts each remember only so much of their past, and no answer may depend on that.
// journal/bounds-of-memory.md lists the bounds.

// loadsInSeason is how many loads go by for each new release, rollback and election.
const loadsInSeason = 100

// outliveBackup takes an export and a backup of an old cluster, and goes back to each when it is as old again.
func (o *operator) outliveBackup() {
	o.age()
	o.write(export{snapshot: o.snapshot(time.Now())})
	o.try(step{"backup", (*operator).backUp})
	o.age()
	o.rescueAt = o.steps
	o.try(step{"rescue", (*operator).rescue})
	o.try(step{"go back", (*operator).goBack})
}

// age takes Options.Age loads, in seasons.
func (o *operator) age() {
	for left := o.Age; left > 0; left -= loadsInSeason {
		o.try(step{"age", func(o *operator) bool {
			o.passSeason(min(left, loadsInSeason))
			return true
		}})
	}
}

// passSeason ends with the loads, so that the newest receipts are theirs.
func (o *operator) passSeason(loads int) {
	o.create()
	o.complete()
	o.promote()
	o.await(o.compareLive)
	o.retire()
	o.passRestorePoint()
	o.rollBack()
	upkeep(Cluster.MoveGroups)(o)
	for range loads {
		r, _ := draw(o.random, o.releases, in(live))
		o.load(r, []string{"keep", "delete"}[o.random.IntN(2)])
	}
}
