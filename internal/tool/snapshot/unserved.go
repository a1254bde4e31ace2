package snapshot

// Some restores cannot switch by themselves: a salvage, an import of only some tables, or an old export that does not say which release was live.
// The new cluster would then answer "not found", or serve the model from before the last switch. So the import fails, unless an operator has chosen.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// ErrUnserved comes with an import's outcomes. Its rows are all in the cluster, and an operator must choose the release to serve.
var ErrUnserved = errors.New("the rows were imported, but rankers would not get them")

// checkServed follows the switches that the import has made, and names every model that needs one more.
// isNext reports whether some region is to switch to a release.
func (r restoration) checkServed(isNext func(release string) bool) error {
	var unserved []string
	for _, served := range r.releases {
		if len(served.LiveIn) == 0 {
			continue
		}
		for _, other := range r.candidatesBeside(served) {
			if len(other.LiveIn) > 0 || !r.hasAnyOf(other.Name) || !r.mayHaveBeenLive(other.Name) || isNext(other.Name) {
				continue
			}
			isEmpty, err := r.isEmpty(served.Name)
			switch {
			case err != nil:
				return err
			case isEmpty:
				unserved = append(unserved, fmt.Sprintf("the live release, %s, has no rows: once release %s has all its tables, run %s", served.Name, other.Name, r.commandsToServe(other)))
			case r.hasAnyOf(served.Name) && other.State == freshetv1.ReleaseState_RELEASE_STATE_LOADING:
				advice := "release %s is live, and the old cluster served %s: run %s"
				if len(r.manifest.Live) == 0 {
					advice = "release %s is live, and the old cluster may have served %s: if it did, run %s; if not, nothing is left to do"
				}
				unserved = append(unserved, fmt.Sprintf(advice, served.Name, other.Name, r.commandsToServe(other)))
			}
		}
	}
	if len(unserved) == 0 {
		return nil
	}
	return fmt.Errorf("%w:\n%s", ErrUnserved, strings.Join(unserved, "\n"))
}

// hasAnyOf reports whether the import has taken any rows of a release.
func (r restoration) hasAnyOf(release string) bool {
	return slices.ContainsFunc(r.piecesOf(release), func(piece Piece) bool { return r.imported[piece.Table] })
}

func (r restoration) mayHaveBeenLive(release string) bool {
	wasIncomplete := func(piece Piece) bool { return piece.Release == wasLoading || piece.Release == wasUnfinished }
	return r.manifest.Live[release] != nil || !slices.ContainsFunc(r.piecesOf(release), wasIncomplete)
}

// checkServed ends an import of another cluster's export or salvage.
func (m *importer) checkServed(ctx context.Context, files *contents) error {
	if !m.isRestore(files) {
		return nil
	}
	r, err := m.restoration(ctx, files)
	if err != nil {
		return err
	}
	switching := map[string]bool{} // by model
	unserved := r.checkServed(func(release string) bool {
		isNext := m.isNext(ctx, release)
		switching[m.Origin.ModelOf(release)] = switching[m.Origin.ModelOf(release)] || isNext
		return isNext
	})
	held := slices.DeleteFunc(slices.Clone(m.leaving), func(table string) bool { return !m.awaitsOperator(files, table) })
	m.note("hosts refuse these tables, of a release that the old cluster had left, until you run this command again after the switch", held)
	refused := m.checkNotRefused(ctx, files, r.releases, func(table client.Table) bool {
		return slices.Contains(held, table.Name) && (unserved != nil || switching[m.Origin.ModelOf(table.Release())])
	})
	return errors.Join(refused, unserved)
}

// isNext reports whether some region is to switch to a release.
func (m *importer) isNext(ctx context.Context, release string) bool {
	ctx, cancel := context.WithTimeout(ctx, silencePatience)
	defer cancel()
	state, _ := m.Origin.Status(ctx) // with no answer, no choice is known
	return slices.ContainsFunc(state.GetReleases(), func(listed *freshetv1.ReleaseStatus) bool {
		return listed.Name == release && slices.ContainsFunc(listed.Regions, (*freshetv1.RegionRelease).GetNext)
	})
}

// checkNotRefused fails if hosts refuse a live table, as when the files had only a part of its first load. It names one of each release.
func (m *importer) checkNotRefused(ctx context.Context, files *contents, releases []*freshetv1.Release, awaitsSwitch func(client.Table) bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	receipts, err := m.Origin.Receipts(ctx, time.Time{})
	if err != nil {
		return err
	}
	named := map[string]bool{}
	for _, table := range files.tables {
		isLiveNowhere := slices.ContainsFunc(releases, func(r *freshetv1.Release) bool { return r.Name == table.Release() && len(r.LiveIn) == 0 })
		receipt := receipts[table.Name]
		if receipt.GetState() == freshetv1.Receipt_STATE_FIRST_LOAD && !isLiveNowhere && !awaitsSwitch(table) && !named[table.Release()] {
			named[table.Release()] = true
			err = errors.Join(err, fmt.Errorf("%w: hosts refuse table %s, since %s", ErrUnserved, table.Name, receipt.Reason))
		}
	}
	return err
}
