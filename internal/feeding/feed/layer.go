package feed

import (
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// transfer is one version of a dense layer, being sent in pieces. It is sent
// to the end even if the layer changes, or a busy layer would never arrive.
// The store never writes to a layer's bytes, so Value stays good.
type transfer struct {
	row.Row
	table  row.Table
	offset int
	mend   *wire.Mend
	// checksum is taken at the start, so that the receiver notices a bit that flips here meanwhile.
	checksum uint64
}

// newTransfer takes a layer that has just been checked for damage.
func newTransfer(table row.Table, layer row.Row, mend *wire.Mend) transfer {
	return transfer{Row: layer, table: table, mend: mend, checksum: xxh3.Hash(layer.Value)}
}

// HasLayer reports whether NextPiece has something to send.
func (s *Sender) HasLayer() bool {
	return len(s.transfers)+len(s.feed.layers) > 0 && !s.holdsBack() && len(s.outbox) == 0
}

// NextPiece returns the next piece of a dense layer. HasLayer must be true.
func (s *Sender) NextPiece(now time.Duration, pace Pace) *wire.Message {
	partition := s.feed.partition
	if len(s.transfers) == 0 {
		ref := s.feed.backlog.at(s.feed.layers[0]).ref
		partition.check(ref)
		s.transfers = append(s.transfers, newTransfer(partition.table(ref).ID(), partition.row(ref), nil))
	}
	t := &s.transfers[0]
	end := min(t.offset+pace.Bytes, len(t.Value))
	piece := &wire.Piece{
		Table: uint64(t.table), Key: uint64(t.Key), Version: uint64(t.Version), Mend: t.mend,
		Size: uint32(len(t.Value)), Offset: uint32(t.offset), Data: t.Value[t.offset:end],
	}
	t.offset = end
	if end == len(t.Value) {
		piece.Checksum = t.checksum
		table := partition.Rows.Table(t.table)
		if slot, present := table.Find(t.Key); present {
			s.feed.delivered(now, refOf(table, slot), scope{}.holding(t.Row))
		}
		s.transfers[0], s.transfers = transfer{}, s.transfers[1:]
	}
	s.sent++
	return &wire.Message{Body: &wire.Message_Piece{Piece: piece}}
}

// assembly gathers the pieces of a layer, which is applied only when whole.
type assembly []byte

// add returns the layer when a piece completes it.
func (a *assembly) add(piece *wire.Piece) (layer row.Row, complete bool, err error) {
	size := int(piece.Size)
	if int(piece.Offset) != len(*a) || size > row.MaxDenseBytes || len(*a)+len(piece.Data) > size {
		return layer, false, errors.New("a piece of a dense layer is out of place")
	}
	*a = append(*a, piece.Data...)
	if len(*a) < size {
		return layer, false, nil
	}
	layer = row.Row{Key: row.Key(piece.Key), Version: row.Version(piece.Version), Value: *a}
	*a = nil
	if xxh3.Hash(layer.Value) != piece.Checksum {
		return layer, false, errors.New("a dense layer fails its checksum")
	}
	return layer, true, nil
}
