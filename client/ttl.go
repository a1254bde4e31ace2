package client

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// HasTTL reports whether a table's rows expire, as last heard. A caller must then publish a row that it wants kept, even if its bytes have not changed.
func (o *Origin) HasTTL(table string) bool {
	told, _ := o.leaders.Grid(catalog.Recorded(table))
	return told.GetHasTtl()
}

// Expire is the operator's word that the rows of a table which are held, because too many outlived its ttl at once, may be deleted.
// It returns how many they are. The origin then deletes them at the links' pace. A dry run only counts.
func (o *Origin) Expire(ctx context.Context, table string, dryRun bool) (rows uint64, err error) {
	var total atomic.Uint64
	calls, ctx := errgroup.WithContext(ctx)
	for group := range o.shape.Groups {
		calls.Go(func() error {
			request := &freshetv1.ExpireRequest{Table: table, Group: uint32(group), DryRun: dryRun}
			response, err := leader.Ask(ctx, o.leaders, group, freshetv1.TableServiceClient.Expire, request)
			total.Add(response.GetRows())
			return err
		})
	}
	err = calls.Wait()
	return total.Load(), err
}

// GiveUpMirrors is the operator's word that a table's missing mirrors will not return, so that the clock of its ttl may run again.
// It returns their writers. A dry run only lists them.
func (o *Origin) GiveUpMirrors(ctx context.Context, table string, dryRun bool) (writers []string, err error) {
	request := &freshetv1.ExpireRequest{Table: table, DryRun: dryRun, MissingMirrors: true}
	response, err := leader.Ask(ctx, o.leaders, 0, freshetv1.TableServiceClient.Expire, request)
	return response.GetMissingMirrors(), err
}
