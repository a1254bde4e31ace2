package entry

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Publish is a parsed entry. Its slices alias the entry.
type Publish struct {
	// Kind is KindPublish for a flagged or ticketed publish too.
	Kind byte
	Head
	Flags Flags
	// Values and Rows are not to be read until the publish has been through Expand.
	Writer, Keys, Importance, Values []byte
	// Rows is Keys, Importance and Values together, which is what the fingerprint covers.
	Rows []byte
	// YieldsAbove, unless zero, has the publish leave alone the rows that other writers have given a higher version. Only older logs have it.
	YieldsAbove row.Version
	// Ticket, unless zero, is the version of the publish's claim.
	Ticket row.Version
}

// Has reports whether the publish has a flag.
func (p Publish) Has(flag Flags) bool { return p.Flags&flag != 0 }

// Len is the number of its writes and deletes.
func (p Publish) Len() int { return len(p.Keys) / 8 }

// Key returns the key of a write, or of a delete from position Writes on.
func (p Publish) Key(position int) row.Key {
	return row.Key(binary.LittleEndian.Uint64(p.Keys[8*position:]))
}

// HasFingerprint reports whether the rows are those that the head describes.
func (p Publish) HasFingerprint() bool { return xxh3.Hash(p.Rows) == p.Fingerprint }

// Parse reads an entry of any kind that has a Head and rows, which may be none.
func Parse(entry []byte) (p Publish, err error) {
	p.Kind = entry[0]
	body := entry[1:]
	if p.Kind == KindFlaggedPublish && len(body) > 0 {
		p.Kind, p.Flags, body = KindPublish, Flags(body[len(body)-1]), body[:len(body)-1]
	}
	if p.Kind == KindTicketedPublish {
		if len(body) < 8+1 {
			return p, ErrMalformed
		}
		tail := body[len(body)-8-1:]
		p.Kind, p.Ticket, p.Flags, body = KindPublish, row.Version(binary.LittleEndian.Uint64(tail)), Flags(tail[8]), body[:len(body)-len(tail)]
	}
	if p.Has(yields) && len(body) >= 8 {
		p.YieldsAbove, body = row.Version(binary.LittleEndian.Uint64(body[len(body)-8:])), body[:len(body)-8]
	}
	p.Head, err = decodeHead(body)
	if err != nil {
		return p, err
	}
	body = body[HeadBytes:]
	keyBytes, importanceBytes := 8*(int(p.Writes)+int(p.Deletes)), 4*int(p.Importances)
	if int(p.WriterBytes)+keyBytes+importanceBytes > len(body) || p.Importances != 0 && p.Importances != p.Writes {
		return p, ErrMalformed
	}
	p.Writer, body = body[:p.WriterBytes], body[p.WriterBytes:]
	p.Rows = body
	p.Keys, p.Importance, p.Values = body[:keyBytes], body[keyBytes:][:importanceBytes], body[keyBytes+importanceBytes:]
	isLayer := p.Table.Dense() && p.Writes == 1 && len(p.Values) > 0 && len(p.Values) <= row.MaxDenseBytes
	areRows := (!p.Table.Dense() || p.Writes == 0) && len(p.Values) == int(p.Writes)*p.Table.Width()
	if p.Has(packed) {
		isLayer, areRows = false, mayPack(p.Table, int(p.Writes))
	}
	if max(p.YieldsAbove, p.Ticket) != 0 && p.WriterBytes == 0 || keyBytes > 0 && !p.Table.Valid() || !isLayer && !areRows {
		return p, ErrMalformed
	}
	return p, nil
}
