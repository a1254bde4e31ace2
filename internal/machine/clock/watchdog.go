package clock

import (
	"context"
	"sync/atomic"
	"time"
)

// Watchdog notices that a loop has stopped while its process runs on. The zero value is ready.
type Watchdog struct{ beats atomic.Uint64 }

// Beat says that the loop has come round again.
func (w *Watchdog) Beat() { w.beats.Add(1) }

// AwaitStop reports true once there has been no beat for so long, and false if ctx ends first.
// It counts its own looks and reads no clock, so a pause of the whole process counts as one look.
func (w *Watchdog) AwaitStop(ctx context.Context, limit time.Duration) bool {
	const looks = 24
	for last, missed := w.beats.Load(), 0; Sleep(ctx, limit/looks); {
		missed++
		if beats := w.beats.Load(); beats != last {
			last, missed = beats, 0
		}
		if missed == looks {
			return true
		}
	}
	return false
}
