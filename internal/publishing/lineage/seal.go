package lineage

import (
	"cmp"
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

// mac returns 64 bits that cover a claim and some more bytes.
func (k *Key) mac(claim history.Claim, more []byte) uint64 {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, claim.Term), uint64(claim.Version)))
	mac.Write(more)
	return binary.LittleEndian.Uint64(mac.Sum(nil))
}

func (k *Key) seal(claim history.Claim, tag Tag) history.Seal {
	var more []byte
	if tag != 0 {
		more = binary.LittleEndian.AppendUint64(nil, uint64(tag))
	}
	return history.Seal{Claim: claim, Tag: uint64(tag), MAC: max(k.mac(claim, more), 1)}
}

// sealing is the part of Refusals that makes and checks seals.
type sealing struct {
	keys []Key
	shortSeals
	// newest gets its claim and tag as the version is issued, so that no bit that flips later is sealed.
	// Few versions are ever shown to a relay, so the MAC is zero until sealNewest has made it.
	newest  history.Thrice[history.Seal]
	feeding bool
}

func (l *Refusals) claimNewest() {
	newest := history.Seal{Claim: l.past.position.ClaimOf(l.past.position.Highest)}
	if len(l.keys) > 0 {
		tag, _ := l.past.find(newest.Version)
		newest.Tag = uint64(tag)
	}
	if l.newestIsSound() {
		l.newest = history.Keep(newest)
	}
}

// sealNewest returns the seal of the newest version, or none if the record is damaged.
func (l *Refusals) sealNewest() history.Seal {
	newest := l.newest.Get()
	if newest.MAC != 0 || len(l.keys) == 0 {
		return newest
	}
	newest = l.keys[len(l.keys)-1].seal(newest.Claim, Tag(newest.Tag))
	if !l.sound() {
		return history.Seal{}
	}
	l.newest = history.Keep(newest)
	return newest
}

// isSealed reports whether a claim is in this group's own words.
func (l *Refusals) isSealed(t exporter.Testimony) bool {
	_, sealed := l.unseal(t)
	return sealed
}

// unseal is isSealed, and also returns the tag of a good seal.
func (l *Refusals) unseal(t exporter.Testimony) (_ Tag, sealed bool) {
	if t.MAC == 0 {
		return 0, false
	}
	if slices.ContainsFunc(l.keys, func(key Key) bool { return key.seal(t.Claim, Tag(t.Tag)).MAC == t.MAC }) {
		return Tag(t.Tag), true
	}
	return l.unsealShort(t)
}

// covers is past.covers, by the tag of a good seal. It checks the MAC, which is slow, only if the tag would matter.
func (l *Refusals) covers(t exporter.Testimony) bool {
	if l.past.covers(t.Claim, cmp.Or(Tag(t.Tag), tagInShortMAC(t.MAC))) {
		return true
	}
	tag, _ := l.unseal(t)
	return l.past.covers(t.Claim, tag)
}

func isSeal(t exporter.Testimony) bool {
	return t.Kind == wire.Claim_KIND_SEALED || t.Kind == wire.Claim_KIND_PASSED_ON
}

// WantsKey reports whether a leader should put a key in the log. A log without one may be a backup from
// before there were seals, and hearsay counts against it. So it gets none until its cold start is over.
func (l *Refusals) WantsKey() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.keys) == 0 && l.confirmed.Get() != 0 && l.start.state == Witnessed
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
	if !l.feeding || l.past.damaged || l.start.state != Witnessed || !l.register[relay.Name].State.MayBeFed() {
		return history.Seal{}
	}
	if l.reviewed <= heard || slices.ContainsFunc(l.uncovered, ahead) {
		return history.Seal{}
	}
	if witnesses := l.witnesses(); halting(witnesses) != nil || slices.ContainsFunc(witnesses, inRegion) {
		return history.Seal{}
	}
	return l.sealNewest()
}
