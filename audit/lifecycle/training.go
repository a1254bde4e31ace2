package lifecycle

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/client"
)

// This file has the steps that write and delete rows of one table: training, expiry and drops.

func (o *operator) openTrainer(ctx context.Context, r *release) *client.Publisher {
	publisher, err := client.NewPublisher(ctx, o.Origins(), r.model+"/lifecycle", o.As("trainer"))
	o.must(err)
	return publisher
}

// train changes, adds and deletes rows of each live release. It leaves out the table with a ttl, so that no row expires in any step but expire.
func (o *operator) train() bool {
	for _, r := range o.releases {
		if r.stage == live {
			o.trainRelease(r)
		}
	}
	return true
}

func (o *operator) trainRelease(r *release) {
	ctx, cancel := context.WithTimeout(o.ctx, patience)
	defer cancel()
	trainer := o.openTrainer(ctx, r)
	defer trainer.Close()
	for _, table := range []string{items, tower} {
		written, batch := o.drawRows(table), client.Batch{Table: r.fullName(table)}
		batch.IDs, batch.Values = written.flatten()
		maps.Copy(r.tables[table], written)
		for _, id := range idsOf(table) {
			if written[id] == "" && o.random.IntN(2) == 0 {
				batch.Deletes = append(batch.Deletes, id)
				delete(r.tables[table], id)
			}
		}
		_, err := trainer.Publish(ctx, batch)
		o.must(err)
	}
}

// expire publishes the same rows again and again, until all others have expired. None may go before it has been idle for a ttl of training.
func (o *operator) expire() bool {
	r, _ := draw(o.random, o.releases, in(live))
	ctx, cancel := context.WithTimeout(o.ctx, 2*patience)
	defer cancel()
	trainer, origin := o.openTrainer(ctx, r), o.dialOrigin(ctx)
	defer trainer.Close()
	defer origin.Close()
	publish := func(written rows) {
		ids, values := written.flatten()
		_, err := trainer.Publish(ctx, client.Batch{Table: r.fullName(recent), IDs: ids, Values: values})
		o.must(err)
	}

	kept := o.drawRows(recent)
	maps.Copy(r.tables[recent], kept)
	began := time.Now()
	publish(r.tables[recent]) // With the bytes that they have, which must give each a whole ttl.
	o.await(func() error {
		publish(kept)
		got := o.read(ctx, origin, r, recent)
		if err := got.compare(r.tables[recent]); err != nil && time.Since(began) < ttl {
			o.Fatalf("expired early: %s: %v", r.fullName(recent), err)
		}
		if err := got.compare(kept); err != nil {
			return fmt.Errorf("not expired: %s: %w", r.fullName(recent), err)
		}
		return nil
	})
	r.tables[recent] = kept
	return true
}

// drop follows docs/tables.md, and then makes the table an empty one that takes rows again.
func (o *operator) drop() bool {
	r, _ := draw(o.random, o.releases, isServed)
	o.setRetired(r, true)
	o.run("drop", r.servedName(items), "--accept-data-loss")
	r.tables[items], r.dropped = rows{}, time.Now()
	if r.receipts == whole {
		r.receipts = unvouched
	} else if r.receipts == open {
		r.receipts = unsure // only the other tables are open now
	}
	o.setRetired(r, false)
	return true
}

// setRetired edits the files, and waits until every origin node has read its own.
func (o *operator) setRetired(r *release, retired bool) {
	o.SetTables(r.model, tablesWith(retired))
	isEdited := func(t client.Table) bool {
		return t.Name == r.fullName(items) && t.Retired == retired
	}
	for _, address := range o.Origins() {
		o.await(func() error {
			ctx, cancel := context.WithTimeout(o.ctx, callTimeout)
			defer cancel()
			node, err := client.DialOrigin(ctx, []string{address}, o.As("operator"))
			if err != nil {
				return err
			}
			defer node.Close()
			if !slices.ContainsFunc(node.Tables(), isEdited) {
				return fmt.Errorf("failed: %s has not taken the edit of its file", address)
			}
			return nil
		})
	}
}
