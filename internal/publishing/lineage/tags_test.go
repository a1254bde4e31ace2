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

func TestAFlippedBitGivesNoVersionAnotherTag(t *testing.T) {
	for bit := range 64 + 32 {
		var tags versionTags
		for version := range row.Version(8) {
			tags.list = append(tags.list, newTaggedVersion(version, halfTag(version+2)))
		}
		if bit < 64 {
			tags.list[3].version ^= 1 << bit
		} else {
			tags.list[3].tag ^= 1 << (bit - 64)
		}
		for _, tags := range []versionTags{tags, {list: decodeTags(tags.encode())}} {
			for version := range row.Version(8) {
				if tag := tags.of(version); tag != 0 && tag != halfTag(version+2) {
					t.Errorf("with bit %d flipped, version %d has the tag %d", bit, version, tag)
				}
			}
		}
	}
}

// logWith has issued the versions 50 and 51, the second for an entry with some hash.
func logWith(saved Saved, entryHash uint64) *Refusals {
	var l Refusals
	l.Load(history.Position{}, saved)
	l.AddKey(Key{1})
	terms := history.History{}.Begin(history.Term{ID: 3})
	l.Issue(terms, 50, 0)
	l.Issue(terms, 51, entryHash)
	return &l
}

// storedSeal makes the seal of version 51 as earlier software did, with 0, 2 or 3 bytes of tags in its MAC.
func storedSeal(entryHash uint64, tagBytes int) exporter.Testimony {
	ofRun := nextHash(3, 50, 0)
	tags := []byte{byte(ofRun >> 48), byte(ofRun >> 56), byte(1 + nextHash(ofRun, 51, entryHash)%255)}[:tagBytes]
	mac := hmac.New(sha256.New, []byte{0: 1, 31: 0})
	mac.Write(append([]byte{0: 3, 8: 51, 15: 0}, tags...))
	return exporter.Testimony{Claim: history.Claim{Term: 3, Version: 51}, MAC: binary.LittleEndian.Uint64(append(tags, mac.Sum(nil)...))}
}

// upgraded is the image of a group whose key is from earlier software.
var upgraded = Saved{Keys: []Key{{1}}}

func TestStoredSealsOfEveryFormatStillCount(t *testing.T) {
	l := logWith(upgraded, 7)
	l.Load(l.past.position, l.Save())
	for _, tagBytes := range []int{0, 2, 3} {
		if seal := storedSeal(7, tagBytes); !l.isSealed(seal) || !l.covers(seal) {
			t.Errorf("with %d bytes of tags, the seal is good: %v, and the log covers it: %v", tagBytes, l.isSealed(seal), l.covers(seal))
		}
	}
	if l.covers(storedSeal(8, 3)) {
		t.Error("a stored seal of another future shows no loss")
	}
}

func TestAForgerMustHitAllOfAMAC(t *testing.T) {
	l := logWith(Saved{}, 7)
	l.Load(l.past.position, l.Save())
	if l.isSealed(storedSeal(7, 3)) || l.isSealed(storedSeal(7, 2)) {
		t.Error("a group that never made a short seal takes one")
	}
	good := l.sealNewest()
	for bit := range 128 {
		forged := exporter.Testimony{Claim: good.Claim, MAC: good.MAC ^ 1<<bit, Tag: good.Tag}
		if bit >= 64 {
			forged.Tag ^= 1 << (bit - 64)
		}
		if l.isSealed(forged) {
			t.Errorf("a seal is good with bit %d flipped", bit)
		}
	}
}

func TestARelayHasOnlyAFewGuessesAtAShortSeal(t *testing.T) {
	l, honest := logWith(upgraded, 7), storedSeal(7, 3)
	lucky := honest
	lucky.Relay = "thief"
	for guess := range uint64(mostWrongGuesses) {
		wrong := lucky
		wrong.MAC += (guess + 1) << 24
		l.isSealed(wrong)
	}
	if l.isSealed(lucky) || !l.isSealed(honest) {
		t.Errorf("the thief's next guess counts: %v, and another relay's seal: %v", l.isSealed(lucky), l.isSealed(honest))
	}
}
