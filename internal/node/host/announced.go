package host

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/network/reach"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// maxAnnounced bounds announced. One relay that answers is enough, and each goes on announcing itself.
const maxAnnounced = 4

// announced has the addresses that moved relays have lately given. They are only leads: the host checks what answers there.
type announced struct {
	report.UnimplementedAnnouncementServiceServer
	mu        sync.Mutex
	addresses []string
}

// Announce notes a relay's new address.
func (a *announced) Announce(_ context.Context, request *report.AnnounceRequest) (*report.AnnounceResponse, error) {
	if err := reach.Check(request.Address); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.Contains(a.addresses, request.Address) && len(a.addresses) < maxAnnounced {
		a.addresses = append(a.addresses, request.Address)
	}
	return &report.AnnounceResponse{}, nil
}

// take returns the addresses, and forgets them.
func (a *announced) take() (addresses []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	addresses, a.addresses = a.addresses, nil
	return addresses
}
