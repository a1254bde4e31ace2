package snapshot

import (
	"context"
	"slices"
	"sync"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// difference counts the ids of a table that only the files have, and those that only the origin has and that may not stay.
type difference struct{ added, deleted int64 }

func keepAll(uint64) bool { return true }

// compareIDs lists the origin's ids of a table, and changes nothing.
func (m *importer) compareIDs(ctx context.Context, table client.Table, stays func(id uint64) bool) (all difference, _ error) {
	var mu sync.Mutex
	err := eachSlice(ctx, []client.Table{table}, m.ids.partitions, func(ctx context.Context, s slice) error {
		found, err := m.compareIDsOf(ctx, s, stays)
		mu.Lock()
		defer mu.Unlock()
		all.added, all.deleted = all.added+found.added, all.deleted+found.deleted
		return err
	})
	return all, err
}

func (m *importer) compareIDsOf(ctx context.Context, s slice, stays func(id uint64) bool) (difference, error) {
	keys, err := m.ids.keys(s)
	if err != nil {
		return difference{}, err
	}
	found, table := difference{added: int64(len(keys))}, idOf(s.table)
	request := &freshetv1.ListRequest{Table: s.table.Name, Partition: uint32(s.partition), WithoutValues: true}
	for {
		page, err := callWithTimeout(ctx, m.Origin.List, request)
		if err != nil {
			return found, err
		}
		for _, id := range page.Ids {
			if _, ours := slices.BinarySearch(keys, uint64(table.Key(id))); ours {
				found.added--
			} else if !stays(id) {
				found.deleted++
			}
		}
		if request.From = page.Next; page.Next == 0 {
			return found, nil
		}
	}
}
