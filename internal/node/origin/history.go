package origin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/publishing/undo"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	maintainHistoryEvery = 100 * time.Millisecond
	// History leaves free on the disk twice the node's rows, for the Raft log and the checkpoints, and spareDiskBytes more.
	spareDiskBytes = 4 * checkpointBytes
	// probeTimeout is how long another node may take to say whether it has some history, and pageTimeout to send a page of it.
	probeTimeout = 5 * time.Second
	pageTimeout  = time.Minute
)

// openHistory makes room on the disk, so it must come before the groups are opened.
func (o *origin) openHistory(folder disk.FS) (err error) {
	o.history, err = undo.Open(folder, o.shape.Groups)
	if err != nil {
		return err
	}
	o.history.SetLength(o.watcher.Current().Origin.History)
	o.history.Maintain(time.Now(), spareDiskBytes)
	for number, l := range o.ledgers {
		l.SetUndoLog(o.history.Log(number))
	}
	return nil
}

// maintainHistory writes the undo logs and trims them, until ctx ends.
func (o *origin) maintainHistory(ctx context.Context) {
	var held int64
	var measuredAt time.Duration
	for now := range clock.Ticks(ctx, maintainHistoryEvery) {
		if now-measuredAt >= time.Second {
			held = o.bytesHeld()
			measuredAt = now
		}
		o.history.SetLength(o.watcher.Current().Origin.History)
		o.history.Maintain(time.Now(), 2*held+spareDiskBytes)
	}
}

func (o *origin) bytesHeld() (bytes int64) {
	for c := range o.replica.Copies {
		_, held := c.Unsaved()
		bytes += held
	}
	return bytes
}

func (o *origin) historyGauge() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "freshet_history_bytes", Help: "Disk taken by the rows that this origin node keeps for rollbacks."}
	return prometheus.NewGaugeFunc(options, func() float64 { return float64(o.history.Bytes()) })
}

// ReadHistory is part of the RollbackService.
func (s *rollbackService) ReadHistory(ctx context.Context, request *freshetv1.ReadHistoryRequest) (*freshetv1.ReadHistoryResponse, error) {
	o := s.origin
	if err := o.checkGroup(request.Group); err != nil {
		return nil, invalid(err)
	}
	number, through := int(request.Group), row.Version(request.Through)
	query := undo.Query{Point: undo.PointAt(request.To.AsTime(), through), Through: through}
	query.After = max(row.Version(request.After), query.Point-1)
	for _, id := range request.Tables {
		query.Tables = append(query.Tables, row.Table(id))
	}
	for _, term := range request.Terms {
		query.Terms = append(query.Terms, history.Term{ID: term.Id, After: row.Version(term.After)})
	}
	source := o.history.Log(number).Read
	if !request.LocalOnly {
		view, err := o.confirmedView(ctx, number)
		if err != nil {
			return nil, asStatus(err)
		}
		whole, err := view.Query(query.Point, through, query.Tables)
		if err != nil {
			return nil, asStatus(err)
		}
		query.Terms = whole.Terms
		source = s.source(ctx, number)
	}
	if query.After >= through {
		return &freshetv1.ReadHistoryResponse{Through: request.Through}, nil
	}
	page, err := source(query)
	return &freshetv1.ReadHistoryResponse{Runs: page.Runs, Through: uint64(page.Through)}, asStatus(err)
}

// source reads a group's history from this node's log, and where that has a gap, from whichever node has none.
func (s *rollbackService) source(ctx context.Context, number int) undo.Source {
	return func(query undo.Query) (undo.Page, error) {
		if err := ctx.Err(); err != nil {
			return undo.Page{}, err
		}
		page, err := s.origin.history.Log(number).Read(query)
		if errors.Is(err, undo.ErrGap) {
			return s.readFromOthers(ctx, number, query)
		}
		return page, err
	}
}

// readFromOthers asks all other nodes at once whether they have a query's first version, so that one which is down costs no time.
// It fails with undo.ErrGap only if all have answered.
func (s *rollbackService) readFromOthers(ctx context.Context, number int, query undo.Query) (undo.Page, error) {
	type answer struct {
		node config.Node
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := s.origin.watcher.Current().Origin.Nodes
	answers := make(chan answer, len(nodes))
	probe := undo.Query{Point: query.Point, After: query.After, Through: query.After + 1, Terms: query.Terms}
	for _, node := range nodes {
		go func() {
			_, err := s.readFrom(ctx, node, number, probe, probeTimeout)
			answers <- answer{node, err}
		}()
	}
	var silent []string
	for range nodes {
		asked := <-answers
		var page undo.Page
		if asked.err == nil {
			page, asked.err = s.readFrom(ctx, asked.node, number, query, pageTimeout)
		}
		if asked.err == nil {
			return page, nil
		}
		if status.Code(asked.err) != codes.FailedPrecondition {
			silent = append(silent, asked.node.Name)
		}
	}
	missing := fmt.Sprintf("group %d's changes from %s on", number, formatTime((query.After + 1).Time()))
	if len(silent) > 0 {
		return undo.Page{}, status.Errorf(codes.NotFound, "no origin node that answers has kept %s: start %s, or choose a later time", missing, strings.Join(silent, " and "))
	}
	return undo.Page{}, fmt.Errorf("%w: no origin node has kept %s: choose a later time, or import an export", undo.ErrGap, missing)
}

func (s *rollbackService) readFrom(ctx context.Context, node config.Node, number int, query undo.Query, timeout time.Duration) (undo.Page, error) {
	if node.Name == s.origin.self.Name {
		return undo.Page{}, asStatus(undo.ErrGap)
	}
	request := &freshetv1.ReadHistoryRequest{
		Group: uint32(number), To: timestamppb.New(query.Point.Time()), After: uint64(query.After), Through: uint64(query.Through), LocalOnly: true,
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
	response, err := freshetv1.NewRollbackServiceClient(connection).ReadHistory(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	return undo.Page{Runs: response.GetRuns(), Through: row.Version(response.GetThrough())}, err
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339) }
