// Package vouch lets a receiver have its sender vouch for rows that it already has at hand, so
// that they need not be sent. There are two such kinds of row:
//
//   - rows that a relay has fetched from a host, which it does not trust;
//   - a copy's own rows after an override, most of which have only changed their version.
//
// The receiver sends a sum for each range of keys, and the sender says which sums match rows that
// were published. A range that does not match is narrowed, down to single rows. What is left
// over is simply not accepted, and the session's opening comparison then finds it missing.
//
// Nothing that the receiver asks changes any state of the sender.
package vouch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Hasher gives each row its part of a range's sum. It is for one goroutine at a time.
type Hasher struct {
	mac     hash.Hash // nil without a secret
	scratch [sha256.Size]byte
}

// NewHasher returns a hasher under a secret. Whoever does not know it cannot make up rows that have
// the sum of the true ones, but by a chance of one in 2^64. With no secret the hash is a fast
// one, which is as good against accidents, and no use against a liar.
func NewHasher(secret []byte) *Hasher {
	if len(secret) == 0 {
		return &Hasher{}
	}
	return &Hasher{mac: hmac.New(sha256.New, secret)}
}

// Row hashes a row's key, version and value.
func (h *Hasher) Row(r row.Row) uint64 {
	head := binary.LittleEndian.AppendUint64(h.scratch[:0], uint64(r.Key))
	head = binary.LittleEndian.AppendUint64(head, uint64(r.Version))
	if h.mac == nil {
		return xxh3.HashSeed(head, xxh3.Hash(r.Value))
	}
	h.mac.Reset()
	h.mac.Write(head)
	h.mac.Write(r.Value)
	return binary.LittleEndian.Uint64(h.mac.Sum(h.scratch[:0]))
}
