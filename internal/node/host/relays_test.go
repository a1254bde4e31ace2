package host

import (
	"context"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/node/lookup"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Its relays may have been replaced while they were cut off, which only another relay can tell it.
func TestAHostWhoseRelaysArePastTheBoundKeepsAskingForOthers(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	options := r.hostOptions(whole)
	folder, err := disk.OS(options.Data)
	r.check(err)
	h := &host{options: options, name: "host", address: options.Listen, folder: folder, directory: newDirectory(options, folder)}
	h.lookups = lookup.New(whole, h.directory.waiting)
	h.port, err = port.Listen(options.Listen, port.Security{})
	r.check(err)
	r.run(h.port.Serve)
	cluster, err := h.directory.join(t.Context())
	r.check(err)
	node, err := h.open(cluster)
	r.check(err)
	t.Cleanup(func() { r.check(node.Close()) })
	r.run(node.Run)
	r.run(func(ctx context.Context) error { h.followRelays(ctx, node); return nil })
	r.await(node.Ready)

	strict := *r.origin.Catalog()
	strict.Revision, strict.Bound = strict.Revision+1, time.Microsecond
	r.origin.Learn(&strict)
	// The start and the new catalog may each account for one.
	for range 4 {
		select {
		case <-h.directory.doubt:
		case <-time.After(testTimeout):
			t.Fatalf("the host does not ask, though %v", node.Ready())
		}
	}
}
