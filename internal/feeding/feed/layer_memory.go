package feed

import (
	"errors"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A layer takes memory once, at its first piece. The store, the redo log and every transfer to another node then share those bytes.

// ErrNoRoomForLayer ends a session whose next layer does not fit.
var ErrNoRoomForLayer = errors.New("there is no memory for a dense layer beside those in use; the feed goes on when there is")

// layerMemory is what a driver has found for a layer. The zero value leaves that to the receiver.
type layerMemory struct {
	buffer  []byte
	refused bool
}

// LayerBegunBy returns the size of the layer of which a message has the first piece, or zero.
func LayerBegunBy(message *wire.Message) int {
	piece := message.GetPiece()
	if piece == nil {
		piece = message.GetPartialLayer()
	}
	if piece.GetOffset() > 0 || piece.GetSize() > row.MaxDenseBytes {
		return 0
	}
	return int(piece.GetSize())
}

// WithLayerMemory returns the context for a message that begins a layer. The buffer is of that layer's size, or nil if there is no room.
func (c Context) WithLayerMemory(buffer []byte) Context {
	c.layerMemory = layerMemory{buffer: buffer, refused: buffer == nil}
	return c
}

// LayerBytesUnderWay returns the memory of the layers of which only part has arrived.
func (r *Receiver) LayerBytesUnderWay() int64 { return int64(cap(r.layer) + cap(r.inherited.bytes)) }

// assemblyFor returns an empty assembly that has room for the layer which a piece begins.
func (m layerMemory) assemblyFor(piece *wire.Piece) (assembly, error) {
	switch {
	case m.refused:
		return nil, ErrNoRoomForLayer
	case m.buffer != nil:
		return m.buffer[:0], nil
	case piece.Size == 0 || piece.Size > row.MaxDenseBytes:
		return nil, nil // a delete, or a piece that add will refuse
	}
	return make(assembly, 0, piece.Size), nil
}
