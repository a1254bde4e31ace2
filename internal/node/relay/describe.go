package relay

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
)

// Describe tells hosts and clients the shape of the cluster.
func (r *relay) Describe(ctx context.Context, request *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	asHost := r.lookups != nil && calledAsHost(ctx)
	// A ready host vouches for as long as it serves, so that rankers can start while the region is cut off.
	vouches := asHost && r.node.CatalogConfirmed() || r.node.CatalogIsRecent()
	description, err := r.describeCluster(request, vouches)
	switch {
	case err != nil && asHost:
		return nil, r.lookups.Refuse(err)
	case err != nil:
		return nil, status.Error(codes.Unavailable, err.Error())
	case asHost:
		r.lookups.DescribeAsHost(description, r.self.Address)
	case request.WithoutHosts:
	case request.OnlyOwnHosts:
		description.Hosts = r.monitor.Hosts()
	default:
		description.Hosts = r.monitor.Hosts()
		r.others.addTo(ctx, description)
	}
	return description, nil
}

func (r *relay) describeCluster(request *freshetv1.DescribeRequest, vouchesForReleases bool) (*freshetv1.DescribeResponse, error) {
	description := r.watcher.Current().DescribeRelay(r.self.Name, r.region)
	if r.node.Cluster.Affiliation().Standing == clusterid.Foreign {
		return nil, fmt.Errorf("%s is not ready: %w", r.self.Name, r.node.Cluster.Trouble())
	}
	description.ReleasesUnconfirmed = !vouchesForReleases
	if !config.Overlay(description, r.node.Replica.Catalog(), request) {
		return nil, errNoCatalog
	}
	r.node.Cluster.Describe(description)
	if request.WithSites {
		description.Sites = config.DescribeSites(r.sites.Resolved())
	}
	return description, nil
}

// regionsHosts lists the hosts of the region, or none while the relay cannot describe it.
func (r *relay) regionsHosts() []*freshetv1.Host {
	description, _ := r.Describe(context.Background(), &freshetv1.DescribeRequest{WithoutTables: true})
	return description.GetHosts()
}

// calledAsHost reports whether the caller wants a host. Clients call a node by the name of the role that they expect.
func calledAsHost(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, ":authority"), trust.Host.ServerName())
}
