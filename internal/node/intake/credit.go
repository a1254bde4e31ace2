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

// enter is window.enter for the stream's next message, which has so many requests.
//
// It owes at most a quantum for each. A dense layer would otherwise wait through the line eight times, and expire before its turn.
func (c *credit) enter(ctx context.Context, w *window, model partition.Model, bytes int64, requests int) (leave func(), err error) {
	if bytes == 0 || !w.hasWaiters() {
		return w.enter(ctx, model, bytes)
	}
	bytes = min(bytes, mostCharged)
	owed := min(bytes, int64(requests)*quantum)
	for leave = w.enterAtOnce(bytes); c.bytes < owed; c.bytes += quantum {
		leave()
		if leave, err = w.enterPaying(ctx, model, bytes, quantum); err != nil {
			return nil, err
		}
	}
	c.bytes -= owed
	w.throttle.room.free.Add(owed - bytes) // the throttle counts them all
	return leave, nil
}
