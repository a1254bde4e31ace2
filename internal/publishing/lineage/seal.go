package lineage

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

// A group seals each version that it issues, under a key that is in its log. So the key is in every
// backup, and in no relay. A good seal of a version that the log lacks proves a loss, whoever shows it.

const (
	// maxKeys bounds the record. A member that runs older software skips a key, and makes another if it leads once upgraded.
	maxKeys = 8
)

// Key must be random, and belongs to one group.
type Key [32]byte

// seal puts the tags that are known in the low bits of the MAC, where relays keep them without knowing. The other bits, at least 40, cover them.
func (k *Key) seal(claim history.Claim, known tags) history.Seal {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, claim.Term), uint64(claim.Version)))
	if known == (tags{}) {
		return history.Seal{Claim: claim, MAC: max(binary.LittleEndian.Uint64(mac.Sum(nil)), 1)}
	}
	covered := []byte{byte(known.run), byte(known.run >> 8), byte(known.fine)}
	if known.fine == 0 {
		covered = covered[:2]
	}
	mac.Write(covered)
	return history.Seal{Claim: claim, MAC: binary.LittleEndian.Uint64(mac.Sum(nil))<<(8*len(covered)) | uint64(known.fine)<<16 | uint64(known.run)}
}

// tagsIn returns the tags that a MAC has, if it has both.
func tagsIn(mac uint64) tags { return tags{run: Tag(mac), fine: fineTag(mac >> 16)} }

// sealing is the part of Refusals that makes and checks seals.
type sealing struct {
	keys []Key
	// newest is made as its version is issued, so that no bit that flips later is sealed.
	newest  history.Thrice[history.Seal]
	feeding bool
}

func (l *Refusals) sealNewest() {
	newest := history.Seal{Claim: l.past.position.ClaimOf(l.past.position.Highest)}
	if len(l.keys) > 0 {
		tag, _ := l.past.find(newest.Version)
		newest = l.keys[len(l.keys)-1].seal(newest.Claim, tags{run: tag, fine: l.past.recent.tagOf(newest.Version)})
	}
	if l.sound() {
		l.newest = history.Keep(newest)
	}
}

// isSealed reports whether a claim is in this group's own words.
func (l *Refusals) isSealed(t exporter.Testimony) bool {
	_, sealed := l.unseal(t)
	return sealed
}

// unseal is isSealed, and also returns the tags that a good seal has.
func (l *Refusals) unseal(t exporter.Testimony) (_ tags, sealed bool) {
	for _, known := range []tags{tagsIn(t.MAC), {run: Tag(t.MAC)}, {}} {
		if t.MAC != 0 && slices.ContainsFunc(l.keys, func(key Key) bool { return key.seal(t.Claim, known).MAC == t.MAC }) {
			return known, true
		}
	}
	return tags{}, false
}

// covers is past.covers, by the tags in a good seal. It checks the MAC, which is slow, only if they would matter.
func (l *Refusals) covers(t exporter.Testimony) bool {
	if l.past.covers(t.Claim, tagsIn(t.MAC)) {
		return true
	}
	known, _ := l.unseal(t)
	return l.past.covers(t.Claim, known)
}

func isSeal(t exporter.Testimony) bool {
	return t.Kind == wire.Claim_KIND_SEALED || t.Kind == wire.Claim_KIND_PASSED_ON
}

// WantsKey reports whether a leader should put a key in the log. A log without one may be a backup from
// before there were seals, and hearsay counts against it. So it gets none until it has been let publish.
func (l *Refusals) WantsKey() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.keys) == 0 && l.confirmed.Get() != 0 && (l.past.live || l.past.position.Highest == 0 && len(l.uncovered) == 0)
}

// AddKey applies a key's entry.
func (l *Refusals) AddKey(key Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.keys, key) {
		l.replace(l.past.position, append(l.keys[max(0, len(l.keys)+1-maxKeys):], key))
	}
}

// SetFeeding says whether this member may feed the regions, and so send seals.
func (l *Refusals) SetFeeding(feeding bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.feeding = feeding
}

// SealFor is exporter.Options.Seal. It gives none that could replace a relay's proof of a loss, and none to a region that is not fed.
func (l *Refusals) SealFor(relay replica.Identity, heard time.Duration) history.Seal {
	l.mu.Lock()
	defer l.mu.Unlock()
	ahead := func(t exporter.Testimony) bool { return t.Relay == relay.Name && l.suggestsLoss(t) }
	inRegion := func(w Witness) bool { return w.Region == relay.Site }
	if !l.feeding || l.past.damaged || l.start.state != Witnessed {
		return history.Seal{}
	}
	if l.reviewed <= heard || slices.ContainsFunc(l.uncovered, ahead) {
		return history.Seal{}
	}
	if witnesses := l.witnesses(); halting(witnesses) != nil || slices.ContainsFunc(witnesses, inRegion) {
		return history.Seal{}
	}
	return l.newest.Get()
}
