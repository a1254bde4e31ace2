package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// On a thin link a dense layer may take longer to cross than a session lasts: the route changes, a leader does, or a sibling
// writes a row. So the part that has arrived outlives its session. The next subscription describes it, and a sender
// that has the same version goes on from there. The checksum in the last piece covers the whole layer, whoever sent its beginning.
//
// The import may also pass to a sibling. So that is sent the part as it grows, and subscribes with it in the same way.
//
// A layer that is published often has a newer version by then, and the receiver's frontier would wait for both. So a feed
// keeps the version that its last session was sending, for long enough that the region can subscribe again.

// keepInterrupted is longer than an import or a route takes to move. The version's bytes stay in memory meanwhile, as they did in the session.
const keepInterrupted = 15 * time.Second

// interruption is the transfer that a feed's session left unfinished. The zero value is none.
type interruption struct {
	transfer
	// noticed is when a tick first found it, or zero.
	noticed time.Duration
}

// noteInterruption is called as the feed's session ends.
func (f *Feed) noteInterruption() {
	if s := f.sender; s != nil && len(s.transfers) > 0 && s.transfers[0].repair == nil {
		f.interrupted = interruption{transfer: s.transfers[0]}
	}
	if f.partition.Rows.Damaged() || f.partition.Unverified {
		f.interrupted = interruption{}
	}
}

// expire frees the transfer once it has been kept for long enough. Call it at every tick.
func (i *interruption) expire(now time.Duration) {
	switch {
	case i.Value == nil:
	case i.noticed == 0:
		i.noticed = now
	case now-i.noticed > keepInterrupted:
		*i = interruption{}
	}
}

// takeInterrupted returns the version to send in place of a waiting layer's newest: one that is
// interrupted, of which the receiver has the beginning, and which would raise the layer's floor.
// That takes more bytes, so it is only for a layer that the receiver has lacked for half a target. A younger one has time
// to start over, and a receiver with no proof is not serving.
func (s *Sender) takeInterrupted(now time.Duration, table row.Table, newest row.Row, floor row.Version) (t transfer, found bool) {
	f := s.feed
	if t = f.interrupted.transfer; t.table != table || t.Key != newest.Key {
		return transfer{}, false
	}
	f.interrupted = interruption{}
	begun := s.partialLayer == (layerName{table, t.Key, t.Version}) && s.partialBytes > 0
	// A version of an earlier era may be one that the origin has lost.
	between := floor < t.Version && t.Version < newest.Version && t.Version.Era() == newest.Version.Era()
	born := f.order.born(floor)
	pressing := born != frontier.Never && now-born >= f.partition.planner.Target()/2
	t.offset = 0
	return t, begun && between && pressing && !newest.Deleted()
}

// PartialLayer is the beginning of one version of a dense layer. The zero value is none.
type PartialLayer struct {
	name  layerName
	bytes assembly
}

// layerName names one version of a layer.
type layerName struct {
	table   row.Table
	key     row.Key
	version row.Version
}

func nameOf(piece *wire.Piece) layerName {
	return layerName{row.Table(piece.GetTable()), row.Key(piece.GetKey()), row.Version(piece.GetVersion())}
}

func (n layerName) pieceAt(offset int) *wire.Piece {
	return &wire.Piece{Table: uint64(n.table), Key: uint64(n.key), Version: uint64(n.version), Offset: uint32(offset)}
}

// Partial returns what is worth keeping of a session that is ending.
func (r *Receiver) Partial() PartialLayer {
	if len(r.layer) > len(r.inherited.bytes) {
		return PartialLayer{r.layerName, r.layer}
	}
	return r.inherited
}

// Inherit takes what an earlier session left, and adds that to this one's subscription.
func (r *Receiver) Inherit(partial PartialLayer, request *wire.Subscribe) {
	r.inherited = partial
	if len(partial.bytes) > 0 {
		request.PartialLayer = partial.name.pieceAt(len(partial.bytes))
	}
}

// beginPiece comes before a piece is added to the layer under way.
func (r *Receiver) beginPiece(context Context, piece *wire.Piece) (err error) {
	if len(r.layer) > 0 {
		return nil
	}
	r.layerName = nameOf(piece)
	if piece.Offset == 0 {
		r.layer, err = context.layerMemory.assemblyFor(piece)
	} else if r.layerName == r.inherited.name {
		r.layer, r.inherited = r.inherited.bytes, PartialLayer{}
	}
	return err
}

// FreeIfPassed frees the part once a frontier has passed its version.
func (p *PartialLayer) FreeIfPassed(frontier row.Version) {
	if p.name.version <= frontier {
		*p = PartialLayer{}
	}
}

// resume skips what the receiver has of a transfer that is just beginning.
func (s *Sender) resume(t *transfer) {
	if s.partialLayer == (layerName{t.table, t.Key, t.Version}) && s.partialBytes < len(t.Value) {
		t.offset, s.partialBytes = s.partialBytes, 0
	}
}

// PartialLayerCursor is how much of a partial layer a sibling has been sent. The zero value is nothing.
type PartialLayerCursor struct {
	name layerName
	// since is when that layer was first seen.
	since  time.Duration
	offset int
}

// Next returns the next piece of a partial layer, or nil. It leaves alone a layer that has been under way for less than slow.
func (c *PartialLayerCursor) Next(now time.Duration, partial PartialLayer, slow time.Duration, pace Pace) *wire.Piece {
	if c.name != partial.name {
		*c = PartialLayerCursor{name: partial.name, since: now}
	}
	if now-c.since < slow || c.offset >= len(partial.bytes) {
		return nil
	}
	piece := c.name.pieceAt(c.offset)
	piece.Size = uint32(cap(partial.bytes))
	piece.Data = partial.bytes[c.offset:min(c.offset+pace.Bytes, len(partial.bytes))]
	c.offset += len(piece.Data)
	return piece
}

// Extend takes a piece from a sibling's cursor. The beginning of another layer replaces the part, and a piece beyond a gap is ignored,
// as is a layer for which there is no room.
func (p *PartialLayer) Extend(context Context, piece *wire.Piece) {
	name, offset, data := nameOf(piece), int(piece.GetOffset()), piece.GetData()
	if name != p.name && offset == 0 {
		*p = PartialLayer{}
		if bytes, err := context.layerMemory.assemblyFor(piece); err == nil {
			*p = PartialLayer{name, bytes}
		}
	}
	held, end := len(p.bytes), offset+len(data)
	if name == p.name && offset <= held && held < end && end <= row.MaxDenseBytes {
		p.bytes = append(p.bytes, data[held-offset:]...)
	}
}
