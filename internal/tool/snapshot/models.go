package snapshot

import (
	"context"
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// ReleaseToImport returns the release that --model and --release choose, of which either may be empty.
// A model alone stands for its first release, as no flag does for the base model's, unless that is live nowhere.
func ReleaseToImport(origin *client.Origin, model, release string) (string, error) {
	if err := checkModel(origin, model, release); err != nil || release != "" || model == "" {
		return release, err
	}
	for _, first := range origin.Releases() {
		if first.Name == model && len(first.LiveIn) == 0 {
			return "", fmt.Errorf("release %s is live in no region: say which release to import into, with --release", model)
		}
	}
	return model, nil
}

// TablesToExport returns the full names of the tables that --model, --release and --table choose.
// With neither of the first two, that is the tables as they were given.
func TablesToExport(ctx context.Context, origin *client.Origin, model, release string, given []string) ([]string, error) {
	if model == "" && release == "" {
		return given, checkBareNames(origin, given)
	}
	if err := checkModel(origin, model, release); err != nil {
		return nil, err
	}
	tables, err := origin.ConfirmedTables(ctx)
	if err != nil {
		return nil, err
	}
	var chosen []string
	unmatched, ended := slices.Clone(given), endedReleases(origin)
	for _, table := range tables {
		short, _ := catalog.SplitName(table.Name)
		namesIt := func(name string) bool { return name == short || catalog.Recorded(name) == table.Name }
		inScope := table.Release() == release || release == "" && origin.ModelOf(table.Release()) == model && !slices.Contains(ended, table.Release())
		if inScope && (len(given) == 0 || slices.ContainsFunc(given, namesIt)) {
			chosen = append(chosen, table.Name)
			unmatched = slices.DeleteFunc(unmatched, namesIt)
		}
	}
	switch {
	case len(unmatched) > 0:
		return nil, fmt.Errorf("--table: that model or release has no table %q", unmatched[0])
	case len(chosen) == 0:
		return nil, fmt.Errorf("--release: the cluster has no release %q: see `freshet release list`", release)
	}
	return chosen, nil
}

// checkBareNames refuses a table's name that has no release, once no region serves base. A nightly export would otherwise go on with the old model.
func checkBareNames(origin *client.Origin, names []string) error {
	bare := slices.IndexFunc(names, func(name string) bool { return name != catalog.Explicit(name) })
	for _, release := range origin.Releases() {
		if bare >= 0 && release.Name == catalog.BaseRelease && len(release.LiveIn) == 0 {
			return fmt.Errorf("--table: release %s is live in no region: name the table's release, as in %s, or add --release", release.Name, catalog.Explicit(names[bare]))
		}
	}
	return nil
}

func endedReleases(origin *client.Origin) (names []string) {
	for _, release := range origin.Releases() {
		if catalog.ReleaseState(release.State).Ended() {
			names = append(names, release.Name)
		}
	}
	return names
}

func checkModel(origin *client.Origin, model, release string) error {
	switch {
	case model == "":
	case !slices.Contains(origin.Models(), model):
		return fmt.Errorf("--model: the cluster has no model %q: use one of %q", model, origin.Models())
	case release != "" && origin.ModelOf(release) != model:
		return fmt.Errorf("--release: model %s has no release %q: see `freshet release list`", model, release)
	}
	return nil
}
