package salvage

// A folder's file has all the tables of a partition, so a partition is loaded and merged once, and stays in memory while its tables are listed.

import (
	"fmt"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// mergedPartition holds a partition, with the newest state that any folder has of each row.
type mergedPartition struct {
	id partition.CopyID
	// listings counts the open ones. The lock of Folders guards it.
	listings int

	// using guards what follows, and the node's rows.
	using sync.Mutex
	// Node is nil until the partition has been loaded.
	*exporter.Node
	// outlived has the ids that the merging of the copies has left out.
	outlived map[row.Table][]uint64
}

func (m *mergedPartition) close() {
	if m.Node != nil {
		m.Close()
	}
}

type openListing struct {
	*mergedPartition
	// exported says as of when the export that was merged into the table had each key.
	exported []snapshot.Span
}

// take returns a listing as its last page left it, or else begins it.
func (f *Folders) take(at listing, table row.Table) (*openListing, error) {
	open, isNew := f.findListing(at)
	if !isNew {
		return open, nil
	}
	open.using.Lock()
	defer open.using.Unlock()
	if open.Node == nil {
		if err := f.loadMerged(open.mergedPartition); err != nil {
			return nil, err
		}
	}
	if f.export == nil {
		return open, nil
	}
	return open, f.mergeExport(open, at, table)
}

// findListing makes room for a partition that is not in memory, by closing those that have been idle for longest.
func (f *Folders) findListing(at listing) (_ *openListing, isNew bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if open := f.open[at]; open != nil {
		return open, false
	}
	merged := &mergedPartition{id: at.copyID()}
	if i := slices.IndexFunc(f.loaded, func(other *mergedPartition) bool { return other.id == merged.id }); i >= 0 {
		merged = f.loaded[i]
		f.loaded = slices.Delete(f.loaded, i, i+1)
	}
	for len(f.loaded) >= snapshot.PartitionsAtOnce {
		idle := slices.IndexFunc(f.loaded, func(other *mergedPartition) bool { return other.listings == 0 })
		if idle < 0 {
			break
		}
		f.loaded[idle].close()
		f.loaded = slices.Delete(f.loaded, idle, idle+1)
	}
	merged.listings++
	f.loaded, f.open[at] = append(f.loaded, merged), &openListing{mergedPartition: merged}
	return f.open[at], true
}

// loadMerged sets the node only if it succeeds.
func (f *Folders) loadMerged(merged *mergedPartition) error {
	copies := f.copies[merged.id]
	merged.outlived = map[row.Table][]uint64{}
	if len(copies) == 0 {
		merged.Node = f.newNode()
		merged.Hold(0, merged.id)
		return nil
	}
	first, err := f.reload(copies[0], merged.id)
	if err != nil {
		return err
	}
	for _, other := range copies[1:] {
		node, err := f.reload(other, merged.id)
		if err == nil {
			merge(first.Copy(merged.id).Partition.Rows, node.Copy(merged.id).Partition.Rows, merged.outlived)
			if node.Copy(merged.id).Damaged() {
				err = errDamaged
			}
			node.Close()
		}
		if err != nil {
			first.Close()
			return fmt.Errorf("%s: %w", other.folder, err)
		}
	}
	merged.Node = first
	return nil
}
