package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/tool/paths"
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

// TablesWithRows lists the tables that are not empty.
func (e *Exported) TablesWithRows() []string {
	return slices.DeleteFunc(slices.Clone(e.manifest.Tables), e.manifest.listsAsEmpty)
}

// ModelOf returns a table's model. Earlier versions of Freshet did not record it.
func (e *Exported) ModelOf(name string) (_ partition.Model, known bool) {
	if salvage := e.manifest.Salvage; salvage != nil {
		for _, model := range salvage.Models {
			if slices.Contains(model.Tables, name) {
				return partition.Model(model.Name), true
			}
		}
	}
	i := slices.IndexFunc(e.manifest.Pieces, func(piece Piece) bool { return piece.Table == name })
	model, err := partition.ParseModel(e.manifest.Pieces[i].Model)
	return model, err == nil && e.manifest.Pieces[i].Model != ""
}

// TableID returns the identity of one of the snapshot's tables, going by the weights or the dense layers in its files. It fails for an empty dense one.
func (e *Exported) TableID(name string) (row.Table, error) {
	i := slices.IndexFunc(e.manifest.Pieces, func(piece Piece) bool { return piece.Table == name && piece.Rows > 0 })
	if i < 0 {
		i = slices.IndexFunc(e.manifest.Pieces, func(piece Piece) bool { return piece.Table == name })
	}
	piece := e.manifest.Pieces[i]
	s := &source{path: paths.Join(e.folder, piece.File), listed: &piece}
	if err := s.readHeader(); err != nil {
		return 0, fmt.Errorf("%s: %w", s.path, err)
	}
	for _, tensor := range s.header.Tensors {
		for format, kind := range types {
			if tensor.Type != kind {
				continue
			}
			if tensor.Name != name+".weight" {
				return row.NewTable(name, row.Format(format), 0), nil
			}
			if len(tensor.Shape) != 2 {
				continue
			}
			if dimension := weight.Count(row.Format(format), int(tensor.Shape[1])*row.Format(format).WeightBytes()); dimension > 0 && dimension <= row.MaxDimension {
				return row.NewTable(name, row.Format(format), dimension), nil
			}
		}
	}
	return 0, fmt.Errorf("%s has no weights: copy the file again", s.path)
}

func formatTerms(terms []*freshetv1.RescueRequest_Term) string {
	var words []string
	for _, term := range terms {
		words = append(words, fmt.Sprintf("%x:%d", term.Id, term.After))
	}
	return strings.Join(words, " ")
}

// termsOf returns those of the last page, or none if the origin may have been restored between two of the pages.
func termsOf(pages []*freshetv1.ListResponse) []*freshetv1.RescueRequest_Term {
	var before history.Position
	for _, page := range pages {
		at := Piece{Last: page.AsOf, Terms: formatTerms(page.Terms)}.Position()
		if history.LastShared(before, at) < before.Highest {
			return nil
		}
		before = at
	}
	return pages[len(pages)-1].Terms
}

// Span says that an export has the rows from one key on, up to the next span's, as each was at some version from First to Last.
type Span struct{ From, First, Last uint64 }

// spanOf returns the one that has a key, of spans that are in order. It is zero if none does.
func spanOf(spans []Span, key row.Key) Span {
	at, found := slices.BinarySearchFunc(spans, uint64(key), func(s Span, key uint64) int { return cmp.Compare(s.From, key) })
	if !found {
		at--
	}
	if at < 0 {
		return Span{}
	}
	return spans[at]
}

// formatPages returns the text for pagesKey, or nothing if the piece's own version says it all.
func formatPages(from uint64, pages []*freshetv1.ListResponse) string {
	var words []string
	for i, page := range pages {
		if i == 0 || page.AsOf != pages[i-1].AsOf {
			words = append(words, fmt.Sprintf("%x:%d", from, page.AsOf))
		}
		from = page.Next
	}
	if len(words) == 1 {
		return ""
	}
	return strings.Join(words, " ")
}

// Part is some of a piece, whose versions and range of keys are narrowed to those of its rows.
type Part struct {
	Piece
	Rows []row.Row
}

// splitPiece makes a part of each page in the text for pagesKey, or of the whole piece if there is none.
func splitPiece(piece Piece, pages string, rows []row.Row) (parts []Part, _ error) {
	if pages == "" {
		return []Part{{piece, rows}}, nil
	}
	slices.SortFunc(rows, func(a, b row.Row) int { return cmp.Compare(a.Key, b.Key) })
	for _, word := range slices.Backward(strings.Fields(pages)) {
		if _, err := fmt.Sscanf(word, "%x:%d", &piece.From, &piece.First); err != nil {
			return nil, fmt.Errorf("its %s: %w", pagesKey, err)
		}
		piece.Last = piece.First
		at, _ := slices.BinarySearchFunc(rows, row.Key(piece.From), func(r row.Row, key row.Key) int { return cmp.Compare(r.Key, key) })
		parts, rows, piece.Next = append(parts, Part{piece, rows[at:]}), rows[:at], piece.From
	}
	slices.Reverse(parts)
	return parts, nil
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

// Read returns all the rows of a piece of a table, in parts that are in the order of their keys.
func (e *Exported) Read(table client.Table, piece Piece) (_ []Part, err error) {
	var rows []row.Row
	s := &source{path: paths.Join(e.folder, piece.File), listed: &piece}
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", s.path, err)
		}
	}()
	if err := s.readHeader(); err != nil {
		return nil, err
	}
	if s.header.Metadata[headerChecksumKey] == "" {
		return nil, errors.New("it is from an earlier version of Freshet, which wrote exports and salvages alike, so it may lack rows: import it by itself")
	}
	_, err = Import{}.findBlocks([]*source{s}, map[string]client.Table{table.Name: table})
	if err := cmp.Or(s.verify(), err); err != nil {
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
	return splitPiece(piece, s.header.Metadata[pagesKey], rows)
}
