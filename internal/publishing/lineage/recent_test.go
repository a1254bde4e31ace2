package lineage

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestAFlippedBitGivesNoVersionAnotherFineTag(t *testing.T) {
	for bit := range 64 + 8 {
		var r recent
		for version := range row.Version(8) {
			r = r.with(version, uint64(version)+1)
		}
		if bit < 64 {
			r[3].version ^= 1 << bit
		} else {
			r[3].tag ^= 1 << (bit - 64)
		}
		for version := range row.Version(8) {
			if tag := r.tagOf(version); tag != 0 && tag != fineTag(version+2) {
				t.Errorf("with bit %d flipped, version %d has the tag %d", bit, version, tag)
			}
		}
	}
}

// Relays have such seals on their disks.
func TestASealWithOnlyItsRunsTagIsGoodAndShowsNoLoss(t *testing.T) {
	var l Refusals
	key := Key{1}
	l.Load(history.Position{}, Saved{Keys: []Key{key}})
	l.Issue(history.History{}.Begin(history.Term{ID: 3}), 50, 0)
	_, tag := l.Newest()
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte{0: 3, 8: 50, 16: byte(tag), 17: byte(tag >> 8)})
	saved := exporter.Testimony{Claim: history.Claim{Term: 3, Version: 50}, MAC: binary.LittleEndian.Uint64(mac.Sum(nil))<<16 | uint64(tag)}
	if l.past.recent.tagOf(50) == 0 || !l.isSealed(saved) || !l.covers(saved) {
		t.Errorf("the seal is good: %v, and the log covers it: %v", l.isSealed(saved), l.covers(saved))
	}
}
