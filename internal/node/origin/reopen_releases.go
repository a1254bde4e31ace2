package origin

// The regions hand a restored origin the record that a release is complete, or retired, but not the rows or the deletes behind it.
// So before a group reopens, it proves each completion again or has it made void, and repeats each retirement.

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// checkCatalogWhole waits for what the regions have handed back to be recorded. Its caller tries again.
func (o *origin) checkCatalogWhole(ctx context.Context, others *siblings) error {
	poll, _ := o.poll(ctx, others, false)
	known := o.replica.Catalog()
	if slices.ContainsFunc(poll.Lost, func(lost *catalog.Catalog) bool { return lost.HasReleases() && !known.Includes(lost) }) {
		return grpcstatus.Error(codes.Unavailable, "the origin has yet to record the releases that the regions know of")
	}
	return nil
}

// releasesToVoid lists the complete or imported releases of which a closed group may lack rows. Unless forced, it fails
// for one that rankers read, and for one whose rows nobody has tried to salvage.
func (o *origin) releasesToVoid(number int, force bool) (void []string, _ error) {
	known := o.replica.Catalog()
	for _, name := range known.ReleaseNames() {
		release, isLive := known.Releases[name], len(known.LiveIn(name)) > 0
		versions := release.Versions
		if len(release.Latest) > 0 {
			versions = release.Latest
		}
		if release.State == catalog.Loading {
			versions = release.Written
		}
		if number >= len(versions) {
			continue
		}
		for _, table := range fullNames(known, name) {
			settings, _ := o.watcher.Current().RecordedTable(known, table) // one that is unknown is not retired
			switch survival := o.ledgers[number].SurvivalOf(known.Tables[table], versions[number]); {
			case survival == ledger.Whole, settings.Retired: // a retired table takes no salvage
			case force, release.State == catalog.Loading, survival == ledger.PartlySalvaged && !isLive:
				void = append(void, name)
			default:
				return nil, grpcstatus.Errorf(codes.FailedPrecondition, "release %s is complete, but the origin has no rows of table %s, or not all: import a salvage that has them, "+
					"or add --force to take the release back to loading, so that its lookups fail until you complete it again", name, table)
			}
		}
	}
	return slices.Compact(void), nil
}

// voidReleases is for the leader of group 0.
func (o *origin) voidReleases(ctx context.Context, others *siblings, names []string) error {
	_, err := (&releaseService{origin: o, others: others}).record(ctx, func(_ *catalog.Catalog, edit catalog.Edit) (err error) {
		for _, name := range names {
			err = errors.Join(err, edit.Void(name))
		}
		return err
	})
	return err
}

// dropEndedReleases keeps the rows that a backup has of them from crossing the links.
func (o *origin) dropEndedReleases(ctx context.Context, number int) error {
	known := o.replica.Catalog()
	held, _ := o.replica.TablesHeld()
	for _, name := range known.Names() {
		if !known.StateOfTable(name).Ended() || !slices.Contains(held, known.Tables[name]) {
			continue
		}
		entry, err := ledger.DropEntry(o.time.now(), known.Tables[name])
		if err == nil {
			_, err = o.proposeAndWait(ctx, number, entry)
		}
		if err != nil {
			return asStatus(err)
		}
	}
	return nil
}
