package relay

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/trust"
)

const (
	// askOthersEvery is the least time between two rounds of asking the other relays, however many callers there are.
	askOthersEvery = 500 * time.Millisecond
	// othersTimeout is how long a relay that is paused or cut off can delay a round.
	othersTimeout = 500 * time.Millisecond
)

// otherHosts lets one relay list all the hosts of its region. A host connects only to the relays
// of its own shard, so the rest are found by asking the other relays, when a caller wants them.
type otherHosts struct {
	credentials *trust.Credentials

	mu          sync.Mutex                  // held through a round, so that callers share it
	connections map[string]*grpc.ClientConn // by address
	hosts       []*freshetv1.Host           // from the last round; never changed
	nextRound   time.Duration
}

func newOtherHosts(credentials *trust.Credentials) *otherHosts {
	return &otherHosts{credentials: credentials, connections: map[string]*grpc.ClientConn{}}
}

// addTo completes the hosts of this relay's description. Its own word on a host prevails.
func (o *otherHosts) addTo(ctx context.Context, own *freshetv1.DescribeResponse) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if clock.Now() >= o.nextRound {
		o.hosts = o.askAll(context.WithoutCancel(ctx), own)
		o.nextRound = clock.Now() + askOthersEvery
	}
	hosts := slices.Concat(own.Hosts, o.hosts)
	slices.SortStableFunc(hosts, func(a, b *freshetv1.Host) int { return strings.Compare(a.Name, b.Name) })
	own.Hosts = slices.CompactFunc(hosts, func(a, b *freshetv1.Host) bool { return a.Name == b.Name })
}

// askAll returns the hosts that the other relays of the same cluster and region know of.
func (o *otherHosts) askAll(ctx context.Context, own *freshetv1.DescribeResponse) []*freshetv1.Host {
	ctx, cancel := context.WithTimeout(ctx, othersTimeout)
	defer cancel()
	o.connect(own)
	found := make([][]*freshetv1.Host, len(own.Relays))
	var asking sync.WaitGroup
	for i, other := range own.Relays {
		connection := o.connections[other.Address]
		if connection == nil {
			continue
		}
		asking.Go(func() {
			request := &freshetv1.DescribeRequest{OnlyOwnHosts: true, WithoutTables: true}
			told, err := freshetv1.NewDirectoryServiceClient(connection).Describe(ctx, request)
			if err == nil && told.Site == own.Site && told.Fingerprint == own.Fingerprint && told.ClusterId == own.ClusterId {
				found[i] = told.Hosts
			}
		})
	}
	asking.Wait()
	return slices.Concat(found...)
}

// connect keeps a connection to each other relay of a description, and to no more.
func (o *otherHosts) connect(own *freshetv1.DescribeResponse) {
	old := o.connections
	o.connections = map[string]*grpc.ClientConn{}
	for _, other := range own.Relays {
		if other.Name == own.Node || o.connections[other.Address] != nil {
			continue
		}
		if kept := old[other.Address]; kept != nil {
			o.connections[other.Address] = kept
			delete(old, other.Address)
		} else if dialled, err := trust.Dial(trust.Relay, other.Address, time.Second, o.credentials.DialOption()); err == nil {
			o.connections[other.Address] = dialled
		}
	}
	for _, unused := range old {
		unused.Close()
	}
}

func (o *otherHosts) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.connect(&freshetv1.DescribeResponse{})
}
