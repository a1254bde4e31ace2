package simulation

import (
	"math"
	"testing"
	"time"
)

func TestAnEmptyHostIsSentEachRowOnce(t *testing.T) {
	eachLoaded(t, func(w *world) {
		model := 0
		for _, h := range w.rows {
			if !h.table.Dense() {
				model += len(h.newest().value) + 16
			}
		}
		w.localRowBytes = 0
		w.wipe("east-host-0")
		w.converge()
		if dense := w.denseBytes(); w.localRowBytes > (model+dense)*5/4 {
			w.fatalf("%d bytes of rows were sent, for a model of %d", w.localRowBytes, model+dense)
		}
	})
}

func (w *world) denseBytes() (bytes int) {
	for _, h := range w.rows {
		if h.table.Dense() {
			bytes += len(h.newest().value)
		}
	}
	return bytes
}

func TestARelayThatNeverFinishesAFillHoldsNoHostUp(t *testing.T) {
	eachLoaded(t, func(w *world) {
		w.localRate = math.Inf(1)
		w.stalling = w.named("east-relay-0")
		w.wipe("east-host-0")
		w.run(2*time.Second + 2*target)
		host, relay := w.named("east-host-0"), w.named("east-relay-1")
		for p, held := range host.replica.Status(w.clock(host)).Copies {
			if want := relay.replica.Status(w.clock(relay)).Copies[p].Frontier; held.Frontier != want {
				w.fatalf("the host has partition %d at %d, and the sound relay at %d", p, held.Frontier, want)
			}
		}
	})
}
