package origin

// A release stays complete through a rollback, so the rollback must leave it whole, and no region may switch to it without the restored rows.

import (
	"context"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// checkWasComplete refuses to take a release back to when it was loading. It would stay complete, so hosts would serve a part of it.
func (s *rollbackService) checkWasComplete(release string, to time.Time) error {
	recorded, _ := s.origin.ledgers[0].Catalog().Release(release)
	for _, completed := range recorded.Versions {
		if !to.After(completed.Time()) {
			return refusal("release %s was not complete until %s, so at %s it may have lacked rows: "+
				"choose a later time, or go back to another release with `freshet release promote`", release, formatTime(completed.Time()), formatTime(to))
		}
	}
	return nil
}

// checkNotCutBack refuses a rollback whose deletes are likely those of rows that filled the release. checked has the groups' answers to STEP_CHECK.
func (s *rollbackService) checkNotCutBack(ctx context.Context, r ledger.Rollback, checked []*freshetv1.RollBackGroupResponse) error {
	known, to := s.origin.replica.Catalog(), time.Unix(r.To, 0)
	if hadRows := slices.ContainsFunc(checked, (*freshetv1.RollBackGroupResponse).GetHadRows); !hadRows && known.IsLive(r.Release) {
		return refusal("release %s is live, and had no rows at %s: choose a later time, or add --force to delete all of its rows", r.Release, formatTime(to))
	}
	if err := s.origin.checkNoFillingAt(r.Release, to); err != nil {
		return err
	}
	recorded, _ := known.Release(r.Release)
	isLater := func(filled row.Version) bool { return !to.After(filled.Time()) }
	if recorded.State != catalog.Loading && !slices.ContainsFunc(recorded.Filled, isLater) {
		return nil
	}
	total, err := s.count(ctx, r)
	if err != nil || total.Deleted == 0 {
		return err
	}
	return refusal("release %s was still being filled at %s, and lacked %d rows: choose a later time, or add --force to delete them", r.Release, formatTime(to), total.Deleted)
}

// count has every group read a rollback's history through.
func (s *rollbackService) count(ctx context.Context, r ledger.Rollback) (total ledger.Counts, _ error) {
	answers, err := s.askGroups(ctx, freshetv1.RollBackGroupRequest_STEP_COUNT, r)
	for _, answer := range answers {
		for _, counts := range answer.GetTables() {
			total = total.Plus(countsOf(counts))
		}
	}
	return total, err
}

// announceRestoring precedes a rollback's first row.
func (s *rollbackService) announceRestoring(ctx context.Context, r ledger.Rollback) error {
	if err := s.origin.beginRestoring(ctx, r); err != nil || !s.origin.ledgers[0].Catalog().HasReleases() {
		return err
	}
	_, err := (&releaseService{origin: s.origin, others: s.others}).record(ctx, func(_ *catalog.Catalog, edit catalog.Edit) error {
		edit.BeginRollback(r.Release, row.Version(r.ID))
		return nil
	})
	return err
}

// holdSwitchesBack follows a rollback's last row.
func (s *rollbackService) holdSwitchesBack(ctx context.Context, release string) error {
	if !s.origin.ledgers[0].Catalog().HasReleases() {
		return nil
	}
	releases := &releaseService{origin: s.origin, others: s.others}
	versions, err := releases.takeVersions(ctx)
	if err != nil {
		return err
	}
	_, err = releases.record(ctx, func(_ *catalog.Catalog, edit catalog.Edit) error {
		edit.FinishRollback(release, versions)
		return nil
	})
	return err
}
