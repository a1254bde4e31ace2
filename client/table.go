package client

import (
	"fmt"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// Format is how a table's weights are laid out. All formats are little-endian.
type Format uint8

// The serving formats.
const (
	FP32 = Format(row.FP32)
	FP16 = Format(row.FP16)
	BF16 = Format(row.BF16)
	// Int8 is FBGEMM's fused row-wise layout: a byte for each weight, then an fp32 scale and bias.
	Int8 = Format(row.Int8)
)

// ParseFormat reads "fp32", "fp16", "bf16" or "int8".
func ParseFormat(name string) (Format, error) {
	format, err := row.ParseFormat(name)
	return Format(format), err
}

func (f Format) String() string { return row.Format(f).String() }

// Encode rounds one row of weights to a format, and appends it to dst. In an exact
// table nothing else loses precision: hosts serve exactly the bytes published.
func Encode(dst []byte, format Format, weights []float32) []byte {
	return weight.Pack(dst, row.Format(format), weights)
}

// Decode appends the weights of one packed row to dst.
func Decode(dst []float32, format Format, value []byte) []float32 {
	return weight.Unpack(dst, row.Format(format), value)
}

// Table describes a table of the cluster.
type Table struct {
	Name   string
	Format Format
	// Dimension is the number of weights in a row, or zero for dense layers, which vary in length.
	Dimension int
	// Retired says that the table takes no publishes. Lookups go on.
	Retired bool
	// Precision says whether publishers round the table's rows. [Publisher.Grid] says to what.
	Precision Precision
}

// Width returns the bytes in a row, or zero for dense layers.
func (t Table) Width() int {
	if t.Dimension == 0 {
		return 0
	}
	return row.Format(t.Format).Bytes(t.Dimension)
}

func (t Table) id() row.Table { return row.NewTable(t.Name, row.Format(t.Format), t.Dimension) }

// Part is one of Count parts of a table, counting from 0. They are about equal, the
// same on every host, and spread over all shards. The zero value is the whole table.
type Part struct{ Index, Count uint32 }

// Holds reports whether a row lies in the part.
func (p Part) Holds(table Table, id uint64) bool {
	first, last := row.Part(p).Keys()
	key := table.id().Key(id)
	return first <= key && key <= last
}

func tablesOf(description *freshetv1.DescribeResponse) []Table {
	tables := make([]Table, len(description.Tables))
	for i, table := range description.Tables {
		tables[i] = Table{
			Name: table.Name, Format: Format(table.Format), Dimension: int(table.Dimension),
			Retired: table.Retired, Precision: precisionOf(table),
		}
	}
	return tables
}

func importedIn(description *freshetv1.DescribeResponse) (names []string) {
	for _, table := range description.Tables {
		if table.Imported {
			names = append(names, table.Name)
		}
	}
	return names
}

func findTable(tables []Table, name string) (Table, error) {
	name = catalog.Recorded(name)
	if i := slices.IndexFunc(tables, func(t Table) bool { return t.Name == name }); i >= 0 {
		return tables[i], nil
	}
	names := make([]string, len(tables))
	for i, table := range tables {
		names[i] = table.Name
	}
	return Table{}, fmt.Errorf("unknown table %q: use one of %q, or add it to the configuration", name, names)
}
