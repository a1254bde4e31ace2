package replica

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// A change of relays records four catalogs, and each crosses every connection between sites ahead of the rows.
// They differ in a few words. So all but a connection's first are deflated, with the one before as the dictionary.

// catalogChanges has the last encoded catalog that went each way on a connection between sites. Only Next uses sent, and only Receive received.
type catalogChanges struct{ sent, received []byte }

// deflateCatalog shortens the catalog of a frame that is being written.
func (p *Peer) deflateCatalog(frame *wire.Frame) {
	previous := p.catalogs.sent
	p.catalogs.sent = frame.Catalog
	if p.Local() || previous == nil {
		return
	}
	var change bytes.Buffer
	// None of these can fail: the level is valid, and a buffer takes every write.
	writer, _ := flate.NewWriterDict(&change, flate.DefaultCompression, previous)
	_, _ = writer.Write(frame.Catalog)
	_ = writer.Close()
	frame.Catalog, frame.CatalogChange = nil, change.Bytes()
}

// inflateCatalog undoes deflateCatalog. It keeps nothing for a peer whose catalog would never be heard.
func (p *Peer) inflateCatalog(frame *wire.Frame) error {
	if p.Local() || p.direction == Downstream {
		return nil
	}
	if len(frame.CatalogChange) > 0 {
		reader := flate.NewReaderDict(bytes.NewReader(frame.CatalogChange), p.catalogs.received)
		whole, err := io.ReadAll(io.LimitReader(reader, catalog.MaxBytes))
		if err != nil {
			return fmt.Errorf("bad catalog from %s: %w", p.Remote.Name, err)
		}
		frame.Catalog = whole
	}
	if len(frame.Catalog) > 0 {
		p.catalogs.received = frame.Catalog
	}
	return nil
}
