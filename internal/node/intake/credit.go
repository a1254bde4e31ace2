package intake

import (
	"context"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// quantum is what a stream earns each time that it waits through the window's line.
const quantum = 128 << 10

// credit divides a full window among the streams by bytes, as deficit round robin does. It belongs to the reader of one stream.
//
// A stream has one message at a time in the line. If each waited once, a stream with small messages would get less than the others.
// A batch needs all nodes, so every trainer would then go at the pace of its unluckiest stream.
type credit struct{ bytes int64 }

// enter is window.enter for the stream's next message.
func (c *credit) enter(ctx context.Context, w *window, model partition.Model, bytes int64) (leave func(), err error) {
	if bytes == 0 || !w.hasWaiters() {
		return w.enter(ctx, model, bytes)
	}
	bytes = min(bytes, mostCharged)
	for leave = w.enterAtOnce(bytes); c.bytes < bytes; c.bytes += quantum {
		leave()
		if leave, err = w.enterPaying(ctx, model, bytes, quantum); err != nil {
			return nil, err
		}
	}
	c.bytes -= bytes
	return leave, nil
}
