package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/network/direct"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// NotReadyError is a host's refusal to answer because it cannot prove that its
// rows are fresh enough. It passes by itself once the host has caught up.
type NotReadyError struct {
	Host   string
	Reason string
	// Age is how far behind the host may be, or zero if it cannot tell.
	Age time.Duration
	// ready lists the partitions that it could answer for.
	ready []uint32
	// late says that the host did answer, and that the answer came after its validity had ended.
	late bool
}

func (e *NotReadyError) Error() string {
	return fmt.Sprintf("host %s is not ready: %s", e.Host, e.Reason)
}

// Host talks to one host, and never moves to another. It is for tools and
// checks; rankers use a [Reader]. It is safe for concurrent use.
type Host struct {
	connection *grpc.ClientConn
	direct     *direct.Pool
	view       atomic.Pointer[hostView]
}

// hostView is what a host last said of itself. It never changes once made.
type hostView struct {
	name       string
	clusterID  string
	region     string // the first that it gave
	tables     []Table
	partitions int // of the cluster
	shard      span
}

// DialHost connects to the host at address, which need not be ready.
func DialHost(ctx context.Context, address string, options ...grpc.DialOption) (*Host, error) {
	h := &Host{}
	connection, err := dial(trust.Host, address, append(slices.Clip(options), trust.InCluster(h.clusterID)))
	if err != nil {
		return nil, err
	}
	h.connection = connection
	if _, err := h.describe(ctx); err != nil {
		connection.Close()
		return nil, err
	}
	h.direct = directPool(address, h.view.Load().region, h.clusterID, options)
	return h, nil
}

// clusterID is the last that the host gave. Should it restart as part of another cluster, it refuses all calls.
func (h *Host) clusterID() string {
	if view := h.view.Load(); view != nil {
		return view.clusterID
	}
	return ""
}

// Close ends the connection.
func (h *Host) Close() error {
	h.direct.Close()
	return h.connection.Close()
}

// Name returns the host's name.
func (h *Host) Name() string { return h.view.Load().name }

// Tables lists the cluster's tables.
func (h *Host) Tables() []Table { return slices.Clone(h.view.Load().tables) }

// Holds reports whether a row of a known table lies in the host's shard.
func (h *Host) Holds(table string, id uint64) bool {
	view := h.view.Load()
	known, err := findTable(view.tables, table)
	at := partition.Of(known.id().Key(id), view.partitions)
	return err == nil && view.shard.first <= at && at < view.shard.end
}

// Ready returns nil if the host is answering lookups, and a [*NotReadyError] if it refuses them.
func (h *Host) Ready(ctx context.Context) error {
	self, err := h.describe(ctx)
	if err == nil && !self.Ready {
		return &NotReadyError{Host: self.Name, Reason: self.Reason}
	}
	return err
}

// Lookup returns rows that lie in the host's shard: all of them, or an error.
func (h *Host) Lookup(ctx context.Context, table string, ids []uint64) (*Rows, error) {
	return only(h.LookupMany(ctx, []Query{{table, ids}}))
}

// LookupMany is Lookup for several tables, in one call. It returns rows for each query.
func (h *Host) LookupMany(ctx context.Context, queries []Query) ([]*Rows, error) {
	all, err := newResults(queries, func(name string) (Table, error) { return h.table(ctx, name) })
	if err != nil || len(all) == 0 {
		return all, err
	}
	all.noteWhereBaseIsMeant(queries, false)
	positions := all.positions()
	call := beginCall(ctx, h.direct, h.connection, h.view.Load().region, all.question(positions))
	if call.sendInline() {
		call.Await(call.began.Add(maxInlineWait/2), call.began.Add(maxInlineWait))
	}
	answered, err := call.finish(ctx)
	if err != nil {
		return nil, err
	}
	all.allocate()
	all.take(positions, answered, func(int) bool { return true })
	answered.recycle()
	return all, nil
}

// Scan yields the host's live rows of a table, a page at a time and in no
// useful order. An error, such as a [*NotReadyError], is the last thing yielded.
func (h *Host) Scan(ctx context.Context, table string) iter.Seq2[*Rows, error] {
	return h.ScanPart(ctx, table, Part{})
}

// ScanPart is Scan for one part of a table, so that several scanners can share the work.
func (h *Host) ScanPart(ctx context.Context, table string, part Part) iter.Seq2[*Rows, error] {
	return func(yield func(*Rows, error) bool) {
		var token []byte
		for {
			page, next, err := h.page(ctx, table, part, token)
			if !yield(page, err) || len(next) == 0 {
				return
			}
			token = next
		}
	}
}

func (h *Host) page(ctx context.Context, table string, part Part, token []byte) (_ *Rows, next []byte, _ error) {
	known, err := h.table(ctx, table)
	if err != nil {
		return nil, nil, err
	}
	sent := time.Now()
	request := &freshetv1.ScanRequest{Table: table, Part: part.Index, Parts: part.Count, PageToken: token}
	request.CallerTimeUs, request.CallerId, request.CallerUptimeUs = direct.CallerClocks(sent)
	var answered peer.Peer
	page, err := freshetv1.NewLookupServiceClient(h.connection).Scan(ctx, request, grpc.Peer(&answered))
	if err == nil {
		err = checkRegion(&answered, page.Region, h.view.Load().region)
	}
	if err != nil {
		return nil, nil, hostError(h.connection, err)
	}
	rows, err := parsePage(known, h.Name(), page)
	if err != nil {
		return nil, nil, hostError(h.connection, err)
	}
	damage := answer.CheckScan(request, page)
	if err := cmp.Or(validityOf(sent, page.GoodFor).check(h.Name()), hostError(h.connection, damage)); err != nil {
		return nil, nil, err
	}
	return rows, page.NextPageToken, nil
}

// table finds a table, asking the host again in case it was added lately.
func (h *Host) table(ctx context.Context, name string) (Table, error) {
	if table, err := findTable(h.view.Load().tables, name); err == nil {
		return table, nil
	}
	if _, err := h.describe(ctx); err != nil {
		return Table{}, err
	}
	return findTable(h.view.Load().tables, name)
}

func (h *Host) describe(ctx context.Context) (*freshetv1.Host, error) {
	description, err := describe(ctx, h.connection)
	if err != nil {
		return nil, hostError(h.connection, err)
	}
	if description.Role != freshetv1.Role_ROLE_HOST || len(description.Hosts) != 1 {
		return nil, fmt.Errorf("%s is %s, which is not a host: give a host's address", addressOf(h.connection), description.Node)
	}
	self, count := description.Hosts[0], int(description.Partitions)
	region := description.Site
	if earlier := h.view.Load(); earlier != nil {
		region = earlier.region
	}
	h.view.Store(&hostView{
		name: description.Node, region: region, clusterID: cmp.Or(description.ClusterId, h.clusterID()),
		tables: tablesOf(description), partitions: count, shard: shardOf(self, count),
	})
	return self, nil
}

// hostCall is a question on its way to one host.
type hostCall struct {
	// Call is nil if no direct connection was idle.
	*direct.Call
	pool       *direct.Pool
	connection *grpc.ClientConn
	region     string
	question   question
	began      time.Time
}

func beginCall(ctx context.Context, pool *direct.Pool, connection *grpc.ClientConn, region string, q question) hostCall {
	c := hostCall{pool: pool, connection: connection, region: region, question: q, began: time.Now()}
	if ctx.Err() == nil {
		direct.SetCallerClocks(q.LookupManyRequest, c.began)
		if deadline, limited := ctx.Deadline(); limited {
			q.TimeoutUs = uint64(max(deadline.Sub(c.began).Microseconds(), 1))
		}
		c.Call = pool.Begin(q.LookupManyRequest)
	}
	return c
}

// sendInline reports whether the question could be sent without waiting.
func (c hostCall) sendInline() bool { return c.Call != nil && c.Send() }

// finish waits for the answer. If there is no direct connection, or it breaks, it uses gRPC, and has one made for later calls.
func (c hostCall) finish(ctx context.Context) (hostAnswer, error) {
	if c.Call != nil {
		checked, err := c.finishDirect(ctx)
		if !errors.Is(err, direct.ErrNoConnection) {
			return checked, err
		}
		if ctx.Err() != nil {
			return hostAnswer{}, hostError(c.connection, status.FromContextError(ctx.Err()).Err())
		}
	}
	checked, err := lookUpByGRPC(ctx, c.connection, c.region, c.question)
	if err == nil {
		c.pool.Grow(c.question.Tables[0])
	}
	return checked, err
}

func (c hostCall) finishDirect(ctx context.Context) (hostAnswer, error) {
	response, err := c.Finish(ctx)
	if errors.Is(err, direct.ErrNoConnection) {
		return hostAnswer{}, err
	}
	if err != nil {
		return hostAnswer{}, hostError(c.connection, printableStatus(status.Convert(err)))
	}
	if err := checkRegion(new(peer.Peer), response.Region, c.region); err != nil { // the pool has checked the certificate
		return hostAnswer{}, hostError(c.connection, err)
	}
	response.Host = printable(response.Host)
	checked, err := c.question.check(c.began, response)
	checked.call = c.Call
	return checked, hostError(c.connection, err)
}

func lookUpByGRPC(ctx context.Context, connection *grpc.ClientConn, region string, q question) (hostAnswer, error) {
	sent := time.Now()
	direct.SetCallerClocks(q.LookupManyRequest, sent)
	var answered peer.Peer
	response, err := freshetv1.NewLookupServiceClient(connection).LookupMany(ctx, q.LookupManyRequest, grpc.Peer(&answered))
	if err == nil {
		err = checkRegion(&answered, response.Region, region)
	}
	if err != nil {
		return hostAnswer{}, hostError(connection, err)
	}
	checked, err := q.check(sent, response)
	return checked, hostError(connection, err)
}

// checkRegion refuses a host that has been moved. It knows nothing of what it served in its old region,
// and the new one may be further behind.
// Under TLS its certificate must bear the region out.
func checkRegion(answered *peer.Peer, got, want string) error {
	if got != want {
		return fmt.Errorf("it is now a host of region %q, not %q, and may have older rows than before: use a host of %[2]q", got, want)
	}
	return trust.CheckRegion(answered, want)
}

// hostError turns a refusal into its type, and says where any other error came from.
func hostError(connection *grpc.ClientConn, err error) error {
	if _, typed := err.(*NotReadyError); typed || err == nil {
		return err
	}
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*freshetv1.NotReady); ok {
			return &NotReadyError{Host: printable(refusal.Host), Reason: printable(refusal.Reason), Age: refusal.Age.AsDuration(), ready: refusal.AllReadyPartitions()}
		}
	}
	return fmt.Errorf("host %s: %w", addressOf(connection), err)
}

// span is the partitions from first up to, but not including, end.
type span struct{ first, end partition.ID }

// shardOf returns what a host holds of count partitions, or nothing if its shard makes no sense.
func shardOf(host *freshetv1.Host, count int) (held span) {
	if host.ShardIndex < host.ShardCount {
		held.first, held.end = partition.Shard{Index: int(host.ShardIndex), Count: int(host.ShardCount)}.Span(count)
	}
	return held
}
