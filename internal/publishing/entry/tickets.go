package entry

// The entries of the rule for writers that share rows; see package overtaking.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
)

// AppendClaim adds to front the claim for a publish. Its head has every row as a delete, and a hash of the keys in place of After.
func AppendClaim(front []byte, p Publish) []byte {
	h := p.Head
	h.Writes, h.Deletes, h.Importances, h.After = 0, uint32(p.Len()), 0, xxh3.Hash(p.Keys)
	front = slices.Grow(front, 1+HeadBytes+len(p.Writer)+len(p.Keys))
	return append(append(h.append(append(front, KindClaim)), p.Writer...), p.Keys...)
}

// ParseClaim returns the stamp, the fingerprint and the keys of the publish that a claim is for.
func ParseClaim(entry []byte) (Publish, error) {
	p, err := Parse(entry)
	if err == nil && (p.Kind != KindClaim || p.After != xxh3.Hash(p.Keys)) {
		err = ErrMalformed
	}
	return p, err
}

// IsClaimFor reports whether an entry is still what AppendClaim made of a publish.
func IsClaimFor(entry, publish []byte) bool {
	p, err := Parse(publish)
	return err == nil && bytes.Equal(entry, AppendClaim(nil, p))
}

// AppendTicketed adds to front a copy of a publish, with a ticket.
func AppendTicketed(front, publish []byte, ticket row.Version) []byte {
	body, tail := ticketedParts(publish, ticket)
	front = slices.Grow(front, 1+len(body)+len(tail))
	return append(append(append(front, KindTicketedPublish), body...), tail...)
}

// IsTicketed reports whether an entry is still what AppendTicketed made of a publish.
func IsTicketed(entry, publish []byte, ticket row.Version) bool {
	body, tail := ticketedParts(publish, ticket)
	rest, found := bytes.CutPrefix(entry[1:], body)
	return entry[0] == KindTicketedPublish && found && bytes.Equal(rest, tail)
}

func ticketedParts(publish []byte, ticket row.Version) (body, tail []byte) {
	body = publish[1:]
	var flags byte
	if publish[0] == KindFlaggedPublish {
		body, flags = body[:len(body)-1], body[len(body)-1]
	}
	return body, append(binary.LittleEndian.AppendUint64(nil, uint64(ticket)), flags)
}

// EncodeLapse returns the entry that ends the tickets below a floor. With a floor of zero it changes nothing.
func EncodeLapse(floor row.Version) []byte {
	return binary.LittleEndian.AppendUint64([]byte{KindLapse}, uint64(floor))
}

// ParseLapse returns the floor in an entry from EncodeLapse.
func ParseLapse(entry []byte) (row.Version, error) {
	if len(entry) != 1+8 {
		return 0, ErrMalformed
	}
	return row.Version(binary.LittleEndian.Uint64(entry[1:])), nil
}
