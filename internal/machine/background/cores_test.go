package background

import (
	"runtime"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

func TestLookupsKeepACoreWhenTheProcessLosesSome(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	pacer := NewPacer(time.Minute)
	pacer.LookedUp(clock.Now() + time.Hour)
	before := pacer.TakeCore()

	runtime.GOMAXPROCS(2)
	after := pacer.TakeCore()
	before.Release()
	if free := cap(after.of) - len(after.of); free != 0 {
		t.Errorf("with one of two cores taken, background work may take %d more", free)
	}
}

func TestANodeThatFallsBehindKeepsNoCoreForLookupsUntilThatIsOver(t *testing.T) {
	pacer := NewPacer(time.Minute)
	pacer.LookedUp(clock.Now() + time.Hour)
	pacer.FallsBehind(clock.Now() + time.Hour)
	core := pacer.TakeCore()
	if core.Taken() {
		t.Error("its work still waits for a core")
	}
	core.Release()
	pacer.FallsBehind(clock.Now() - allCoresFor)
	if !pacer.TakeCore().Taken() {
		t.Error("lookups have not got their core back")
	}
}
