package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// A salvage is of one model, since it vouches for one frontier in each partition.

// Open locks the folders, and finds a model's copies in them. It fails unless they are of one cluster, and have followed
// one history. With no name it also fails if there are several models, so that none is left out unawares. releases.go explains the last argument.
func Open(cluster *config.Config, name string, folders []disk.FS, log *slog.Logger, releases ...string) (*Folders, error) {
	model, err := partition.ParseModel(cmp.Or(name, partition.BaseModel.String()))
	if err != nil {
		return nil, fmt.Errorf("--model: %w", err)
	}
	f, err := open(cluster, model, folders, log, releases)
	if err != nil {
		return nil, err
	}
	for _, listed := range cluster.AllModels() {
		f.models = append(f.models, listed.Name)
	}
	models := slices.Compact(slices.Sorted(slices.Values(f.models)))
	switch {
	case name == "" && len(models) > 1:
		err = fmt.Errorf("the cluster has the models %v: salvage each into a folder of its own, with --model", models)
	case !slices.Contains(models, model):
		err = fmt.Errorf("--model: there is no model %q: use one of %v", name, models)
	default:
		return f, nil
	}
	return nil, errors.Join(err, f.Close())
}

func (f *Folders) noteModels(folder disk.FS) {
	copies, _ := checkpoint.CopiesIn(folder) // it has been listed once already
	for _, id := range copies {
		f.models = append(f.models, id.Model)
	}
}

// covers reports whether a table belongs in the salvage. Rows that were guessed from a log with no catalog lie in the base model's copies, whatever their table.
func (f *Folders) covers(table config.Table) bool {
	return table.Model == f.model || f.withRows[table.ID()]
}
