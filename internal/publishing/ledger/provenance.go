package ledger

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Provenance says which of the rows that a member has set aside may never have been published.
// It is zero for a region's rows, all of which were.
type Provenance struct {
	// UnsureFrom is the first version that comes from an entry which may not have been committed, or zero if none does.
	UnsureFrom row.Version `json:",omitempty"`
	// Orphan is set if the rows are a guess from a log alone; see orphan.go. It is that log's group.Orphan.Terms.
	// UnsureFrom then covers the publishes that may have been refused, too.
	Orphan []byte `json:",omitempty"`
}

// Guessed reports whether the rows are from an orphan.
func (p Provenance) Guessed() bool { return p.Orphan != nil }

// Weigh returns the verdict on a salvaged row of some version, given its Provenance. One that may never have been published
// must not come back unasked if its writer may have been fenced since, or if it is only a guess.
func (judged Judgement) Weigh(version, unsureFrom row.Version, guessed bool) Verdict {
	unsure := unsureFrom != 0 && version >= unsureFrom
	if judged.Verdict == Lost && unsure && (guessed || judged.MayBeFenced || judged.FencedBeforeOverride) {
		return Doubtful
	}
	return judged.Verdict
}

const provenanceFile = "PROVENANCE"

// Write puts the provenance in the folder of the rows.
func (p Provenance) Write(folder disk.FS) error {
	return checkpoint.Write(folder, provenanceFile, provenanceFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(p) })
}

// ReadProvenance returns zero for the folder of a relay or host, or one that an earlier release set aside.
// If the file is damaged, no row is known to have been published.
func ReadProvenance(folder disk.FS) (p Provenance, err error) {
	err = checkpoint.Read(folder, provenanceFile, provenanceFile, func(r io.Reader) error { return json.NewDecoder(r).Decode(&p) })
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Provenance{}, nil
	case errors.Is(err, disk.ErrDamaged):
		return Provenance{UnsureFrom: 1, Orphan: []byte{}}, nil
	}
	return p, err
}
