package snapshot

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/paths"
)

const (
	manifestName = "manifest.json"
	suffix       = ".safetensors"
	// A salvage has a layout of its own, so that no earlier version of Freshet imports it as the whole model.
	// One of several models has a third, so that none judges a model's rows by another's copies.
	layout, salvageLayout, modelsLayout = 1, 2, 3

	// The keys of an exported file's metadata.
	pieceKey    = "freshet.piece"
	checksumKey = "freshet.xxh3." // and a tensor's name
	// headerChecksumKey covers the rest of the header. Files of earlier versions of Freshet lack it.
	headerChecksumKey = "freshet.header.xxh3"
	// roundedKey is present if the table's precision was not exact.
	roundedKey = "freshet.rounded"
	// layoutKey, and a tensor's name, gives the layout under which a layer 0 was tagged.
	layoutKey = "freshet.layout."
	// pagesKey gives each page's first key and version, as FROM:VERSION with spaces between, if the versions differ. Earlier versions of Freshet left it out.
	pagesKey = "freshet.pages"
	// salvagedKey is present if the rows were read from data folders.
	salvagedKey = "freshet.salvaged"
)

// Manifest is written last, and so marks a snapshot as whole.
type Manifest struct {
	Layout     int    `json:"layout"`
	Cluster    string `json:"cluster"`
	Partitions int    `json:"partitions"`
	// Tables includes those that have no rows.
	Tables []string `json:"tables"`
	Pieces []Piece  `json:"files"`
	// AllTables has the cluster's tables that were in use, whether or not they were asked for, and Retired those of Tables that took no publishes. 4783cbfe recorded neither.
	AllTables []string `json:"all_tables,omitempty"`
	Retired   []string `json:"retired,omitempty"`
	// Live has the regions of each release that was live when the export began. Earlier versions of Freshet do not record it.
	Live map[string][]string `json:"live,omitempty"`
	// Ended has the models' first releases that were retired. 102c2244 and earlier do not record it.
	Ended []string `json:"ended,omitempty"`
	// Salvage is nil for an export.
	Salvage *Salvage `json:"salvage,omitempty"`
}

// Piece describes one exported file, in its own metadata and in the manifest.
type Piece struct {
	Cluster string `json:"cluster,omitempty"`
	File    string `json:"file"`
	Table   string `json:"table"`
	Rows    int    `json:"rows"`
	Bytes   int64  `json:"bytes"`
	// Model is the table's, and Release the state of the table's release when the rows were read. Salvages and older exports may lack them.
	Model   string       `json:"model,omitempty"`
	Release releaseState `json:"release,omitempty"`
	// Receipt is the revision of the table's receipt when the rows were read, and Options what that carried, in base64.
	Receipt uint64 `json:"receipt,omitzero"`
	Options string `json:"options,omitempty"`
	// ByReceipt says that Release was read from the table's receipt. Exports by 4783cbfe show that only by a Receipt, and earlier ones had none.
	ByReceipt bool `json:"by_receipt,omitzero"`
	// Each row is in the state that it had at some version from First to Last.
	First uint64 `json:"first_version,string"`
	Last  uint64 `json:"last_version,string"`
	// At, unless zero, is the one time as of which all rows are.
	At time.Time `json:"at,omitzero"`
	// Terms has the last terms up to Last, as ID:AFTER with spaces between. Earlier versions of Freshet did not record them.
	Terms string `json:"terms,omitempty"`
	// From is where in the partition's listing it begins. Next is where that goes on, or zero if this is its last piece.
	From uint64 `json:"from,string"`
	Next uint64 `json:"next,string"`

	// partition is worked out when a manifest is read.
	partition int
	// taggedLayout and inEval are known only while the piece is written. See layoutKey and modeKey.
	taggedLayout string
	inEval       bool
}

// showsWhole reports whether the piece's table had a receipt when it was read. Before there were receipts, every table of a live release was called complete.
func (p Piece) showsWhole() bool { return p.Release == wasComplete && (p.ByReceipt || p.Receipt != 0) }

func (m *Manifest) listsAsEmpty(table string) bool {
	return slices.Contains(m.Tables, table) && !slices.ContainsFunc(m.Pieces, func(p Piece) bool { return p.Table == table && p.Rows > 0 })
}

// showsAbsent reports whether the cluster had no such table. An older snapshot shows that only if it has the table of the model's first release.
func (m *Manifest) showsAbsent(table string, model partition.Model) bool {
	if m.AllTables != nil {
		return !slices.Contains(m.AllTables, table)
	}
	short, _ := catalog.SplitName(table)
	return !slices.Contains(m.Tables, table) && slices.Contains(m.Tables, catalog.NameIn(model.String(), short))
}

// leavesOutTableOf reports whether the snapshot is known to have only some of a release's tables.
func (m *Manifest) leavesOutTableOf(release string) bool {
	return slices.ContainsFunc(m.AllTables, func(table string) bool {
		return catalog.ReleaseOf(table) == release && !slices.Contains(m.Tables, table)
	})
}

func (m *Manifest) write(folder disk.FS) error {
	return disk.Replace(folder, manifestName, func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", " ")
		return encoder.Encode(m)
	})
}

// readManifest returns nil if the folder has none.
func readManifest(folder string) (*Manifest, error) {
	path := paths.Join(folder, manifestName)
	text, err := paths.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var manifest *Manifest
	if err == nil {
		manifest, err = parseManifest(text)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

// parseManifest refuses one that has lost a file, whose rows would pass for deleted.
func parseManifest(text []byte) (*Manifest, error) {
	m := &Manifest{}
	if err := unmarshalText(text, m); err != nil {
		return nil, err
	}
	if m.Layout == 0 {
		return nil, errors.New("it is not the manifest of an export: if another program wrote it, name the safetensors files or their index")
	}
	if m.Layout > modelsLayout {
		return nil, fmt.Errorf("its layout is %d, and this freshet reads %d to %d: use the version of Freshet that wrote it", m.Layout, layout, modelsLayout)
	}
	if m.Layout != m.Salvage.layout() || m.Salvage != nil && !m.Salvage.hasPartitions(max(m.Partitions, 1)) {
		return nil, fmt.Errorf("its layout is %d, which does not fit what it says of a salvage: copy the file again", m.Layout)
	}
	rest := m.Pieces
	for _, table := range m.Tables {
		for partition, number := 0, 0; partition < max(m.Partitions, 1); rest = rest[1:] {
			if name := pieceName(table, partition, number); len(rest) == 0 || rest[0].File != name || rest[0].Table != table {
				return nil, fmt.Errorf("it does not list %s", name)
			}
			rest[0].partition = partition
			number++
			if rest[0].Next == 0 {
				partition, number = partition+1, 0
			}
		}
	}
	if len(rest) > 0 {
		return nil, fmt.Errorf("it lists %s, which belongs to none of its tables", rest[0].File)
	}
	return m, nil
}

func pieceName(table string, partition, number int) string {
	return fmt.Sprintf("%s-%04d-%04d%s", table, partition, number, suffix)
}
