package traffic

import (
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/precision"
	"github.com/larkfeed/freshet/lab/tally"
)

// table says how a table's weights become its values.
type table struct {
	format    client.Format
	precision precision.Precision
	dense     bool
	dimension int
	// seed is what the cluster mixes into its ids.
	seed uint64
}

// batchRows returns the most rows that a publish of so many bytes takes.
func (t table) batchRows(bytes int) int {
	if t.dense {
		return 1
	}
	return bytes/(8+4*t.dimension) + 1
}

func (t table) rounds() bool { return t.precision.Kind() != precision.Exact }

func describeTables(options Options) (map[string]table, error) {
	tables := map[string]table{}
	for _, spec := range options.Workload.Tables {
		format, err := client.ParseFormat(spec.Format)
		if err != nil {
			return nil, err
		}
		tables[spec.Name] = table{
			format: format, precision: options.Precision.For(spec.Format), dense: spec.Dense, dimension: spec.Dimension,
			seed: seedOf(client.Table{Name: spec.Name, Format: format, Dimension: spec.Dimension}),
		}
	}
	return tables, nil
}

// checkRounding records what the trainer's client made of a batch, and checks it against the true weights.
func (t *Traffic) checkRounding(b *batch, rounded Rounded) {
	table := t.tables[b.table]
	if err := table.precision.CheckStep(rounded.Step, t.model.RMS(b.row(0)), table.dense); err != nil {
		t.violate(tally.Precision, "table %s had %v", b.table, err)
	}
	var decoded []float32
	for i, row := range b.judged {
		weights, value := b.content.Changes[i].Weights, rounded.Values[i]
		t.record.Send(row, value)
		if weights == nil {
			continue
		}
		decoded = client.Decode(decoded[:0], table.format, value)
		t.model.Rounded(row, weights, value, decoded)
		if err := precision.CheckRow(table.format, rounded.Step, weights, decoded); err != nil {
			t.violate(tally.Precision, "%s was published with %v", t.describe(row), err)
		}
	}
	if table.rounds() && !b.content.Bulk {
		meanStep := rounded.Step * (1 - rounded.FinerShare/2)
		t.update(func(r *tally.Result) { r.Rounded(b.table, t.now(), b.size(), meanStep) })
	}
}

func (t *Traffic) keepsVersion(row int) bool {
	name, _ := t.model.Name(row)
	return t.tables[name].rounds()
}

// errorsOf measures a served value. Most are their row's latest, and need not be decoded.
func (t *Traffic) errorsOf(row int, value []byte, latest bool) tally.Errors {
	rounding := t.model.RoundingError(row)
	if latest {
		return tally.Errors{Total: rounding, Rounding: rounding}
	}
	errors := t.model.Errors(row, value)
	return tally.Errors{Served: errors.Served, Total: errors.Total, Rounding: rounding}
}
