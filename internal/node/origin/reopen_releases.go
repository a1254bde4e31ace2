package origin

// The regions hand a restored origin its receipts and retirements back, but not the rows or the deletes behind them.
// So before a group reopens, it proves each receipt again or has it taken back, and repeats each retirement.

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// checkCatalogWhole waits for what the regions have handed back to be recorded. Its caller tries again.
func (o *origin) checkCatalogWhole(ctx context.Context, others *siblings) error {
	poll, _ := o.poll(ctx, others, false)
	known := o.replica.Catalog()
	if slices.ContainsFunc(poll.Lost, func(lost *catalog.Catalog) bool {
		return (lost.HasReleases() || len(lost.Receipts.Tables) > 0) && !known.Includes(lost)
	}) {
		return grpcstatus.Error(codes.Unavailable, "the origin has yet to record the releases and loads that the regions know of")
	}
	return nil
}

// lacksReceipts reports whether a group's log may lack rows that some table's receipt stands for.
func (o *origin) lacksReceipts(number int) bool {
	known := o.replica.Catalog()
	return slices.ContainsFunc(known.Names(), func(name string) bool {
		table := known.Tables[name]
		return o.ledgers[number].Prove(table, known.Point(known.ReceiptOf(table).Last)) != ledger.ByLog
	})
}

// judgeReceipts holds every table's receipt against a closed group's log and salvages. Unless forced, it fails rather
// than have hosts refuse a table that rankers read, or one whose rows nobody has tried to salvage.
func (o *origin) judgeReceipts(ctx context.Context, others *siblings, number int, force bool) (*freshetv1.RecordRescueRequest, error) {
	known, file := o.replica.Catalog(), o.watcher.Current()
	tablesHeld := sync.OnceValues(func() (map[row.Table]bool, error) { return o.tablesHeld(ctx, others) })
	rescue := &freshetv1.RecordRescueRequest{Group: uint32(number)}
	for _, name := range known.Names() {
		table, release := known.Tables[name], catalog.ReleaseOf(name)
		prove := func(id catalog.PointID) ledger.Proof {
			proof := o.ledgers[number].Prove(table, known.Point(id))
			if proof == ledger.BySalvage && !slices.Contains(rescue.Salvaged, uint64(id)) {
				rescue.Salvaged = append(rescue.Salvaged, uint64(id))
			}
			return proof
		}
		needed, last := prove(known.ReceiptOf(table).Needed), prove(known.ReceiptOf(table).Last)
		if known.StateOfTable(name) == catalog.Complete && o.restsOnRows(known, number, table) {
			held, err := tablesHeld()
			if err != nil {
				return nil, err
			}
			isWholeByUpgrade := known.ReceiptOf(table).Last == 0 && known.TableState(table) == catalog.Whole
			if !held[table] || isWholeByUpgrade && slices.Contains(o.ledgers[0].OlderUnfinished(), table) {
				needed = ledger.Unsalvaged
			}
		}
		if needed >= ledger.BySalvage && last >= ledger.BySalvage {
			continue
		}
		// A retired table takes no salvage, so it is served as the backup has it, provided that the backup has it filled.
		if settings, _ := file.RecordedTable(known, name); settings.Retired && prove(known.ReceiptOf(table).First) >= ledger.BySalvage { // one that is unknown is not retired
			held, err := tablesHeld()
			if err != nil {
				return nil, err
			}
			if held[table] || known.ReceiptOf(table).First != 0 || !known.ReceiptOf(table).Issued {
				continue
			}
		}
		switch {
		case needed >= ledger.BySalvage:
			rescue.Broken = append(rescue.Broken, name)
		case force, known.StateOfTable(name) == catalog.Loading, needed == ledger.PartlySalvaged && len(known.LiveIn(release)) == 0:
			rescue.Unservable = append(rescue.Unservable, name)
		case needed == ledger.InDoubt:
			return nil, refusal("release %s is complete, but nothing proves that the origin has all rows of table %s, since its machines may have been "+
				"rolled back while they ran, and the salvage cannot rule that out: salvage every region, and add --force, so that its lookups fail until you have filled it again, "+
				"or have run `freshet release complete %s --force`", release, name, release)
		default:
			return nil, refusal("release %s is complete, but the origin has no rows of table %s, or not all: import a salvage that has them, "+
				"or add --force, so that its lookups fail until you have filled it again", release, name)
		}
	}
	return rescue, nil
}

// restsOnRows reports whether only the origin's rows can show that a group's backup is from after a table was first filled.
// That holds for a table with no first load on record, as after an upgrade, unless the log has its last load or a salvage has been imported.
func (o *origin) restsOnRows(known *catalog.Catalog, number int, table row.Table) bool {
	l, receipt := o.ledgers[number], known.ReceiptOf(table)
	hasLastLoad := receipt.Last != 0 && l.Prove(table, known.Point(receipt.Last)) == ledger.ByLog
	return receipt.Issued && !receipt.MayBeEmpty && known.MayAwaitFirstLoad(table) && !hasLastLoad && !l.HasSalvageOf(table)
}

// settleReceipts has group 0 record what judgeReceipts has found.
func (o *origin) settleReceipts(ctx context.Context, others *siblings, number int, force bool) error {
	rescue, err := o.judgeReceipts(ctx, others, number, force)
	if err != nil {
		return err
	}
	known := o.replica.Catalog()
	if len(rescue.Broken)+len(rescue.Unservable)+len(rescue.Salvaged) == 0 && (known == nil || len(known.Receipts.Loads) == 0) {
		return nil
	}
	now, err := o.takeMoment(ctx, number, true)
	if err == nil {
		rescue.Version, rescue.Term, rescue.Tag, rescue.OwnTerm = uint64(now.Version), now.Term, now.Tag, now.OwnTerm
		_, err = leader.AskReleases(ctx, o.leaders, 0, freshetv1.ReleaseServiceClient.RecordRescue, rescue)
	}
	return asStatus(err)
}

// RecordRescue is part of the ReleaseService.
func (s *releaseService) RecordRescue(ctx context.Context, request *freshetv1.RecordRescueRequest) (*freshetv1.RecordRescueResponse, error) {
	rescue := catalog.Rescue{
		Group: int(request.Group), Broken: request.Broken, Unservable: request.Unservable,
		Now: catalog.Moment{Version: row.Version(request.Version), Term: request.Term, Tag: request.Tag, OwnTerm: request.OwnTerm},
	}
	for _, id := range request.Salvaged {
		rescue.Salvaged = append(rescue.Salvaged, catalog.PointID(id))
	}
	_, err := s.record(ctx, func(_ *catalog.Catalog, edit catalog.Edit) error {
		edit.RecordRescue(rescue)
		return nil
	})
	return &freshetv1.RecordRescueResponse{}, err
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
