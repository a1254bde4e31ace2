package origin

// Loads and completions give tables their receipts while this node leads group 0. Package catalog has the rules.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"

	"golang.org/x/sync/errgroup"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

const maxRecordedName = 1024

// RecordLoad is part of the ReleaseService.
func (s *releaseService) RecordLoad(ctx context.Context, request *freshetv1.RecordLoadRequest) (*freshetv1.RecordLoadResponse, error) {
	step, err := parseLoadStep(request)
	if err != nil {
		return nil, invalid(err)
	}
	revision, err := s.recordStep(ctx, step)
	return &freshetv1.RecordLoadResponse{Revision: revision}, err
}

func parseLoadStep(request *freshetv1.RecordLoadRequest) (*loadStep, error) {
	if len(request.Name) > maxRecordedName || len(request.Writer) > maxRecordedName {
		return nil, fmt.Errorf("name, writer: give at most %d bytes", maxRecordedName)
	}
	name := strings.Join(strings.FieldsFunc(request.Name, unicode.IsControl), " ") // it goes to operators' terminals
	step := &loadStep{
		load:     catalog.Load{Name: name, Writer: cmp.Or(request.Writer, name), IDs: request.Ids, Replaces: request.Replaces, Began: request.Began},
		finished: request.Finished, details: map[string]*freshetv1.LoadedTable{}, withoutRows: map[string]bool{},
	}
	if step.load.Writer == "" {
		return nil, errors.New("writer: give one, or a name")
	}
	if request.Writer != "" {
		step.load.Epoch = request.Epoch
	}
	if request.Trainer {
		step.writer, step.load = step.load.Writer, catalog.Load{Kind: catalog.Trainer, Began: request.Began}
	}
	for _, table := range request.Tables {
		step.tables = append(step.tables, catalog.Recorded(table))
	}
	for _, table := range request.WithoutRows {
		step.withoutRows[catalog.Recorded(table)] = true
	}
	for table, given := range request.Details {
		switch {
		case given.GetParts() > ledger.MaxParts || given.GetPart() >= max(given.GetParts(), 1):
			return nil, fmt.Errorf("details: table %s has no part %d of %d: count from 0, and give at most %d parts", table, given.Part, given.Parts, ledger.MaxParts)
		case len(given.GetOptions()) > catalog.MaxOptions:
			return nil, fmt.Errorf("details: table %s has %d bytes of options: give at most %d", table, len(given.Options), catalog.MaxOptions)
		case given.GetOutcome() < 0 || given.GetOutcome() > freshetv1.LoadedTable_OUTCOME_PARTIAL:
			return nil, fmt.Errorf("details: table %s has an unknown outcome", table)
		}
		step.details[catalog.Recorded(table)] = given
	}
	return step, nil
}

// takePoint returns one that follows all that any group has acknowledged, and that a salvage can prove.
func (s *releaseService) takePoint(ctx context.Context) (catalog.Point, error) {
	return s.takeVersions(ctx, true)
}

// takeVersions has each group issue one. A history has room for only so many terms, so a load's beginning, which no receipt names, begins none.
func (s *releaseService) takeVersions(ctx context.Context, beginsTerms bool) (catalog.Point, error) {
	versions, terms := make([]row.Version, s.origin.shape.Groups), make([]uint64, s.origin.shape.Groups)
	tags, ownTerms := make([]uint32, len(versions)), make([]bool, len(versions))
	calls, ctx := errgroup.WithContext(ctx)
	for number := range versions {
		calls.Go(func() error {
			moment, err := s.origin.takeMoment(ctx, number, beginsTerms)
			versions[number], terms[number], tags[number], ownTerms[number] = moment.Version, moment.Term, moment.Tag, moment.OwnTerm
			return err
		})
	}
	err := calls.Wait()
	point := catalog.NewPoint(versions, terms, tags...)
	point.OwnTerms = !slices.Contains(ownTerms, false)
	return point, asStatus(err)
}

func (o *origin) takeMoment(ctx context.Context, number int, beginsTerm bool) (catalog.Moment, error) {
	before, err := leader.AskReleases(ctx, o.leaders, number, freshetv1.ReleaseServiceClient.FindTerm, &freshetv1.FindTermRequest{Group: uint32(number), BeginTerm: beginsTerm})
	if err != nil {
		return catalog.Moment{}, err
	}
	taken, err := o.leaders.Publish(ctx, &freshetv1.PublishToGroupRequest{Group: uint32(number)})
	if err != nil {
		return catalog.Moment{}, err
	}
	found, err := leader.AskReleases(ctx, o.leaders, number, freshetv1.ReleaseServiceClient.FindTerm, &freshetv1.FindTermRequest{Group: uint32(number), Version: taken.Version})
	return catalog.Moment{Version: row.Version(taken.Version), Term: found.GetTerm(), Tag: found.GetTag(), OwnTerm: before.BeganTerm}, err
}

// sumOverrides returns a number that changes whenever any group is overridden.
func (o *origin) sumOverrides(ctx context.Context) (uint64, error) {
	var sum atomic.Uint64
	calls, ctx := errgroup.WithContext(ctx)
	for number := range o.shape.Groups {
		calls.Go(func() error {
			found, err := leader.AskReleases(ctx, o.leaders, number, freshetv1.ReleaseServiceClient.FindTerm, &freshetv1.FindTermRequest{Group: uint32(number)})
			sum.Add(found.GetOverride())
			return err
		})
	}
	err := calls.Wait()
	return sum.Load(), asStatus(err)
}

// FindTerm is part of the ReleaseService.
func (s *releaseService) FindTerm(ctx context.Context, request *freshetv1.FindTermRequest) (*freshetv1.FindTermResponse, error) {
	l, err := s.origin.confirmedLedger(ctx, request.Group)
	if err != nil {
		return nil, err
	}
	version := row.Version(request.Version)
	found := &freshetv1.FindTermResponse{Term: l.TermOf(version), Tag: l.Refusals().VersionTag(version), Override: uint64(l.Refusals().History().Restamped)}
	if entry, hasRoom := l.ContinuingEntry(drawTermID()); request.BeginTerm && hasRoom {
		_, err = s.origin.proposeAndWait(ctx, int(request.Group), entry)
		found.BeganTerm = true
	}
	return found, asStatus(err)
}

// confirmedLedger returns a group's, once it has applied all that was acknowledged before the call.
func (o *origin) confirmedLedger(ctx context.Context, group uint32) (*ledger.Ledger, error) {
	if err := o.checkGroup(group); err != nil {
		return nil, invalid(err)
	}
	return o.ledgers[group], asStatus(o.groups.Barrier(ctx, int(group)))
}

// ListReceipts is part of the ReleaseService.
func (s *releaseService) ListReceipts(ctx context.Context, request *freshetv1.ListReceiptsRequest) (*freshetv1.ListReceiptsResponse, error) {
	l, err := s.origin.confirmedLedger(ctx, request.Group)
	if err != nil {
		return nil, err
	}
	known := l.Catalog()
	if known == nil {
		return nil, errNoCatalog
	}
	names := slices.Clone(request.Tables)
	if len(names) == 0 {
		names = known.Names()
	}
	claims := map[uint64]bool{}
	for _, claim := range request.Claims {
		claims[claim] = true
	}
	response := &freshetv1.ListReceiptsResponse{Receipts: map[string]*freshetv1.Receipt{}}
	for _, name := range names {
		table := known.Tables[catalog.Recorded(name)]
		receipt, state := known.ReceiptOf(table), known.TableState(table)
		if request.At != nil {
			receipt, state = receipt.WithOptionsAt(request.At.AsTime()), l.TableStateAt(table, request.At.AsTime())
		}
		described := &freshetv1.Receipt{
			State: freshetv1.Receipt_State(state), Revision: receipt.Revision, Imported: receipt.Imported, Options: receipt.DecodedOptions(),
			WholeSince: describeVersions(known.Point(receipt.Since).Versions), Run: receipt.Run(), Proven: l.Proven(table, receipt.Run(), claims),
		}
		if loads := known.LoadsOf(table); len(loads) > 0 {
			described.Reason = loads[0].Reason(catalog.ReleaseOf(name))
		}
		response.Receipts[name] = described
	}
	return response, nil
}

func describeVersions(versions []row.Version) (described []uint64) {
	for _, version := range versions {
		described = append(described, uint64(version))
	}
	return described
}

// forgetTable follows its drop. No load will ever finish filling it.
func (s *releaseService) forgetTable(ctx context.Context, name string) error {
	if known := s.origin.ledgers[0].Catalog(); known.ReceiptOf(known.Tables[name]) == (catalog.Receipt{}) {
		return nil
	}
	_, err := s.record(ctx, func(_ *catalog.Catalog, edit catalog.Edit) error {
		edit.ForgetTable(name)
		return nil
	})
	return err
}
