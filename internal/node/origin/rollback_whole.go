package origin

// A release stays complete through a rollback, so the rollback must leave it whole, and no region may switch to it without the restored rows.

import (
	"context"
	"maps"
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

// checkSameOptions refuses to bring back rows that running rankers would score with the wrong options.
func (s *rollbackService) checkSameOptions(release string, to time.Time) error {
	known := s.origin.ledgers[0].Catalog()
	for _, name := range fullNames(known, release) {
		if option := known.ReceiptOf(known.Tables[name]).OtherScoringAt(to); option != "" {
			return refusal("the rows that table %s had at %s were trained with %s, so running rankers would score them wrongly: "+
				"choose a later time, or save that moment with `freshet export --at` and import it into a new release", name, formatTime(to), option)
		}
	}
	return nil
}

// checkNotCutBack refuses a rollback whose deletes are likely those of rows that filled the release. checked has the groups' answers to STEP_CHECK or STEP_COUNT.
func (s *rollbackService) checkNotCutBack(ctx context.Context, r ledger.Rollback, checked []*freshetv1.RollBackGroupResponse) error {
	known, to := s.origin.replica.Catalog(), time.Unix(r.To, 0)
	if hadRows := slices.ContainsFunc(checked, (*freshetv1.RollBackGroupResponse).GetHadRows); !hadRows && known.IsLive(r.Release) {
		return refusal("release %s is live, and had no rows at %s: choose a later time, or add --force to delete all of its rows", r.Release, formatTime(to))
	}
	receipts, err := s.receiptsAt(ctx, r)
	if err != nil {
		return err
	}
	var unproved []string
	isLater := func(since uint64) bool { return !to.After(row.Version(since).Time()) }
	for _, name := range slices.Sorted(maps.Keys(receipts)) {
		switch receipt := receipts[name]; {
		case receipt.State == freshetv1.Receipt_STATE_FIRST_LOAD, receipt.State == freshetv1.Receipt_STATE_OPEN:
			now := ""
			if receipt.Reason != "" {
				now = ". It is open now too, since " + receipt.Reason
			}
			return refusal("table %s was still being filled at %s, and had only a part of that import, first publish or rollback: "+
				"choose another time, or add --force%s", name, formatTime(to), now)
		case receipt.State != freshetv1.Receipt_STATE_WHOLE, known.StateOfTable(name) == catalog.Loading, slices.ContainsFunc(receipt.WholeSince, isLater):
			unproved = append(unproved, name)
		}
	}
	return s.checkNoDeletes(ctx, r, unproved)
}

// checkNoDeletes refuses a rollback that would delete rows of tables which nothing shows to have been whole at its restore point.
func (s *rollbackService) checkNoDeletes(ctx context.Context, r ledger.Rollback, tables []string) error {
	if len(tables) == 0 {
		return nil
	}
	counts, err := s.countByTable(ctx, r)
	if err != nil {
		return err
	}
	known, to := s.origin.replica.Catalog(), formatTime(time.Unix(r.To, 0))
	for _, name := range tables {
		switch deleted := counts[known.Tables[name]].Deleted; {
		case deleted == 0:
		case known.ReceiptOf(known.Tables[name]).Issued:
			return refusal("table %s lacked %d rows at %s, and nothing shows whether it was still being filled then: choose a later time, or add --force to delete them", name, deleted, to)
		default:
			return refusal("table %s lacked %d rows at %s, and has no receipt to show whether it was still being filled: choose a later time, or add --force to delete them. "+
				"Once plain publishes have filled a table, `freshet release complete %s` says so for the times to come", name, deleted, to, r.Release)
		}
	}
	return nil
}

// receiptsAt returns those of a rollback's tables, with their states at its restore point.
func (s *rollbackService) receiptsAt(ctx context.Context, r ledger.Rollback) (map[string]*freshetv1.Receipt, error) {
	tables := fullNames(s.origin.ledgers[0].Catalog(), r.Release)
	if len(tables) == 0 {
		return nil, nil
	}
	return s.origin.leaders.ListReceipts(ctx, s.origin.shape.Groups, tables, time.Unix(r.To, 0))
}

// countByTable has every group read a rollback's history through.
func (s *rollbackService) countByTable(ctx context.Context, r ledger.Rollback) (map[row.Table]ledger.Counts, error) {
	answers, err := s.askGroups(ctx, freshetv1.RollBackGroupRequest_STEP_COUNT, r)
	all := map[row.Table]ledger.Counts{}
	for _, answer := range answers {
		for table, counts := range answer.GetTables() {
			all[row.Table(table)] = all[row.Table(table)].Plus(countsOf(counts))
		}
	}
	return all, err
}

// openForRestoring precedes a rollback's first row.
func (s *rollbackService) openForRestoring(ctx context.Context, r ledger.Rollback) error {
	known := s.origin.ledgers[0].Catalog()
	tables := fullNames(known, r.Release)
	if known.CheckFillable(tables) != nil {
		return nil // it has been retired meanwhile
	}
	if _, err := s.origin.releases.takeVersions(ctx, false); err != nil { // they date the opening in each group's log
		return err
	}
	_, err := s.origin.releases.record(ctx, func(_ *catalog.Catalog, edit catalog.Edit) error {
		return edit.BeginLoad(catalog.Load{Kind: catalog.Rollback}, tables, func(string) bool { return false })
	})
	return err
}

// closeAfterRestoring follows a rollback's last row, or the operator's word that its rows may stay as they are.
// Only a table that has gone back to a moment at which it was whole is rid of the loads that were interrupted since.
func (s *rollbackService) closeAfterRestoring(ctx context.Context, r ledger.Rollback) error {
	receipts, err := s.receiptsAt(ctx, r)
	if err != nil {
		return err
	}
	point, err := s.origin.releases.takePoint(ctx)
	if err != nil {
		return err
	}
	held, err := s.origin.tablesHeld(ctx, s.others)
	if err != nil {
		return err
	}
	_, err = s.origin.releases.record(ctx, func(known *catalog.Catalog, edit catalog.Edit) error {
		endings := map[string]catalog.Ending{}
		for name, receipt := range receipts {
			switch table := known.Tables[name]; {
			case !r.GivenUp && receipt.State == freshetv1.Receipt_STATE_WHOLE && known.TableState(table) != catalog.Whole:
				endings[name] = catalog.Ending{Outcome: catalog.Replaced, FillsNothing: !held[table]}
			case !known.HasLoad(catalog.Rollback, table):
			case receipt.State == freshetv1.Receipt_STATE_FIRST_LOAD && held[table] && known.TableState(table) != catalog.FirstLoad:
				endings[name] = catalog.Ending{Outcome: catalog.Partial} // the load has ended since, and no longer keeps the table open
			default:
				endings[name] = catalog.Ending{Outcome: catalog.Unvouched, FillsNothing: !held[table]}
			}
		}
		edit.FinishLoad(catalog.Load{Kind: catalog.Rollback, Began: known.Revision}, endings, point)
		if !r.GivenUp {
			edit.RestoreOptions(slices.Collect(maps.Keys(endings)), time.Unix(r.To, 0), point)
			edit.RestoreRuns(slices.Collect(maps.Keys(endings)), time.Unix(r.To, 0), point)
		}
		return nil
	})
	return err
}
