package feed

import (
	"cmp"
	"container/heap"
	"errors"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/backlog"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// layerQueue is the dense layers of a backlog. The zero value is empty.
//
// The one with the lowest floor goes first, since the frontier waits for it. In the order in which a comparison
// finds them, sessions that each last for one layer would all send the same one.
type layerQueue struct {
	heap     layerHeap
	byTicket map[backlog.Ticket]*waitingLayer
	bytes    int64
	added    uint64
}

type waitingLayer struct {
	ticket backlog.Ticket
	floor  row.Version
	bytes  int64
	// number breaks ties, and place is in the heap.
	number uint64
	place  int
}

func (q *layerQueue) len() int { return len(q.heap) }

func (q *layerQueue) first() *waitingLayer { return q.heap[0] }

func (q *layerQueue) add(ticket backlog.Ticket, floor row.Version, bytes int64) {
	if q.byTicket == nil {
		q.byTicket = map[backlog.Ticket]*waitingLayer{}
	}
	q.added++
	q.byTicket[ticket] = &waitingLayer{ticket: ticket, floor: floor, bytes: bytes, number: q.added}
	heap.Push(&q.heap, q.byTicket[ticket])
	q.bytes += bytes
}

func (q *layerQueue) resize(ticket backlog.Ticket, bytes int64) {
	layer := q.byTicket[ticket]
	q.bytes += bytes - layer.bytes
	layer.bytes = bytes
}

func (q *layerQueue) remove(ticket backlog.Ticket) {
	layer := q.byTicket[ticket]
	heap.Remove(&q.heap, layer.place)
	delete(q.byTicket, ticket)
	q.bytes -= layer.bytes
}

type layerHeap []*waitingLayer

func (h layerHeap) Len() int { return len(h) }

func (h layerHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].floor, h[j].floor), cmp.Compare(h[i].number, h[j].number)) < 0
}

func (h layerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *layerHeap) Push(layer any) {
	layer.(*waitingLayer).place = len(*h)
	*h = append(*h, layer.(*waitingLayer))
}

func (h *layerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// transfer is one version of a dense layer, being sent in pieces. It is sent
// to the end even if the layer changes, or a busy layer would never arrive.
// The store never writes to a layer's bytes, so Value stays good.
type transfer struct {
	row.Row
	table  row.Table
	offset int
	// began is when its first piece was sent, unless it is a repair.
	began  time.Duration
	repair *wire.Repair
	// checksum is taken at the start, so that the receiver notices a bit that flips here meanwhile.
	checksum uint64
}

// newTransfer makes the layer's checksum for the way. The store's must be checked afterwards.
func newTransfer(table row.Table, layer row.Row, repair *wire.Repair) transfer {
	return transfer{Row: layer, table: table, repair: repair, checksum: uint64(layer.Sum(table))}
}

// HasLayer reports whether NextPiece has something to send.
func (s *Sender) HasLayer() bool {
	return len(s.transfers)+s.feed.order.layers.len() > 0 && !s.holdsBack() && len(s.outbox) == 0 && !s.rest.lasts()
}

// LayerDemand returns what the waiting layers need of the link. All count as being as old as the oldest.
//
// A layer that has changed since its transfer began counts twice. When it arrives, the
// receiver will have lacked the next version since about that beginning, and may need it at once.
func (s *Sender) LayerDemand() priority.Demand {
	f := s.feed
	if f.order.layers.len() == 0 {
		return priority.Demand{}
	}
	bytes := f.order.layers.bytes
	if len(s.transfers) > 0 {
		t := &s.transfers[0]
		bytes += int64(len(t.Value) - t.offset)
		table := f.partition.Rows.Existing(t.table)
		if slot, present := table.Find(t.Key); present && t.repair == nil && table.Row(slot).Version == t.Version {
			bytes -= int64(len(t.Value))
		}
	}
	return f.partition.planner.Demand(f.order.born(f.order.layers.first().floor), max(bytes, 1))
}

// RowDemand returns what the other waiting rows need of the link.
func (s *Sender) RowDemand(now time.Duration) priority.Demand {
	f := s.feed
	pacer, paces := f.order.queue.(priority.Pacer)
	switch {
	case f.hasUnsentShared() && (!f.hasPendingRows() || f.Frontier() == f.sharedFloor()):
		_, bytes := f.partition.shared.Backlog(f.shared.cursor)
		return f.partition.planner.Demand(f.partition.shared.Oldest(f.shared.cursor).Born, max(bytes, 1))
	case !f.hasPendingRows() || f.order.policy == priority.TopK: // which has no deadlines
		return priority.Demand{}
	case paces:
		return pacer.Demand(now)
	}
	_, bytes := f.Backlog()
	return f.partition.planner.Demand(f.PendingSince(), max(bytes-f.order.layers.bytes, 1))
}

// beginTransfer takes up the first of the waiting layers.
func (s *Sender) beginTransfer(now time.Duration) {
	partition, waiting := s.feed.partition, s.feed.order.layers.first()
	ref := s.feed.backlog.At(waiting.ticket).Ref
	table, newest := partition.table(ref), partition.row(ref)
	t, interrupted := s.takeInterrupted(now, table.ID(), newest, waiting.floor)
	if !interrupted {
		t = newTransfer(table.ID(), newest, nil)
		partition.Rows.CheckLeaving(table, newest)
	}
	t.began = now
	s.resume(&t)
	s.transfers = append(s.transfers, t)
}

// NextPiece returns the next piece of a dense layer. HasLayer must be true.
func (s *Sender) NextPiece(now time.Duration, pace Pace) *wire.Message {
	partition := s.feed.partition
	if len(s.transfers) == 0 {
		s.beginTransfer(now)
	}
	t := &s.transfers[0]
	end := min(t.offset+pace.Bytes, len(t.Value))
	piece := &wire.Piece{
		Table: uint64(t.table), Key: uint64(t.Key), Version: uint64(t.Version), Repair: t.repair,
		Size: uint32(len(t.Value)), Offset: uint32(t.offset), Data: t.Value[t.offset:end],
	}
	t.offset = end
	if end == len(t.Value) {
		piece.Checksum = t.checksum
		table := partition.Rows.Table(t.table)
		if slot, present := table.Find(t.Key); present {
			s.feed.delivered(now, refOf(table, slot), scope{}.holding(t.Row))
			s.feed.rememberLayer(refOf(table, slot), t.Row)
		}
		if t.repair == nil {
			s.maybeRestAfter(now, t)
		}
		s.transfers[0], s.transfers = transfer{}, s.transfers[1:]
	}
	s.sent++
	return &wire.Message{Body: &wire.Message_Piece{Piece: piece}}
}

// LayerUnderWay returns a number for the dense layer of which only part has arrived, or zero if there is none.
// If the session ends, that part is lost.
func (r *Receiver) LayerUnderWay() uint64 {
	if len(r.layer) == 0 {
		return 0
	}
	return r.layers + 1
}

// assembly gathers the pieces of a layer, which is applied only when whole. Its capacity is the layer's size.
type assembly []byte

// add returns the layer when a piece completes it.
func (a *assembly) add(piece *wire.Piece) (layer row.Row, complete bool, err error) {
	size := int(piece.Size)
	if int(piece.Offset) != len(*a) || size > row.MaxDenseBytes || len(*a)+len(piece.Data) > size {
		*a = nil // or the next session would inherit it
		return layer, false, errors.New("a piece of a dense layer is out of place")
	}
	*a = append(*a, piece.Data...)
	if len(*a) < size {
		return layer, false, nil
	}
	layer = row.Row{Key: row.Key(piece.Key), Version: row.Version(piece.Version), Value: *a}
	*a = nil
	if layer.Sum(row.Table(piece.Table)) != row.Sum(piece.Checksum) {
		return layer, false, errors.New("a dense layer fails its checksum")
	}
	return layer, true, nil
}
