package replica

import (
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A dense layer is served until its next version is whole, so for that while it takes its size twice.
// That memory is reserved at the first piece. If there is none, the session ends, and the copy subscribes again when its turn has come.
// It cannot wait in the session, because the layers that would free the memory may be behind it on the connection.

// beginsLayerInSession reports whether a message begins a layer that the copy has asked for. It takes the lock.
func (c *Copy) beginsLayerInSession(peer *Peer, message *wire.Message) bool {
	if feed.LayerBegunBy(message) == 0 {
		return false
	}
	c.RLock()
	defer c.RUnlock()
	in := c.InboundFrom(peer)
	return in != nil && in.Number == message.Session
}

// ReserveLayer gives a context the memory for the layer that its message begins, if any. It needs no lock, and may take milliseconds.
func (c *Copy) ReserveLayer(context feed.Context, message *wire.Message) feed.Context {
	size := feed.LayerBegunBy(message)
	if size == 0 || c.Node.room == nil {
		return context
	}
	var claimant any
	if message.GetPiece() != nil { // a sibling's part of a layer is not worth waiting for
		claimant = c
	}
	return context.WithLayerMemory(c.Node.room.Allocate(claimant, c.Options.Target, size))
}

// LayerBytesUnderWay returns the memory into which sessions are receiving layers. It takes the lock.
// A part that has outlived its session does not count, since it may stay for as long as its sender is away.
func (c *Copy) LayerBytesUnderWay() (bytes int64) {
	c.RLock()
	defer c.RUnlock()
	for _, in := range c.Inbound {
		bytes += in.Receiver.LayerBytesUnderWay()
	}
	return bytes
}

// waitsForLayerRoom reports whether a new session would end as the last did.
func (c *Copy) waitsForLayerRoom() bool { return c.Node.room != nil && c.Node.room.Waits(c) }
