package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// Origin reads rows from the origin's leaders. It is for operators and checks:
// rankers use a [Reader]. It is safe for concurrent use.
type Origin struct {
	options     []grpc.DialOption
	leaders     *leader.Finder
	shape       partition.Shape
	fingerprint string
	clusterID   string
	tables      atomic.Pointer[[]Table]
	// description is where tables came from.
	description atomic.Pointer[freshetv1.DescribeResponse]
}

// PublishedRow is the newest state of a row.
type PublishedRow struct {
	Version uint64
	// Value is nil if the row does not exist at that version.
	Value []byte
}

// DialOrigin waits until one of the given origin nodes answers, or ctx ends. The
// result stays with that cluster: if another is made under its name, calls fail.
func DialOrigin(ctx context.Context, origins []string, options ...grpc.DialOption) (*Origin, error) {
	origins, err := listOrigins(origins)
	if err != nil {
		return nil, err
	}
	o := &Origin{options: options}
	description, err := describeAnyOrigin(ctx, origins, options)
	if err != nil {
		return nil, err
	}
	o.keep(description)
	o.shape = partition.Shape{Partitions: int(description.Partitions), Groups: int(description.Groups)}
	o.fingerprint, o.clusterID = description.Fingerprint, description.ClusterId
	o.options = inCluster(options, description.ClusterId)
	o.leaders = leader.NewFinder(origins, o.dial)
	return o, nil
}

// Close ends all calls and connections.
func (o *Origin) Close() error {
	o.leaders.Close()
	return nil
}

// Tables returns the cluster's tables, as last heard.
func (o *Origin) Tables() []Table { return slices.Clone(*o.tables.Load()) }

// Read returns a row for each id. It sees every publish that was acknowledged
// before the call, and waits through a change of leader until ctx ends.
func (o *Origin) Read(ctx context.Context, table string, ids []uint64) ([]PublishedRow, error) {
	found, err := o.table(ctx, table)
	if err != nil {
		return nil, err
	}
	answer, err := o.leaders.Read(ctx, o.shape, table, found.id(), ids)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", table, err)
	}
	rows := make([]PublishedRow, len(ids))
	for i, value := range answer.Values {
		rows[i].Version = answer.Versions[i]
		if len(value) > 0 {
			rows[i].Value = value
		}
	}
	return rows, nil
}

// table asks again about a name that it does not know, since tables can be added.
func (o *Origin) table(ctx context.Context, name string) (Table, error) {
	if table, err := findTable(*o.tables.Load(), name); err == nil {
		return table, nil
	}
	// A node that is cut off from the others has not heard of a new table, so the first to lack it does not decide.
	asking, stop := context.WithCancel(ctx)
	defer stop()
	var unknown atomic.Pointer[error]
	_, err := o.describeBy(asking, o.leaders.Addresses(), func(ctx context.Context, node *grpc.ClientConn) (*freshetv1.DescribeResponse, error) {
		description, err := describeOnceConfirmed(ctx, node)
		if err != nil {
			return nil, err
		}
		if _, err = findTable(tablesOf(description), name); err != nil && unknown.CompareAndSwap(nil, &err) {
			time.AfterFunc(otherNodesTimeout, stop)
		}
		return description, err
	})
	switch {
	case err == nil:
		return findTable(*o.tables.Load(), name)
	case unknown.Load() != nil:
		return Table{}, *unknown.Load()
	}
	return Table{}, err
}

// otherNodesTimeout is how long a table that one origin node does not know is still asked of the others.
const otherNodesTimeout = 5 * time.Second

// describe waits for the first answer of any node, and keeps its tables.
func (o *Origin) describe(ctx context.Context, addresses []string) (*freshetv1.DescribeResponse, error) {
	return o.describeBy(ctx, addresses, describeOnceConfirmed)
}

func (o *Origin) describeBy(ctx context.Context, addresses []string, ask describer) (*freshetv1.DescribeResponse, error) {
	description, err := describeOrigin(ctx, addresses, o.options, ask)
	if err == nil {
		o.keep(description)
	}
	return description, err
}

func (o *Origin) keep(description *freshetv1.DescribeResponse) {
	o.description.Store(description)
	o.tables.Store(new(tablesOf(description)))
}

func (o *Origin) dial(address string) (*grpc.ClientConn, error) {
	return dial(trust.Origin, address, o.options)
}
