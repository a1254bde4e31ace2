package origin

// The leader of group 0 keeps the record of ledger.FirstImports, by which rollbacks and exports know the moments that had part of a model.

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// recordFirstImport takes in the beginning or the end of any import. It logs nothing for one into tables that were filled before.
func (s *releaseService) recordFirstImport(ctx context.Context, request *freshetv1.RecordLoadRequest) (err error) {
	if err := s.origin.groups.barrier(ctx, 0); err != nil {
		return err
	}
	for _, step := range s.importSteps(ctx, request) {
		if _, changed := s.origin.ledgers[0].FirstImports().After(step); !changed {
			continue
		}
		if step.Versions, err = s.takeVersions(ctx); err != nil {
			return err
		}
		if _, err := s.origin.proposeAndWait(ctx, 0, ledger.ImportEntry(step)); err != nil {
			return err
		}
	}
	return nil
}

// importSteps returns a step for each model's first release that a request names.
func (s *releaseService) importSteps(ctx context.Context, request *freshetv1.RecordLoadRequest) map[string]ledger.ImportStep {
	known := s.origin.ledgers[0].Catalog()
	// settled has the tables that hold rows, or will get none.
	settled := map[row.Table]bool{}
	if !request.Finished {
		poll, _ := s.origin.poll(ctx, s.others, true)
		for _, table := range poll.Held {
			settled[table] = true
		}
	}
	for _, name := range request.WithoutRows {
		table, _ := known.Table(name)
		settled[table] = true
	}
	steps := map[string]ledger.ImportStep{}
	for _, name := range request.Tables {
		release := catalog.ReleaseOf(name)
		table, recorded := known.Table(name)
		if !recorded || !known.IsFirstRelease(release) {
			continue
		}
		step, found := steps[release]
		if !found {
			step = ledger.ImportStep{ID: xxh3.HashString(request.Name), Release: release, Finished: request.Finished}
		}
		step.Tables = append(step.Tables, table)
		if !request.Finished && !settled[table] {
			step.Empty = append(step.Empty, table)
		}
		steps[release] = step
	}
	return steps
}

// firstImportAt returns a first import into a release that was under way at some time.
func (o *origin) firstImportAt(release string, at time.Time) (_ ledger.FirstImport, found bool) {
	for _, first := range o.ledgers[0].FirstImports() {
		for group, began := range first.Began {
			hadEnded := first.Ended != nil && at.After(first.Ended[group].Time())
			if first.Release == release && at.After(began.Time()) && !hadEnded {
				return first, true
			}
		}
	}
	return ledger.FirstImport{}, false
}

func (o *origin) describeFirstImports(release string) (described []*freshetv1.FirstImport) {
	for _, first := range o.ledgers[0].FirstImports() {
		if first.Release == release {
			described = append(described, &freshetv1.FirstImport{Began: describeVersions(first.Began), Ended: describeVersions(first.Ended)})
		}
	}
	return described
}

func describeVersions(versions []row.Version) (described []uint64) {
	for _, version := range versions {
		described = append(described, uint64(version))
	}
	return described
}
