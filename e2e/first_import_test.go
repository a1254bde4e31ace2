package e2e

import (
	"context"
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// A large table that is empty is not compared with the files. A single row, in any partition, must be noticed.
func TestAnImportTellsAnEmptyTableFromOneWithARow(t *testing.T) {
	c := start(t, smallest())
	trainer, folder := newTrainer(c.publisher("trainer")), t.TempDir()
	const rows = 8000 // over 1,024 for each partition
	batch := client.Batch{Table: "items"}
	for number := range rows {
		name := rowName{"items", idOf(number)}
		batch.IDs = append(batch.IDs, name.id)
		batch.Values = client.Encode(batch.Values, client.FP16, trainer.nudge(name, 128))
	}
	c.must(trainer.publish(c.ctx, batch))
	c.mustCommand("export", folder)
	wanted := trainer.model()
	ids := batch.IDs
	deleter := c.publisher("deleter")
	for _, left := range []int{1, 0} {
		_, err := deleter.Publish(c.ctx, client.Batch{Table: "items", Deletes: ids[left:]})
		c.must(err)
		before := c.model()
		outcomes, err := snapshot.Import{
			Origin: c.origin(), Name: "import", Paths: []string{folder}, Tables: []string{"items"}, Unpaced: true, Progress: &snapshot.Progress{},
			Open: func(context.Context) (*client.Publisher, error) { return c.publisher("import"), nil },
		}.Run(c.ctx)
		c.must(err)
		if want := (snapshot.Outcome{Table: "items", Unchanged: left, Added: len(ids) - left}); outcomes[0] != want {
			t.Errorf("got %+v, want %+v", outcomes[0], want)
		}
		c.checkRolledBack(before, wanted)
	}
}
