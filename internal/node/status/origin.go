package status

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/machine/software"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/network/transport"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// gatherTimeout is how long an origin node may take to answer before it counts as down.
const gatherTimeout = 2 * time.Second

// Origin is an origin node's monitor. It serves the operator's calls for the whole cluster.
type Origin struct {
	freshetv1.UnimplementedOperatorServiceServer
	report.UnimplementedReportServiceServer
	node    Node
	options OriginOptions
	sender  atomic.Pointer[report.Sender]
	ages    atomic.Pointer[groupAges]
	verdict atomic.Pointer[verdict]
	started time.Duration
	relays  hearing
	traffic *originTraffic
	rounds  singleflight.Group
}

// OriginOptions is what only an origin node can tell its monitor.
type OriginOptions struct {
	// Config returns the node's file, but with all the relays that are recorded in Catalog.
	Config  func() *config.Config
	Catalog func() *catalog.Catalog
	// Groups describes the node's part in each of its Raft groups.
	Groups func() []*report.Group
	// Tables describes how the node's tables are rounded.
	Tables func() []*report.Table
	// Loads describes the bulk work that the node paces.
	Loads func() []*freshetv1.LoadStatus
	// Writers is told of each publish that the node acknowledges.
	Writers *Writers
	// Enrolment describes the node's cluster id.
	Enrolment func() *report.Enrolment
	// Audit compares the members of the groups that the node leads, and then what they feed.
	Audit func()
	// Connect returns a lasting connection to an origin node, which may be this one.
	Connect func(config.Node) (grpc.ClientConnInterface, error)
}

// NewOrigin returns a monitor whose services are registered with server.
func NewOrigin(node Node, options OriginOptions, server grpc.ServiceRegistrar) *Origin {
	o := &Origin{node: node, options: options, started: clock.Now()}
	o.sender.Store(&report.Sender{Name: node.Self.Name, Software: software.Version()})
	o.ages.Store(&groupAges{})
	o.verdict.Store(&verdict{})
	o.traffic = newOriginTraffic(o.started, node.Replica)
	freshetv1.RegisterOperatorServiceServer(server, o)
	report.RegisterReportServiceServer(server, o)
	freshetv1.RegisterWriterServiceServer(server, options.Writers)
	return o
}

// Run watches the node's links, and keeps its verdict, until ctx ends.
func (o *Origin) Run(ctx context.Context) {
	var judging sync.WaitGroup
	defer judging.Wait()
	judging.Go(func() { o.judge(ctx) })
	links := linkTrends{}
	o.node.watch(ctx, func(now time.Duration, state replica.Status) {
		o.sender.Store(o.node.observeSender(now, state, links))
		o.relays.hear(now, state.Peers)
		current, _ := o.relays.reports(now)
		o.traffic.observe(now, current)
		o.ages.Store(newGroupAges(now, o.options.Config(), current))
	})
}

// Report tells another origin node what this one knows.
func (o *Origin) Report(_ context.Context, request *report.ReportRequest) (*report.ReportResponse, error) {
	if request.OnlyEnrolment {
		return &report.ReportResponse{Sender: &report.Sender{Name: o.node.Self.Name}, Enrolment: o.options.Enrolment()}, nil
	}
	now := clock.Now()
	response := &report.ReportResponse{Sender: o.sender.Load(), Groups: o.options.Groups(), Uptime: inAgeUnits(now - o.started)}
	response.Enrolment, response.RaftProtocol = o.options.Enrolment(), transport.Protocol
	response.Loads = o.options.Loads()
	if request.WithWriters {
		response.Writers = o.options.Writers.describe(now)
	}
	response.Tables, response.WaitingWeight = o.options.Tables(), o.options.Config().Feeds.WaitingWeight
	state := o.node.Replica.Status(now)
	if request.WithActivity {
		response.Activity = o.traffic.describe(now, state.Copies)
	}
	response.Releases = o.node.observeReleases(now, state.Copies)
	o.relays.hear(now, state.Peers)
	response.Relays, response.SilentRelays = o.relays.reports(now)
	return response, nil
}

// Status is part of the OperatorService.
func (o *Origin) Status(ctx context.Context, _ *freshetv1.StatusRequest) (*freshetv1.StatusResponse, error) {
	// Calls that arrive together share a round of asking, so no number of them can keep the nodes busy.
	// A round that was under way when this call came may have missed what its caller has just done.
	arrived := clock.Now()
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case result := <-o.rounds.DoChan("", o.statusRound):
			if round := result.Val.(statusRound); round.began >= arrived {
				return round.status, nil
			}
		}
	}
}

type statusRound struct {
	began  time.Duration
	status *freshetv1.StatusResponse
}

func (o *Origin) statusRound() (any, error) {
	began := clock.Now()
	reports := askAll(context.Background(), o.options, report.ReportServiceClient.Report, &report.ReportRequest{WithWriters: true, WithActivity: true})
	cluster, status := o.options.Config(), o.describe(reports)
	status.Releases = describeReleases(cluster, o.options.Catalog(), reports)
	status.Activity = describeActivity(cluster, o.options.Catalog(), status.Links, reports)
	return statusRound{began, status}, nil
}

// describe returns the part of the status that has all its warnings.
func (o *Origin) describe(reports []*report.ReportResponse) *freshetv1.StatusResponse {
	cluster := o.options.Config()
	status := merge(cluster, reports)
	addModels(status, cluster, o.options.Catalog(), reports)
	warnOfChanges(status, cluster, o.options.Catalog(), reports)
	return status
}

// gather returns the reports of the origin nodes that are up.
func (o *Origin) gather(ctx context.Context) []*report.ReportResponse {
	return askAll(ctx, o.options, report.ReportServiceClient.Report, &report.ReportRequest{})
}

// RelayEvidence asks the origin nodes that are up what the relays have told them.
func (o *Origin) RelayEvidence(ctx context.Context) map[string]placement.Report {
	_, reports := withoutForeign(o.gather(ctx))
	return relayEvidence(reports)
}

// Enrolments asks the origin nodes that are up for their cluster ids.
func (o *Origin) Enrolments(ctx context.Context) []*report.ReportResponse {
	return askAll(ctx, o.options, report.ReportServiceClient.Report, &report.ReportRequest{OnlyEnrolment: true})
}

// askAll makes a call on every origin node, and returns the answers that come in time.
func askAll[Request, Response any](
	ctx context.Context, options OriginOptions,
	call func(report.ReportServiceClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) []*Response {
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	nodes := options.Config().Origin.Nodes
	answers := make([]*Response, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			if connection, err := options.Connect(node); err == nil {
				answers[i], _ = call(report.NewReportServiceClient(connection), ctx, request) // silence is the news
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(answer *Response) bool { return answer == nil })
}
