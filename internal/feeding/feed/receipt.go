package feed

import (
	"github.com/larkfeed/freshet/internal/feeding/fanout"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// receipts is a receiver's account of the latest run of forwarded blocks; see forward.go.
type receipts struct {
	// run names the run. The receiver has applied the blocks at all offsets below applied.
	run, applied uint64
	// names is those of the last block.
	names fanout.Held
	// failed says that a block of the run could not be decoded. The rest of the run is then
	// ignored, since the sender will send its rows again.
	failed bool
	// unacknowledged is the size of the blocks that were applied since the last receipt.
	unacknowledged int
	// due says that a receipt should be sent now.
	due bool
}

// receiptsPerTail is how many receipts a sender asks for in the length of a tail, which keeps its log short.
// Each costs both ends a wake-up, and the sender its partition's lock.
const receiptsPerTail = 8

// wantsReceipt reports whether the block that has just been taken should ask for a receipt.
func (s *Sender) wantsReceipt(bytes int) bool {
	at := &s.cursor
	at.unasked += int64(bytes)
	isLast := s.state == Streaming && !s.hasBlocksToSend() // or the receiver would be told that it has caught up a ping later
	if !isLast && at.unasked < s.feed.partition.tailLimit()/receiptsPerTail {
		return false
	}
	at.unasked = 0
	return true
}

func (r *Receiver) applyForwarded(context Context, forwarded *wire.Forwarded) error {
	if forwarded.Rows == nil || forwarded.Rows.Repair != nil {
		return errMalformed
	}
	if forwarded.Run != r.receipts.run {
		r.receipts = receipts{run: forwarded.Run}
	}
	if r.receipts.failed {
		return nil
	}
	label := r.receipts.labelOf(forwarded)
	if r.receipts.names = label.Names; r.partition.log.Has(label.Names) {
		r.hold(label.Held) // it has come from another relay already
	} else if err := r.applyNewBlock(context, forwarded, label); err != nil || r.receipts.failed {
		return err
	}
	r.receipts.applied = forwarded.Offset + 1
	r.receipts.unacknowledged += len(forwarded.Rows.Block)
	if forwarded.WantsReceipt {
		r.receipts.due = true
	}
	return nil
}

// labelOf returns the whole label of the next block.
func (r *receipts) labelOf(forwarded *wire.Forwarded) fanout.Label {
	return fanout.Label{Names: forwarded.Names, Held: forwarded.Held, Follows: forwarded.Follows}.Whole(r.names, digestOf(forwarded.Rows))
}

// applyNewBlock applies a block, or notes that the run has failed.
func (r *Receiver) applyNewBlock(context Context, forwarded *wire.Forwarded, label fanout.Label) error {
	table, err := r.partition.rowTableNamed(forwarded.Rows.Table)
	if err != nil {
		return err
	}
	rows, err := r.decode(context, table, forwarded.Rows)
	if err != nil {
		r.receipts.failed, r.receipts.due = true, true
		return nil
	}
	r.hold(label.Held)
	context.names = label.Names
	r.apply(context, table, rows, nil, forwarded.Rows)
	return nil
}

// ignores reports whether a message, which may be nil, belongs to a run that has failed, or has a block that the copy holds.
func (r *Receiver) ignores(forwarded *wire.Forwarded) bool {
	return forwarded != nil && (forwarded.Run == r.receipts.run && r.receipts.failed || r.partition.log.Has(r.receipts.labelOf(forwarded).Names))
}

// acknowledgeAll makes a receipt due, if any block is waiting for one. It follows
// each Progress, since the sender cannot promise a frontier beyond such a block.
func (r *receipts) acknowledgeAll() {
	if r.unacknowledged > 0 {
		r.due = true
	}
}

// TakeReceipt returns the receipt that is due to the sender, or nil. A receiver that
// has subscribed with TakesForwarded must call it after each Handle, and send what it returns.
func (r *Receiver) TakeReceipt() *wire.Receipt {
	if !r.receipts.due {
		return nil
	}
	r.receipts.due, r.receipts.unacknowledged = false, 0
	return &wire.Receipt{Run: r.receipts.run, Applied: r.receipts.applied, Failed: r.receipts.failed}
}
