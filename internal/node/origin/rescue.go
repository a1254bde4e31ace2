package origin

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// Rescue is part of the TableService. See ledger/rescue.go for the rule.
func (o *origin) Rescue(ctx context.Context, request *freshetv1.RescueRequest) (*freshetv1.RescueResponse, error) {
	if !batch.RescueIntact(request) {
		return nil, asStatus(batch.ErrDamaged)
	}
	salvaged, err := o.salvagedRows(ctx, request)
	if err != nil {
		return nil, invalid(err)
	}
	ctx, cancel := context.WithTimeout(ctx, forwardPatience)
	defer cancel()
	response, err := o.rescue(ctx, request, salvaged)
	if err == nil && !batch.RescueIntact(request) {
		err = batch.ErrDamaged // rows that were left out may have been misjudged
	}
	return response, asStatus(err)
}

func (o *origin) salvagedRows(ctx context.Context, request *freshetv1.RescueRequest) (batch.Batch, error) {
	rows := &freshetv1.Rows{Table: request.Table, Ids: request.Ids, Values: request.Values, Deletes: request.Deletes}
	b, err := o.batch(ctx, rows)
	if err != nil && request.DryRun { // a retired table's rows may be judged, though not published
		if table, unknown := o.table(ctx, request.Table); unknown == nil {
			b, err = batch.FromRows(table.ID(), rows), nil
		}
	}
	if err := cmp.Or(err, o.checkGroup(request.Group)); err != nil {
		return b, err
	}
	if f := request.Forgotten; f != nil && (b.Len() > 0 || int(f.Partition) >= o.shape.Partitions || partition.ID(f.Partition).Group(o.shape.Groups) != int(request.Group)) {
		return b, errors.New("forgotten: give one of the group's partitions, and no rows")
	}
	if len(request.Versions) != b.Len() {
		return b, errors.New("versions: give one for each of ids and deletes")
	}
	_, err = ledger.PublishEntry(time.Now(), ledger.Stamp{}, b, o.shape, int(request.Group)) // only for its checks
	return b, err
}

func (o *origin) rescue(ctx context.Context, request *freshetv1.RescueRequest, salvaged batch.Batch) (*freshetv1.RescueResponse, error) {
	number := int(request.Group)
	if err := o.awaitLogged(ctx, number, request.Table); err != nil {
		return nil, err
	}
	if request.DryRun {
		view, err := o.confirmedView(ctx, number)
		if err != nil {
			return nil, err
		}
		response, _, _, err := chooseLost(view, request, salvaged)
		return response, err
	}

	if request.Forgotten != nil {
		return &freshetv1.RescueResponse{}, o.recordForgotten(ctx, request, salvaged.Table)
	}

	o.rescuing[number].Lock()
	defer o.rescuing[number].Unlock()
	// Once an empty entry has been applied, so have all the publishes that were proposed before the lock.
	view := o.ledgers[number].View()
	entry, err := ledger.OpenEntry(time.Now(), ledger.Stamp{})
	if err != nil {
		return nil, err
	}
	judgedAt, err := o.proposeAndWait(ctx, number, entry)
	if err != nil {
		return nil, err
	}
	response, lost, sources, err := chooseLost(view, request, salvaged)
	if err != nil || lost.Len() == 0 {
		return response, err
	}
	if request.Highest != 0 {
		if _, err := o.proposeAndWait(ctx, number, sourcesEntry(row.Version(judgedAt), request, lost.Table, sources)); err != nil {
			return nil, err
		}
	}
	entry, err = ledger.PublishEntry(time.Now(), ledger.Stamp{}, lost, o.shape, number)
	if err == nil {
		entry, err = sealRescue(entry, row.Version(judgedAt), request, salvaged, lost)
	}
	if err == nil {
		_, err = o.proposeAndWait(ctx, number, entry)
	}
	return response, err
}

// recordForgotten keeps older copies from bringing back the rows whose tombstones the salvaged ones had dropped.
func (o *origin) recordForgotten(ctx context.Context, request *freshetv1.RescueRequest, table row.Table) error {
	number, f := int(request.Group), request.Forgotten
	forgotten := ledger.Forgotten{Table: table, Partition: partition.ID(f.Partition), UpTo: row.Version(f.UpTo), From: positionOf(request), Settled: f.Settled}
	if err := o.markInheriting(ctx, number, forgotten); err != nil {
		return err
	}
	entry, ok := o.ledgers[number].View().ForgottenEntry(forgotten)
	switch {
	case !ok:
		return group.ErrNotLeader
	case !batch.RescueIntact(request):
		return batch.ErrDamaged
	case entry == nil:
		return nil
	}
	_, err := o.proposeAndWait(ctx, number, entry)
	return err
}

// markInheriting has the group's history show that it knows of another's forgotten deletes, if it is about to. See ledger/inherited.go.
func (o *origin) markInheriting(ctx context.Context, number int, f ledger.Forgotten) error {
	o.rescuing[number].Lock()
	defer o.rescuing[number].Unlock()
	for { // an election may replace the term before it has issued a version
		needs, ok := o.ledgers[number].View().NeedsInheritingTerm(f)
		if !ok {
			return group.ErrNotLeader
		}
		if !needs {
			return nil
		}
		if _, err := o.proposeAndWait(ctx, number, ledger.InheritingTermEntry(rand.Uint64())); err != nil {
			return err
		}
		entry, err := ledger.OpenEntry(time.Now(), ledger.Stamp{})
		if err == nil {
			_, err = o.proposeAndWait(ctx, number, entry)
		}
		if err != nil {
			return err
		}
	}
}

// sourcesEntry returns the entry that records the salvaged version of each lost row.
func sourcesEntry(judgedAt row.Version, request *freshetv1.RescueRequest, table row.Table, rows []row.Row) []byte {
	if request.Guessed { // a log alone has only some of the changes
		return ledger.SourcesEntry(judgedAt, table, rows, positionOf(request))
	}
	return ledger.DiskSourcesEntry(judgedAt, table, rows, positionOf(request), row.Version(request.UnsureFrom))
}

// positionOf returns how far the salvaged copies had got, and by which history.
func positionOf(request *freshetv1.RescueRequest) history.Position {
	from := history.Position{History: history.History{Restamped: row.Version(request.Restamped)}, Highest: row.Version(request.Highest)}
	for _, term := range request.Terms[max(0, len(request.Terms)-history.MaxTerms):] {
		from.Terms = append(from.Terms, history.Term{ID: term.Id, After: row.Version(term.After)})
	}
	return from
}

// sealRescue seals the entry that publishes the lost rows, and then follows them back to the request's checksum.
func sealRescue(entry []byte, judgedAt row.Version, request *freshetv1.RescueRequest, salvaged, lost batch.Batch) ([]byte, error) {
	return sealIf(ledger.AsRescue(entry, judgedAt), func(inside []byte) bool {
		return ledger.HasStamp(inside, ledger.Stamp{After: uint64(judgedAt)}) &&
			ledger.Publishes(inside, lost) && lost.Within(salvaged) && batch.RescueIntact(request)
	})
}

// chooseLost judges the salvaged rows, and returns their counts, those to publish, and the source of each of those.
func chooseLost(view ledger.View, request *freshetv1.RescueRequest, salvaged batch.Batch) (*freshetv1.RescueResponse, batch.Batch, []row.Row, error) {
	rows := make([]row.Row, salvaged.Len())
	for i := range rows {
		rows[i] = row.Row{Key: salvaged.Table.Key(salvaged.ID(i)), Version: row.Version(request.Versions[i]), Value: salvaged.Value(i)}
	}
	judgements, ok := view.Judge(salvaged.Table, rows, positionOf(request))
	response, lost := &freshetv1.RescueResponse{}, batch.Batch{Table: salvaged.Table}
	if !ok {
		return nil, lost, nil, group.ErrNotLeader
	}
	weigh := func(judged ledger.Judgement, version row.Version) ledger.Verdict {
		if request.FromLog && judged.MayBeFenced && judged.Verdict != ledger.Same {
			return ledger.Doubtful
		}
		return judged.Weigh(version, row.Version(request.UnsureFrom), request.Guessed)
	}
	var sources []row.Row
	for i, judged := range judgements {
		if request.Absent {
			judged = judged.OfAbsence()
		}
		judged.Verdict = weigh(judged, rows[i].Version)
		take, source := true, rows[i].Version
		switch {
		case judged.Verdict == ledger.Same:
			response.Unchanged++
			if take = judged.ChangedBack; take {
				response.ChangedBack++
			}
			// A change that could not come back unasked must not keep an older copy's row out unasked either.
			if judged.Verdict = ledger.Lost; weigh(judged, source) == ledger.Doubtful && !request.TakeDoubtful {
				source = ledger.UnknownSource
			}
		case judged.Verdict == ledger.Superseded:
			response.Superseded++
			take = false
		case judged.Verdict == ledger.Doubtful && !request.TakeDoubtful:
			response.Doubtful++
			take = false
		case rows[i].Deleted():
			response.Deleted++
		case judged.Exists:
			response.Changed++
		default:
			response.Added++
		}
		if take {
			sources = append(sources, row.Row{Key: rows[i].Key, Version: source})
		}
		if take && rows[i].Deleted() {
			lost.Deletes = append(lost.Deletes, salvaged.ID(i))
		} else if take {
			lost.IDs, lost.Values = append(lost.IDs, salvaged.IDs[i]), append(lost.Values, salvaged.Value(i)...)
		}
	}
	return response, lost, sources, nil
}

// proposeAndWait returns the version that an entry was given.
func (o *origin) proposeAndWait(ctx context.Context, number int, entry []byte) (uint64, error) {
	done := make(chan outcome, 1)
	if err := o.propose(ctx, number, entry, func(version uint64, err error) { done <- outcome{version, err} }); err != nil {
		return 0, err
	}
	select {
	case result := <-done:
		return result.version, result.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
