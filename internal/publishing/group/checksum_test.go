package group_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestEveryFlippedBitFailsAnEntrysChecksum(t *testing.T) {
	entry := []byte{1, 2, 3}
	checksummed := group.WithChecksum(entry)
	for _, sound := range [][]byte{checksummed, entry} {
		if got, intact := group.VerifyChecksum(sound); !intact || !bytes.Equal(got, entry) {
			t.Errorf("%x has the entry %x, %v", sound, got, intact)
		}
	}
	for bit := range 8 * len(checksummed) {
		damaged := bytes.Clone(checksummed)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, intact := group.VerifyChecksum(damaged); intact {
			t.Errorf("bit %d flips unnoticed", bit)
		}
	}
}

// The world checks that every member applies the same entries, and that none which was acknowledged is lost.
func TestMembersApplyNoEntryThatFlippedInAMessageOrInTheirCache(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.forged, w.flips = true, 0.02
		// On one seed in fifty, no flip of the first ten rounds gets as far as being applied.
		for round := 0; round < 10 || round < 40 && w.counts["damaged entries met"] == 0; round++ {
			for range 20 {
				w.anyMachine().process.node.FlipCachedEntry(w.random)
				w.run(10 * time.Millisecond)
			}
			before := w.histories[0].version
			if w.run(8 * time.Second); w.histories[0].version == before {
				w.violate("the group has stopped: %s", w.excuses(0))
			}
		}
		if w.flips = 0; w.counts["damaged entries met"] == 0 {
			w.violate("no damaged entry came to be applied")
		}
	})
}

func TestAFollowerSkipsNoEntryWhosePointerFlipped(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.forged = true
		for range 5 {
			for range 20 {
				if m := w.anyMachine(); m.process != nil {
					m.process.node.MisplaceCachedEntry(w.random)
				}
				w.run(10 * time.Millisecond)
			}
			w.run(8 * time.Second)
		}
	})
}
