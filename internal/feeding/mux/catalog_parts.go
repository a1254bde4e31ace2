package mux

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// A catalog may be many times the size of a frame, and must arrive no later than the rows that were read before it.
// So a frame with a long one is held back while the catalog's leading bytes go ahead, in frames that have nothing else.

// mostCatalogBytes of a catalog stay in its own frame.
const mostCatalogBytes = 64 << 10

// heldFrame is an encoded frame, and what must leave before it. All of a node's connections may share those bytes.
type heldFrame struct{ ahead, frame []byte }

// catalogIn returns the place of a frame's catalog, of which it has at most one.
func catalogIn(frame *wire.Frame) *[]byte {
	switch {
	case frame.ReturnedCatalog != nil:
		return &frame.ReturnedCatalog.Catalog
	case len(frame.CatalogChange) > 0:
		return &frame.CatalogChange
	}
	return &frame.Catalog
}

// holdBack keeps a frame for nextHeldBack, and reports true, if its catalog is long.
func (c *Conn) holdBack(frame *wire.Frame) bool {
	whole := *catalogIn(frame)
	cut := len(whole) - mostCatalogBytes
	if cut <= 0 {
		return false
	}
	if returned := frame.ReturnedCatalog; returned != nil { // the node keeps that message
		frame.ReturnedCatalog = &wire.SignedCatalog{Signature: returned.Signature}
	}
	*catalogIn(frame) = whole[cut:]
	c.heldBack.ahead = whole[:cut]
	c.heldBack.frame, _ = proto.Marshal(frame) // as in Next
	return true
}

// nextHeldBack is Next while a frame is held back.
func (c *Conn) nextHeldBack(now time.Duration, dst []byte, bytesPerSecond float64) []byte {
	start := len(dst)
	if ahead := c.heldBack.ahead; len(ahead) > 0 {
		size := min(len(ahead), partBytes(bytesPerSecond), mostCatalogBytes)
		dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, &wire.Frame{CatalogPart: ahead[:size]}) // bytes cannot fail
		c.heldBack.ahead = ahead[size:]
	} else {
		dst, c.heldBack = append(dst, c.heldBack.frame...), heldFrame{}
	}
	c.endFrame(now, len(dst)-start, false)
	return dst
}

// joinCatalog keeps a frame's part of a catalog, or gives the frame that follows the parts its whole catalog.
func (c *Conn) joinCatalog(frame *wire.Frame) error {
	rest := catalogIn(frame)
	switch {
	case len(c.catalogParts)+len(frame.CatalogPart)+len(*rest) > catalog.MaxBytes:
		return errors.New("a catalog's parts are more than a catalog may be")
	case len(frame.CatalogPart) > 0 && len(frame.Messages)+len(*rest) == 0:
		c.catalogParts = append(c.catalogParts, frame.CatalogPart...)
	case len(frame.CatalogPart) > 0, len(c.catalogParts) > 0 && len(*rest) == 0:
		return errors.New("it has overtaken the parts of a catalog")
	case len(c.catalogParts) > 0:
		*rest, c.catalogParts = slices.Concat(c.catalogParts, *rest), nil
	}
	return nil
}
