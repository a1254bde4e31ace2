package ledger

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

func tableOf(model partition.Model) row.Table {
	return row.NewTable(catalog.NameIn(model.String(), "items"), row.FP16, 2)
}

// entriesOfModel record a model, and publish its row 1.
func (f fixture) entriesOfModel(model partition.Model) [][]byte {
	file := &catalog.Catalog{Tables: map[string]row.Table{"items@" + model.String(): tableOf(model)}}
	file.Models = map[partition.Model]catalog.ModelSettings{model: {Target: time.Minute, Share: 0.2}}
	recorded := f.Catalog().Amend(catalog.Poll{Nodes: 1, Files: []*catalog.Catalog{file}})
	publish, err := entry.EncodePublish(noon, entry.Stamp{}, batch.Batch{Table: tableOf(model), IDs: []uint64{1}, Values: []byte{7, 0, 0, 0}}, shape, 0)
	if err != nil {
		f.t.Fatal(err)
	}
	return [][]byte{CatalogEntry(recorded), publish}
}

func (f fixture) addModel(model partition.Model) {
	for _, data := range f.entriesOfModel(model) {
		if _, err := f.Apply(0, data); err != nil {
			f.t.Fatal(err)
		}
	}
}

// expectOneRowIn checks that each model has its own row and no other, and that every copy has every version.
func (f fixture) expectOneRowIn(models ...partition.Model) {
	f.t.Helper()
	rows := map[partition.Model]int{}
	for _, held := range f.node.Status(0).Copies {
		rows[held.ID.Model] += held.Rows
		if held.Frontier != f.version {
			f.t.Errorf("partition %v is at %d, not %d", held.ID, held.Frontier, f.version)
		}
	}
	for _, model := range models {
		var found row.Row
		f.View().Read(tableOf(model), []row.Key{tableOf(model).Key(1)}, func(_ int, r row.Row) { found = r })
		if rows[model] != 1 || found.Deleted() {
			f.t.Errorf("model %s has %d rows, and its own is %v", model, rows[model], found)
		}
	}
}

func TestEachModelKeepsItsRowsThroughAnImage(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	f.apply(stamp(1, 1), 1, nil)
	f.addModel("video")
	f.addModel("ads") // not in alphabetical order
	f.expectOneRowIn(partition.BaseModel, "video", "ads")

	var saved bytes.Buffer
	if err := f.Freeze().Save(&saved); err != nil {
		t.Fatal(err)
	}
	loaded := newFixture(t)
	if err := loaded.Load(0, &saved); err != nil {
		t.Fatal(err)
	}
	loaded.expectOneRowIn(partition.BaseModel, "video", "ads")
	for i := range f.copies {
		if at, _ := loaded.notedCopy(f.notedAddress(i)); loaded.copies[at].ID != f.copies[i].ID {
			t.Errorf("a note of partition %v goes to %v", f.copies[i].ID, loaded.copies[at].ID)
		}
	}
}

func TestAModelIsAddedWhileAnImageIsSaved(t *testing.T) {
	f := newFixture(t)
	image := f.Freeze()
	from, to := io.Pipe()
	go func() { to.CloseWithError(image.Save(to)) }()
	var saved bytes.Buffer
	if _, err := io.CopyN(&saved, from, 1); err != nil {
		t.Fatal(err)
	}
	f.addModel("ads")
	loaded := newFixture(t)
	if err := loaded.Load(0, io.MultiReader(&saved, from)); err != nil {
		t.Fatal(err)
	}
	loaded.addModel("ads") // as replay does
	loaded.expectOneRowIn("ads")
}

func TestAModelThatOnlyAQuarantinedLogHasIsSavedInItsOwnCopies(t *testing.T) {
	f := newFixture(t)
	var saved []partition.CopyID
	_, err := f.Quarantine(0, group.QuarantinedState{Entries: f.entriesOfModel("ads")}, func(id partition.CopyID, _ func(io.Writer) error) error {
		saved = append(saved, id)
		return nil
	})
	if err != nil || !slices.Contains(saved, partition.Model("ads").Copy(0)) || f.node.Catalog() != nil {
		t.Errorf("saved %v, and learned %v: %v", saved, f.node.Catalog(), err)
	}
	f.expectOneRowIn("ads")
}
