package lineage

// Earlier versions of Freshet made *short* seals, which had no field for a tag. They put 16 or 24 bits of it in the low bits
// of the MAC, and so left as few as 40 to stand against a forgery. Relays and hosts have such seals on their disks.
//
// They count only in a group whose key that software has used. A forger can learn nothing without showing
// a guess to the group, so there each source gets only a few wrong ones.

import (
	"encoding/binary"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

// mostWrongGuesses leaves a forger one chance in 2^35, each time that a member is loaded.
const mostWrongGuesses = 32

type shortSeals struct {
	takesShortSeals bool
	wrongGuesses    map[guesser][]history.Seal
}

// guesser keeps a relay's own seals apart from those that it hands on, so that no liar uses up its guesses.
type guesser struct {
	relay string
	kind  wire.Claim_Kind
}

// TakeShortSeals follows the entry of a key that earlier software made.
func (l *Refusals) TakeShortSeals() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.takesShortSeals = true
}

// tagInShortMAC returns the tag that a MAC has if it is a short seal's, of the kind with 24 bits.
func tagInShortMAC(mac uint64) Tag { return Tag(mac<<48 | mac>>16&0xff) }

// unsealShort is unseal for a short seal.
func (l *Refusals) unsealShort(t exporter.Testimony) (_ Tag, sealed bool) {
	who, guess := guesser{t.Relay, t.Kind}, history.Seal{Claim: t.Claim, MAC: t.MAC}
	wrong := l.wrongGuesses[who]
	if !l.takesShortSeals || t.Tag != 0 || len(wrong) >= mostWrongGuesses || slices.Contains(wrong, guess) {
		return 0, false
	}
	low := binary.LittleEndian.AppendUint64(nil, t.MAC)
	for _, bytes := range []int{3, 2} {
		bits := 8 * bytes
		if slices.ContainsFunc(l.keys, func(key Key) bool { return key.mac(t.Claim, low[:bytes])<<bits == t.MAC>>bits<<bits }) {
			return tagInShortMAC(t.MAC & (1<<bits - 1)), true
		}
	}
	if l.wrongGuesses == nil {
		l.wrongGuesses = map[guesser][]history.Seal{}
	}
	l.wrongGuesses[who] = append(wrong, guess)
	return 0, false
}
