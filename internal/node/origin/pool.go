package origin

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/share"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// poolService joins a share.Pool to the node's connections, and carries its requests to the other origin nodes.
type poolService struct {
	report.UnimplementedPoolServiceServer
	origin *origin
}

// Borrow is part of the PoolService.
func (s poolService) Borrow(_ context.Context, request *report.BorrowRequest) (*report.BorrowResponse, error) {
	granted := s.origin.pool.Lend(clock.Now(), share.Request{Borrower: request.Borrower, Links: request.Links, Needs: request.Needs, Own: request.Own})
	return &report.BorrowResponse{
		Lender: granted.Lender, Parts: granted.Parts,
		LastsUs: uint64(granted.Lasts.Microseconds()), FormerHolders: uint32(granted.FormerHolders),
	}, nil
}

// run borrows whenever the pool wants to, until ctx ends. Otherwise it calls nobody.
func (s poolService) run(ctx context.Context) {
	o := s.origin
	lenders := &siblings{dial: o.dialInCluster, connections: map[string]*grpc.ClientConn{}}
	defer lenders.close()
	var calls sync.WaitGroup
	defer calls.Wait()
	var beingAsked sync.Map // by name, so that a slow lender holds up no other
	for now := range clock.Ticks(ctx, share.AskEvery) {
		o.pool.Observe(now, s.links(now))
		request := o.pool.Request(now)
		if len(request.Links) == 0 {
			continue
		}
		for _, node := range o.watcher.Current().Origin.Nodes {
			if node.Name == o.self.Name {
				continue
			}
			if _, busy := beingAsked.LoadOrStore(node.Name, true); busy {
				continue
			}
			calls.Go(func() {
				defer beingAsked.Delete(node.Name)
				if !s.ask(ctx, lenders, node, request) {
					clock.Sleep(ctx, share.RetryEvery)
				}
			})
		}
	}
}

// ask reports whether a lender granted anything. Status reports one that is down.
func (s poolService) ask(ctx context.Context, lenders *siblings, lender config.Node, request share.Request) bool {
	connection, err := lenders.connect(lender)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, share.RetryEvery)
	defer cancel()
	askedAt := clock.Now()
	answer, err := report.NewPoolServiceClient(connection).Borrow(ctx, &report.BorrowRequest{Borrower: request.Borrower, Links: request.Links, Needs: request.Needs, Own: request.Own})
	if err != nil {
		return false
	}
	granted := share.Grant{
		Lender: answer.Lender, Parts: answer.Parts,
		Lasts: time.Duration(answer.LastsUs) * time.Microsecond, FormerHolders: int(answer.FormerHolders),
	}
	s.origin.pool.Borrow(askedAt, granted)
	return len(granted.Parts) > 0
}

// links says how the node is doing under each of the origin's budgets.
func (s poolService) links(now time.Duration) map[string]share.Link {
	bySite := map[string]mux.Pressure{}
	var all mux.Pressure
	for _, peer := range s.origin.replica.Peers() {
		pressure := peer.Pressure(now)
		bySite[peer.Remote.Site] = bySite[peer.Remote.Site].Plus(pressure)
		all = all.Plus(pressure)
	}
	cluster := s.origin.watcher.Current()
	links := map[string]share.Link{}
	for site, bitsPerSecond := range cluster.Budgets(cluster.Origin.Site) {
		links[site] = share.Link{Budget: bitsPerSecond, Pressure: bySite[site]}
	}
	if cluster.Origin.Egress > 0 {
		links[budget.Egress] = share.Link{Budget: float64(cluster.Origin.Egress), Pressure: all}
	}
	return links
}
