package snapshot

// A new cluster has each model's first release from its configuration, complete and empty. If the old cluster had retired it,
// a ranker that names it would get "not found" where it used to be refused.
//
// Invariant: a restore never closes a first release of which the export has read nothing. It retires one that the old cluster
// had retired, unless that has rows here. Any other stays open, since its rows may be in another export.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// endedFirstReleases returns what a manifest records.
func (e Export) endedFirstReleases(ctx context.Context) (names []string, _ error) {
	if folders, isSalvage := e.Origin.(salvagedSource); isSalvage {
		known := folders.Catalog()
		return slices.DeleteFunc(known.ReleaseNames(), func(name string) bool {
			return !known.Releases[name].State.Ended() || name != known.Releases[name].Model.String()
		}), nil
	}
	origin, knows := e.Origin.(releaseSource)
	if !knows {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	releases, err := origin.ConfirmedReleases(ctx)
	for _, release := range releases {
		if isFirstRelease(release) && catalog.ReleaseState(release.State).Ended() {
			names = append(names, release.Name)
		}
	}
	return names, err
}

func isFirstRelease(release *freshetv1.Release) bool {
	return release.Name == cmp.Or(release.Model, catalog.BaseRelease)
}

// lacks reports whether an export has read no table of a release. One by 4783cbfe lists a retired release's, with no rows and no state.
func (m *Manifest) lacks(release string) bool {
	hasStates := slices.ContainsFunc(m.Pieces, func(piece Piece) bool { return piece.Release != "" })
	return m.Salvage == nil && !slices.ContainsFunc(m.Pieces, func(piece Piece) bool {
		return catalog.ReleaseOf(piece.Table) == release && (piece.Rows > 0 || piece.Release != "" || !hasStates)
	})
}

// settleFirstReleases follows the switches, while hosts still refuse the releases that have been left. It returns those that must not be closed.
func (m *importer) settleFirstReleases(ctx context.Context, files *contents) (unclosed []string, _ error) {
	if len(m.leaving) == 0 {
		return nil, nil
	}
	r, err := m.restoration(ctx, files)
	if err != nil {
		return nil, err
	}
	for _, release := range r.releases {
		name, hadEnded := release.Name, slices.Contains(r.manifest.Ended, release.Name)
		isLeft := len(release.LiveIn) == 0 && slices.ContainsFunc(m.leaving, func(table string) bool { return catalog.ReleaseOf(table) == name })
		if !isLeft || !isFirstRelease(release) || !hadEnded && !r.manifest.lacks(name) {
			continue
		}
		isEmpty, err := r.isEmpty(name)
		switch {
		case err != nil:
			return nil, err
		case !isEmpty:
			continue
		case !hadEnded:
			m.note("the export has nothing of this release, so hosts refuse it until you import it or run `freshet release retire "+name+"`", []string{name})
		default:
			if err := m.retire(ctx, name); err != nil {
				return nil, fmt.Errorf("all rows were published, but release %s could not be retired as in the old cluster: %w; run the command again", name, err)
			}
			m.note("retired, as in the old cluster", []string{name})
		}
		unclosed = append(unclosed, name)
	}
	return unclosed, nil
}

// retire waits for no reader to leave, since hosts refuse the release already.
func (m *importer) retire(ctx context.Context, release string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return m.Origin.RetireRelease(ctx, &freshetv1.RetireReleaseRequest{Name: release, Force: true})
}
