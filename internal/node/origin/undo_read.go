package origin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

const (
	// probeTimeout is how long another node may take to say whether it has some history, and pageTimeout to send a page of it.
	probeTimeout = 5 * time.Second
	pageTimeout  = time.Minute
	// followerLag is about how long after its leader a member applies an entry.
	followerLag = 10 * time.Millisecond
)

// ReadHistory is part of the RollbackService.
func (s *rollbackService) ReadHistory(request *freshetv1.ReadHistoryRequest, stream grpc.ServerStreamingServer[freshetv1.ReadHistoryResponse]) error {
	page, err := s.readPage(stream.Context(), request)
	if err != nil {
		return err
	}
	return answer.SendHistory(stream, page)
}

func (s *rollbackService) readPage(ctx context.Context, request *freshetv1.ReadHistoryRequest) (*freshetv1.ReadHistoryResponse, error) {
	o := s.origin
	if err := o.checkGroup(request.Group); err != nil {
		return nil, invalid(err)
	}
	if strings.ContainsAny(request.Release, `/\ `) { // it becomes part of a file's name
		return nil, invalid(fmt.Errorf("release: %q is no release's name", request.Release))
	}
	number, through := int(request.Group), row.Version(request.Through)
	query := undo.Query{Point: row.Version(request.Point), Through: through, Part: request.Part}
	for _, id := range request.Tables {
		query.Tables = append(query.Tables, row.Table(id))
	}
	for _, term := range request.Terms {
		query.Terms = append(query.Terms, history.Term{ID: term.Id, After: row.Version(term.After)})
	}
	source := s.ownSource(number, undo.Pin{To: request.To.GetSeconds(), ID: request.RollbackId, Release: request.Release})
	if !request.LocalOnly {
		view, err := o.confirmedView(ctx, number)
		if err != nil {
			return nil, asStatus(err)
		}
		if err := o.time.checkRestorePoint(request.To.AsTime()); err != nil {
			return nil, err
		}
		query.Point = o.ledgers[number].PointAt(request.To.AsTime(), through)
		whole, err := view.Query(query.Point, through, query.Tables)
		if err != nil {
			return nil, asStatus(err)
		}
		query.Terms = whole.Terms
		source = s.source(ctx, number, undo.Pin{}, request.TrustOneCopy)
	}
	query.After = max(row.Version(request.After), query.Point-1)
	if query.After >= through {
		return &freshetv1.ReadHistoryResponse{Through: request.Through, Point: uint64(query.Point)}, nil
	}
	page, err := source(query)
	return &freshetv1.ReadHistoryResponse{Runs: page.Runs, Through: uint64(page.Through), Part: page.Part, Point: uint64(query.Point)}, asStatus(err)
}

// ownSource reads this node's log of a group. A pin with no ID is none.
func (s *rollbackService) ownSource(number int, pin undo.Pin) undo.Source {
	if pin.ID != 0 {
		return s.origin.undoLog.Pinned(number, pin)
	}
	return s.origin.undoLog.Log(number).Read
}

// source reads a group's history from whichever nodes have it, and pins it there. It fails with FailedPrecondition only if all nodes have answered.
func (s *rollbackService) source(ctx context.Context, number int, pin undo.Pin, trustOneCopy bool) undo.Source {
	own := s.ownSource(number, pin)
	compare := func(query undo.Query) (page undo.Page, silent []string, err error) {
		page, err = undo.Agreed(func(wantsAnother func(undo.Page) bool) {
			if page, err := own(query); err != nil || wantsAnother(page) {
				silent = s.readFromOthers(ctx, number, pin, query, wantsAnother)
			}
		})
		return page, silent, err
	}
	return func(query undo.Query) (undo.Page, error) {
		deadline := clock.Now() + probeTimeout
		page, silent, err := compare(query)
		for errors.Is(err, undo.ErrAlone) && !trustOneCopy && clock.Sleep(ctx, followerLag) {
			isLastTry := clock.Now() > deadline
			page, silent, err = compare(query)
			if isLastTry {
				break
			}
		}
		changes := fmt.Sprintf("group %d's changes from %s on", number, formatTime((query.After + 1).Time()))
		remedy := "choose a later time, or import an export"
		code := codes.FailedPrecondition
		if len(silent) > 0 {
			remedy = fmt.Sprintf("start %s, or choose a later time", strings.Join(silent, " and "))
			code = codes.NotFound
		}
		switch {
		case ctx.Err() != nil:
			return undo.Page{}, ctx.Err() // the others were not heard out
		case err == nil, errors.Is(err, undo.ErrAlone) && trustOneCopy:
			return page, nil
		case errors.Is(err, undo.ErrAlone):
			return undo.Page{}, status.Errorf(code, "%v %s, so a wrong row in them would go unseen: add --trust-one-copy, or %s", err, changes, remedy)
		case errors.Is(err, undo.ErrDisputed):
			return page, status.Errorf(code, "%v in %s: %s", err, changes, remedy)
		case len(silent) > 0:
			return page, status.Errorf(code, "no origin node that answers has kept %s: %s", changes, remedy)
		}
		return page, fmt.Errorf("%w: no origin node has kept %s: %s", err, changes, remedy)
	}
}

// readFromOthers passes the other nodes' pages to found until it returns false, and returns the nodes that did not answer.
// It first asks all at once whether they have the query's first version, so that one which is down costs no time unless it is needed.
func (s *rollbackService) readFromOthers(ctx context.Context, number int, pin undo.Pin, query undo.Query, found func(undo.Page) bool) (silent []string) {
	type probed struct {
		node config.Node
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := s.origin.watcher.Current().Origin.Nodes
	answers := make(chan probed, len(nodes))
	probe := undo.Query{Point: query.Point, After: query.After, Through: query.After + 1, Terms: query.Terms}
	for _, node := range nodes {
		go func() {
			_, err := s.readFrom(ctx, node, number, pin, probe, probeTimeout)
			answers <- probed{node, err}
		}()
	}
	for range nodes {
		asked := <-answers
		var page undo.Page
		if asked.err == nil {
			page, asked.err = s.readFrom(ctx, asked.node, number, pin, query, pageTimeout)
		}
		if asked.err == nil && !found(page) {
			break
		}
		if asked.err != nil && status.Code(asked.err) != codes.FailedPrecondition {
			silent = append(silent, asked.node.Name)
		}
	}
	return silent
}

func (s *rollbackService) readFrom(ctx context.Context, node config.Node, number int, pin undo.Pin, query undo.Query, timeout time.Duration) (undo.Page, error) {
	if node.Name == s.origin.self.Name {
		return undo.Page{}, asStatus(undo.ErrGap)
	}
	request := &freshetv1.ReadHistoryRequest{
		Group: uint32(number), To: timestamppb.New(query.Point.Time()), After: uint64(query.After), Through: uint64(query.Through), LocalOnly: true,
		Point: uint64(query.Point), Part: query.Part, Release: pin.Release, RollbackId: pin.ID,
	}
	for _, table := range query.Tables {
		request.Tables = append(request.Tables, uint64(table))
	}
	for _, term := range query.Terms {
		request.Terms = append(request.Terms, &freshetv1.RescueRequest_Term{Id: term.ID, After: uint64(term.After)})
	}
	connection, err := s.others.connect(node)
	if err != nil {
		return undo.Page{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := answer.ReceiveHistory(freshetv1.NewRollbackServiceClient(connection).ReadHistory(ctx, request))
	return undo.Page{Runs: response.GetRuns(), Through: row.Version(response.GetThrough()), Part: response.GetPart()}, err
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339) }
