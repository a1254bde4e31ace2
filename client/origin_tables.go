package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// Partitions returns how many partitions the cluster has.
func (o *Origin) Partitions() int { return o.shape.Partitions }

// Fingerprint names the cluster, with its partitions and groups.
func (o *Origin) Fingerprint() string { return o.fingerprint }

// ClusterID tells the cluster from others of the same name.
func (o *Origin) ClusterID() string { return o.clusterID }

// ConfirmedTables returns every table to which a publish was acknowledged before the call.
// Tables may lack one, since it is the word of whichever node answered first. Like Read, it waits through a change of leader.
func (o *Origin) ConfirmedTables(ctx context.Context) ([]Table, error) {
	listed, err := leader.Ask(ctx, o.leaders, 0, freshetv1.TableServiceClient.ListTables, &freshetv1.ListTablesRequest{})
	if err != nil {
		return nil, fmt.Errorf("list the tables: %w", err)
	}
	return tablesOf(&freshetv1.DescribeResponse{Tables: listed.Tables}), nil
}

// Completions says of each release whether the origin has all its rows. Like Read, it waits through a change of leader.
func (o *Origin) Completions(ctx context.Context) ([]*freshetv1.Completion, error) {
	listed, err := leader.Ask(ctx, o.leaders, 0, freshetv1.TableServiceClient.ListTables, &freshetv1.ListTablesRequest{})
	if err != nil {
		return nil, fmt.Errorf("list the releases: %w", err)
	}
	return listed.Completions, nil
}

// Guards returns those of each table that has any, by its name. Like Read, it waits through a change of leader.
func (o *Origin) Guards(ctx context.Context) (map[string]*freshetv1.Guards, error) {
	listed, err := leader.Ask(ctx, o.leaders, 0, freshetv1.TableServiceClient.ListTables, &freshetv1.ListTablesRequest{})
	if err != nil {
		return nil, fmt.Errorf("list the guards: %w", err)
	}
	return listed.Guards, nil
}

// List returns a page of a partition's rows. Like Read, it waits through a change of leader.
func (o *Origin) List(ctx context.Context, request *freshetv1.ListRequest) (*freshetv1.ListResponse, error) {
	group := partition.ID(request.Partition).Group(o.shape.Groups)
	page, err := o.leaders.List(ctx, group, request)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", request.Table, err)
	}
	return page, nil
}

// Explain says what the origin and each region hold of a row, and when it is due.
func (o *Origin) Explain(ctx context.Context, table string, id uint64) (*freshetv1.ExplainResponse, error) {
	found, err := o.table(ctx, table)
	if err != nil {
		return nil, err
	}
	group := o.shape.GroupOf(found.id().Key(id))
	return leader.Ask(ctx, o.leaders, group, freshetv1.TableServiceClient.Explain, &freshetv1.ExplainRequest{Table: table, Id: id})
}

// Drop deletes every row of a table, for good. Each origin node that is up must
// have it as retired, so that one node's file cannot decide it.
func (o *Origin) Drop(ctx context.Context, table string) error {
	if err := o.checkRetired(ctx, table); err != nil {
		return fmt.Errorf("nothing was dropped: %w", err)
	}
	if err := o.dropInEveryGroup(ctx, &freshetv1.DropRequest{Table: table}); err != nil {
		return fmt.Errorf("%s may have been dropped in part, so drop it again before it is used: %w", table, err)
	}
	return nil
}

func (o *Origin) dropInEveryGroup(ctx context.Context, what *freshetv1.DropRequest) error {
	calls, ctx := errgroup.WithContext(ctx)
	for group := range o.shape.Groups {
		calls.Go(func() error {
			_, err := leader.Ask(ctx, o.leaders, group, freshetv1.TableServiceClient.Drop, &freshetv1.DropRequest{Table: what.Table, Release: what.Release, Group: uint32(group)})
			return err
		})
	}
	return calls.Wait()
}

func (o *Origin) checkRetired(ctx context.Context, table string) error {
	cluster, err := o.describe(ctx, o.leaders.Addresses())
	if err != nil {
		return err
	}
	if err := releasesIn(cluster).CheckUnambiguous(table); err != nil {
		return err
	}
	if _, err := findTable(tablesOf(cluster), table); err != nil {
		return err
	}
	var inUse []string
	agreed := 0
	for _, node := range cluster.Origins {
		limited, cancel := context.WithTimeout(ctx, describeTimeout)
		told, err := describeOrigin(limited, []string{node.Address}, o.options, describeOnceConfirmed)
		cancel()
		switch {
		case err != nil:
		case slices.ContainsFunc(told.Tables, func(t *freshetv1.Table) bool { return t.Name == catalog.Recorded(table) && t.Retired }):
			agreed++
		default:
			inUse = append(inUse, node.Name)
		}
	}
	if len(inUse) > 0 {
		return fmt.Errorf("%s is in use on %v: first give it `retired: true` in the configuration of every origin node", table, inUse)
	}
	if agreed < 2 {
		return errors.New("fewer than two origin nodes answer: `freshet status` says why")
	}
	return nil
}

// releasesIn returns as much of the catalog as says which releases have which tables.
func releasesIn(cluster *freshetv1.DescribeResponse) *catalog.Catalog {
	known := &catalog.Catalog{Tables: map[string]row.Table{}, Releases: map[string]catalog.Release{}}
	for _, table := range tablesOf(cluster) {
		known.Tables[table.Name] = table.id()
	}
	for _, release := range cluster.Releases {
		known.Releases[release.Name] = catalog.Release{State: catalog.ReleaseState(release.State), Model: partition.Model(release.Model)}
	}
	return known
}

// Namesakes returns a table's names, such as "items@base", in all the releases of its model that hold rows, as last heard.
func (o *Origin) Namesakes(table string) []string {
	return releasesIn(o.description.Load()).Namesakes(table)
}
