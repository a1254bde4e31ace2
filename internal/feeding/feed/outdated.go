package feed

import (
	"errors"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A receiver may have heard of a drop from one sender, and then be fed by another that has not. That one still has
// the table's rows, and codes them against bases that the receiver has dropped. A copy hears of a drop before it has any
// later row of the table, and then ends its sessions. So all of those rows are outdated, and their blocks are skipped undecoded.
//
// Invariant: the frontier passes no skipped row that is newer than its table's drop. A session
// that has skipped a block fails if it promises more than the drop, whatever its sender knew.

// outdatedBlocks is a receiver's record of the blocks that it need not decode.
type outdatedBlocks struct {
	// senderFrontier and senderDrops are from the session's Start.
	senderFrontier row.Version
	senderDrops    map[row.Table]row.Version
	// skippedUpTo is the lowest drop for which a block was skipped, or zero.
	skippedUpTo row.Version
}

func newOutdatedBlocks(start *wire.Start) outdatedBlocks {
	o := outdatedBlocks{senderFrontier: row.Version(start.Frontier), senderDrops: map[row.Table]row.Version{}}
	for _, drop := range start.Drops {
		o.senderDrops[row.Table(drop.Table)] = row.Version(drop.Version)
	}
	return o
}

// skip reports whether a block of a table is outdated, and notes it if so.
func (o *outdatedBlocks) skip(rows *rowset.Set, table *rowset.Table) bool {
	dropped := rows.DroppedAt(table)
	if dropped <= o.senderFrontier || dropped <= o.senderDrops[table.ID()] {
		return false
	}
	if o.skippedUpTo == 0 || dropped < o.skippedUpTo {
		o.skippedUpTo = dropped
	}
	return true
}

// checkSpan returns an error if the receiver may have skipped a change between two versions.
func (o *outdatedBlocks) checkSpan(from, to row.Version) error {
	if o.skippedUpTo != 0 && to > max(from, o.skippedUpTo) {
		return errors.New("the sender has passed a drop of which it did not tell")
	}
	return nil
}
