package origin

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

// A node whose groups are held up loses them to the others, but its feeds run on.
func TestANodeThatIsHeldUpLosesItsShareOfTheBudget(t *testing.T) {
	nodes := make(chan *origin, 3)
	startWatchedOrigin(t, func(o *origin) { nodes <- o })
	o := <-nodes
	awaitShare := func(what string, wanted func(part float64) bool) {
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			usage := o.exchange.Usage()
			if len(usage) == 1 && wanted(usage[0].Share/usage[0].Budget) {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("the node has not %s its share: %+v", what, usage)
			}
		}
	}
	awaitShare("gained", func(part float64) bool { return part > 0.1 })
	o.groups.do(func(*group.Node, time.Duration) {
		awaitShare("lost", func(part float64) bool { return part < 0.01 })
	})
}
