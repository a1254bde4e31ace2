package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

// This is TestAnOverrideSendsNoRowThatHasKeptItsValue, with the same limit, on 90 seeds in place of six.
func TestAnOverrideSendsNoKeptRowOnNinetySeeds(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for seed := range uint64(90) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.run(time.Second)
			w.publish(w.rows)
			w.run(target, w.train)
			w.converge()
			w.run(target)

			clear(w.rowBytesTo)
			w.localRowBytes = 0
			w.override(0)
			w.run(target)
			w.converge()
			total, model := w.localRowBytes, 0
			for _, bytes := range w.rowBytesTo {
				total += bytes
			}
			for _, h := range w.rows {
				model += len(h.newest().value)
			}
			if total > model/20 {
				w.fatalf("%d bytes of rows were sent, %d of them inside regions, for a model of %d", total, w.localRowBytes, model)
			}
		})
	}
}
