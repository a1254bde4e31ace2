package salvage

// A salvage describes every model's copies, also if it is asked for the tables of only one. So all that
// are read from the same folders are one salvage to the origin, and none puts another's rows in doubt.

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Open locks the folders, and finds the copies in them. It fails unless they are of one cluster, and have followed one history.
// It lists the tables of all models, unless one is named. releases.go explains the last argument.
func Open(cluster *config.Config, name string, folders []disk.FS, log *slog.Logger, releases ...string) (*Folders, error) {
	f, err := open(cluster, folders, log, releases)
	if err != nil {
		return nil, err
	}
	f.chosen = slices.DeleteFunc(f.models(), func(model partition.Model) bool { return name != "" && model.String() != name })
	if len(f.chosen) == 0 {
		return nil, errors.Join(fmt.Errorf("--model: there is no model %q: use one of %v", name, f.models()), f.Close())
	}
	return f, nil
}

// models lists those that the configuration has, or of which some folder has a copy.
func (f *Folders) models() []partition.Model {
	models := []partition.Model{partition.BaseModel}
	for _, table := range f.cluster.Tables {
		models = append(models, table.Model)
	}
	for id := range f.copies {
		models = append(models, id.Model)
	}
	return slices.Compact(slices.Sorted(slices.Values(models)))
}

// modelOf returns the model in whose copies a table lies. Rows that were guessed
// from a log with no catalog lie in the base model's, whatever their table.
func (f *Folders) modelOf(table config.Table) partition.Model {
	if model, found := f.foundIn[table.ID()]; found {
		return model
	}
	return table.Model
}

// LeftOut lists the models that were not chosen.
func (f *Folders) LeftOut() []partition.Model {
	return slices.DeleteFunc(f.models(), func(model partition.Model) bool { return slices.Contains(f.chosen, model) })
}
