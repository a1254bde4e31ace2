package link

import (
	"runtime"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

func TestLiveRowsThatFallBehindForWantOfACoreGetTheLookups(t *testing.T) {
	t.Parallel()
	pacer := background.NewPacer(time.Minute)
	pacer.LookedUp(clock.Now() + time.Hour)
	sender := start(t, "a", "eu", anyPort, withBacklog, func(e *end) { e.Pacer, e.live = pacer, true })
	start(t, "b", "eu", anyPort).SetPeers([]Remote{sender.remote})
	eventually(t, "a pacer that keeps no core back", func() (lifted bool) {
		for range max(runtime.GOMAXPROCS(0)-1, 1) {
			core := pacer.TakeCore()
			defer core.Release()
			lifted = lifted || !core.Taken()
		}
		time.Sleep(2 * longWaitForCore)
		return lifted
	})
}
