package feed

import (
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// On a thin link a dense layer may take longer to cross than a session lasts: the route changes, a leader does, or a sibling
// writes a row. So the part that has arrived outlives its session. The next subscription describes it, and a sender
// that has the same version goes on from there. The checksum in the last piece covers the whole layer, whoever sent its beginning.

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
	if name := partial.name; len(partial.bytes) > 0 {
		request.PartialLayer = &wire.Piece{Table: uint64(name.table), Key: uint64(name.key), Version: uint64(name.version), Offset: uint32(len(partial.bytes))}
	}
}

// beginPiece comes before a piece is added to the layer under way.
func (r *Receiver) beginPiece(piece *wire.Piece) {
	if len(r.layer) > 0 {
		return
	}
	r.layerName = nameOf(piece)
	if piece.Offset > 0 && r.layerName == r.inherited.name {
		r.layer, r.inherited = r.inherited.bytes, PartialLayer{}
	}
}

// Expire frees the part once a frontier has passed its version.
func (p *PartialLayer) Expire(frontier row.Version) {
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
