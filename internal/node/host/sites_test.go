package host

import (
	"context"
	"log/slog"
	"net/netip"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestARestartedHostPlacesCallersBeforeAnyRelayHasAnswered(t *testing.T) {
	folder, err := disk.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	options := Options{Region: "europe", Relay: "10.1.0.1:7400", Log: slog.New(slog.DiscardHandler)}
	first := newDirectory(options, folder)
	first.description.Store(&freshetv1.DescribeResponse{})
	first.setSites([]*freshetv1.Site{{Name: "training", Subnets: []string{"10.0.0.0/24"}}})
	ended, end := context.WithCancel(t.Context())
	end()
	first.follow(ended, nil, func(*freshetv1.DescribeResponse) bool { return true })

	restarted := newDirectory(options, folder)
	ctx, stop := context.WithCancel(t.Context())
	restarted.sites.Run(ctx, stop)
	if site := restarted.sites.Place(netip.MustParseAddr("10.0.0.77"), netip.MustParseAddr("10.1.0.9")); site != "training" {
		t.Errorf("a caller in the training site is placed in %q", site)
	}
}
