package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Exported is a finished export, read as one more copy of its cluster's rows.
type Exported struct {
	folder   string
	manifest *Manifest
}

// OpenExported returns nil if the folder holds no snapshot.
func OpenExported(folder string) (*Exported, error) {
	manifest, err := readManifest(folder)
	if manifest == nil {
		return nil, err
	}
	if manifest.Salvage != nil {
		return nil, errors.New("it is a salvage: give the folders that it was read from, or import it by itself")
	}
	return &Exported{folder, manifest}, nil
}

func (e *Exported) String() string { return e.folder }

// CheckCluster fails unless the export's versions were issued by the cluster of some other source.
func (e *Exported) CheckCluster(other Source) error {
	if want := (Export{Origin: other}).cluster(); e.manifest.Cluster != want || e.manifest.Partitions != other.Partitions() {
		return fmt.Errorf("it is an export of %s, and the folders are of %s: their versions cannot be compared", e.manifest.Cluster, want)
	}
	return nil
}

// Pieces lists the files of one partition, of all tables.
func (e *Exported) Pieces(partition int) (pieces []Piece) {
	for _, piece := range e.manifest.Pieces {
		if piece.partition == partition {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

func formatTerms(terms []*freshetv1.RescueRequest_Term) string {
	var words []string
	for _, term := range terms {
		words = append(words, fmt.Sprintf("%x:%d", term.Id, term.After))
	}
	return strings.Join(words, " ")
}

// Position returns the history that a piece was read from, as far back as it is recorded.
func (p Piece) Position() history.Position {
	position := history.Position{Highest: row.Version(p.Last)}
	for word := range strings.FieldsSeq(p.Terms) {
		var term history.Term
		if _, err := fmt.Sscanf(word, "%x:%d", &term.ID, &term.After); err != nil {
			return history.Position{Highest: position.Highest}
		}
		position.Terms = append(position.Terms, term)
	}
	return position
}

// Read returns all the rows of a piece of a table.
func (e *Exported) Read(table client.Table, piece Piece) (rows []row.Row, err error) {
	s := &source{path: filepath.Join(e.folder, piece.File), listed: &piece}
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", s.path, err)
		}
	}()
	if err := s.readHeader(); err != nil {
		return nil, err
	}
	if s.header.Metadata[headerChecksumKey] == "" {
		return nil, errors.New("it is from an earlier release, which wrote exports and salvages alike, so it may lack rows: import it by itself")
	}
	if err := cmp.Or(s.verify(), s.findBlocks(map[string]client.Table{table.Name: table}, nil, nil)); err != nil {
		return nil, err
	}
	for _, part := range inTurns([]*source{s}) {
		if part.format != table.Format {
			return nil, fmt.Errorf("it holds %s, and table %s is %s", part.format, table.Name, table.Format)
		}
		read, err := part.read()
		if err != nil {
			return nil, err
		}
		versions, err := part.readVersions()
		if err != nil {
			return nil, err
		}
		for i, id := range read.IDs {
			rows = append(rows, row.Row{Key: idOf(table).Key(id), Version: row.Version(versions[i]), Value: read.stored[int64(i)*part.width:][:part.width]})
		}
	}
	return rows, nil
}
