package regional

import (
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// saveSealsTwice is link.Exchange.SaveSeals. The channel is closed once this relay's folder has its seals, and another's too.
func (n *Node) saveSealsTwice() <-chan struct{} {
	awaited, own, began := n.Replica.AwaitSecondDisk(), n.seals.ask(), clock.Now()
	both := make(chan struct{})
	go func() {
		defer close(both)
		for <-own; ; {
			may, news := n.Replica.MayTake(awaited, clock.Now()-began)
			if may {
				return
			}
			select {
			case <-news:
			case <-time.After(100 * time.Millisecond):
			}
		}
	}()
	return both
}
