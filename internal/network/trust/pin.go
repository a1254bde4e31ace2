package trust

import (
	"context"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// InCluster returns the option that has every call name a cluster, so that nodes of any
// other refuse it. A certificate cannot do that: a cluster that is made anew keeps the old one's.
// id is asked at each call. While it returns "", calls name no cluster.
func InCluster(id func() string) grpc.DialOption {
	return grpc.WithPerRPCCredentials(clusterHeader(id))
}

type clusterHeader func() string

func (h clusterHeader) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if id := h(); id != "" {
		return map[string]string{freshetv1.ClusterIDHeader: id}, nil
	}
	return nil, nil
}

func (clusterHeader) RequireTransportSecurity() bool { return false }
