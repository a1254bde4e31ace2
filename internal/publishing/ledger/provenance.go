package ledger

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"

	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Provenance says how the rows that a member has quarantined were come by. It is zero for a region's rows.
type Provenance struct {
	// Orphan is set if the rows are a guess from a log alone; see orphan.go. It is that log's group.Orphan.Terms.
	Orphan []byte `json:",omitempty"`
}

// Guessed reports whether the rows are from an orphan.
func (p Provenance) Guessed() bool { return p.Orphan != nil }

const provenanceFile = "PROVENANCE"

// Write puts the provenance in the folder of the rows.
func (p Provenance) Write(folder disk.FS) error {
	return checkpoint.Write(folder, provenanceFile, provenanceFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(p) })
}

// ReadProvenance returns zero for the folder of a relay or host, or one that an earlier version of Freshet quarantined.
// If the file is damaged, no row is known to have been published.
func ReadProvenance(folder disk.FS) (p Provenance, err error) {
	err = checkpoint.Read(folder, provenanceFile, provenanceFile, func(r io.Reader) error { return json.NewDecoder(r).Decode(&p) })
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Provenance{}, nil
	case errors.Is(err, disk.ErrDamaged):
		return Provenance{Orphan: []byte{}}, nil
	}
	return p, err
}
