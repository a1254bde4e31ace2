package lifecycle

import (
	"context"
	"maps"

	"github.com/larkfeed/freshet/client"
)

// This file has the steps of docs/tables.md: trainers that fill their tables, and trainers that are killed while they do.

// wholeness is what the manual says of a release's receipts.
type wholeness string

const (
	whole wholeness = ""
	// unvouched: a table has been dropped, and no load has filled it since.
	unvouched wholeness = "a table has no receipt"
	open      wholeness = "a trainer was killed in its first publish"
	// unsure: it has gone back to a moment that may not have been whole.
	unsure wholeness = "it may be open"
)

// trainerSteps are added to each round if Options.KillsTrainers is set.
var trainerSteps = []step{
	{"kill a trainer", (*operator).killTrainer}, {"kill a trainer", (*operator).killTrainer}, {"kill a trainer", (*operator).killTrainer},
	{"attach", (*operator).attach},
	{"promote", (*operator).promote},
	{"restore point", (*operator).passRestorePoint},
}

// killTrainer lets only one of two ranks finish. The release must go on serving, if it did.
func (o *operator) killTrainer() bool {
	r, found := draw(o.random, o.releases, func(r *release) bool { return exists(r) && r.receipts == whole })
	if found {
		o.fill(r, 1)
		r.receipts = open
	}
	return found
}

func (o *operator) attach() bool {
	r, found := draw(o.random, o.releases, func(r *release) bool { return exists(r) && r.receipts != whole })
	if found {
		o.makeWhole(r)
	}
	return found
}

func (o *operator) makeWhole(r *release) {
	o.fill(r, 2)
	r.receipts = whole
	r.noteImport()
}

// checkHeldBack comes before a command that needs a release whole. The command must be refused until a trainer has made it so.
func (o *operator) checkHeldBack(r *release, verb string) {
	if r.receipts == open {
		o.runRefused(string(open), "release", verb, r.name)
	}
	if r.receipts == open || r.receipts == unsure {
		o.makeWhole(r)
	}
}

// fill has two ranks open all tables and publish some rows, and so many of them finish.
func (o *operator) fill(r *release, finishing int) {
	ctx, cancel := context.WithTimeout(o.ctx, patience)
	defer cancel()
	trainer, origin := o.openTrainer(ctx, r), o.dialOrigin(ctx)
	defer trainer.Close()
	defer origin.Close()
	var ranks []*client.Filling
	for part := range 2 {
		filling, err := origin.BeginFilling(ctx, client.FillingOptions{
			Writer: r.model + "/lifecycle", Tables: []string{r.fullName(items), r.fullName(recent), r.fullName(tower)}, Part: part, Parts: 2,
		})
		o.must(err)
		ranks = append(ranks, filling)
	}
	written, batch := o.drawRows(items), client.Batch{Table: r.servedName(items), Paced: true}
	batch.IDs, batch.Values = written.flatten()
	maps.Copy(r.tables[items], written)
	_, err := trainer.Publish(ctx, batch)
	o.must(err)
	for _, rank := range ranks[:finishing] {
		o.must(rank.Finish(ctx))
	}
}
