package flood

import (
	"bytes"
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
)

// poolValues is how many different values there are. Cutting them from one pool
// of weights keeps the flood much cheaper than the origin that it measures.
const poolValues = 1 << 20

// rows says what each batch holds, and remembers what was acknowledged. Every
// round of batches writes every row once, in an order of its own.
type rows struct {
	table   client.Table
	firstID uint64
	batch   int
	pool    []byte
	last    []state
}

type state struct {
	round   int
	version uint64
}

func newRows(f *Flood, tables []client.Table) (*rows, error) {
	if bits.OnesCount(uint(f.Rows)) != 1 || bits.OnesCount(uint(f.Batch)) != 1 || f.Batch > f.Rows {
		return nil, fmt.Errorf("--rows %d and --batch %d: give powers of two, and no more in a batch than in all", f.Rows, f.Batch)
	}
	i := slices.IndexFunc(tables, func(t client.Table) bool { return t.Name == f.Table && t.Format == client.FP16 && t.Dimension > 0 })
	if i < 0 {
		return nil, fmt.Errorf("--table %s: name a table of fp16 rows that the cluster has", f.Table)
	}
	weights, random := make([]float32, poolValues+tables[i].Dimension), rand.New(rand.NewPCG(uint64(f.Number), 0))
	for i := range weights {
		weights[i] = 0.1 * float32(random.NormFloat64())
	}
	return &rows{
		table: tables[i], firstID: uint64(f.Number) << 32, batch: f.Batch,
		pool: client.Encode(nil, client.FP16, weights), last: make([]state, f.Rows),
	}, nil
}

// place returns the i-th row of a batch, and the round that it is written in.
func (r *rows) place(batch, i int) (row, round int) {
	position := batch*r.batch + i
	round = position / len(r.last)
	// An odd stride visits all of a power of two.
	stride := uint64(round+1)*0x9e3779b97f4a7c15>>32 | 1
	return int(uint64(position) * stride & uint64(len(r.last)-1)), round
}

func (r *rows) value(row, round int) []byte {
	const weightBytes = 2
	return r.pool[(row+round*7919)%poolValues*weightBytes:][:r.table.Width()]
}

func (r *rows) fill(b *client.Batch, number int) {
	b.Table, b.IDs, b.Values = r.table.Name, b.IDs[:0], b.Values[:0]
	for i := range r.batch {
		row, round := r.place(number, i)
		b.IDs, b.Values = append(b.IDs, r.firstID+uint64(row)), append(b.Values, r.value(row, round)...)
	}
}

// acknowledge takes batches in any order, and requires versions to rise with the rounds.
func (r *rows) acknowledge(number int, versions []uint64) error {
	for i, version := range versions {
		row, round := r.place(number, i)
		last := &r.last[row]
		if last.version != 0 && (version == last.version || version > last.version != (round > last.round)) {
			return fmt.Errorf("row %d got version %d in round %d, but %d in round %d", r.firstID+uint64(row), version, round, last.version, last.round)
		}
		if version > last.version {
			*last = state{round, version}
		}
	}
	return nil
}

// check reads every row back, and requires its last acknowledged version and bytes.
func (r *rows) check(ctx context.Context, read func(context.Context, string, []uint64) ([]client.PublishedRow, error)) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(peakBatches)
	for first := 0; first < len(r.last); first += r.batch {
		reads.Go(func() error {
			ids := make([]uint64, r.batch)
			for i := range ids {
				ids[i] = r.firstID + uint64(first+i)
			}
			held, err := read(ctx, r.table.Name, ids)
			if err != nil {
				return err
			}
			for i, last := range r.last[first:][:r.batch] {
				if held[i].Version != last.version || !bytes.Equal(held[i].Value, r.value(first+i, last.round)) {
					return fmt.Errorf("the origin has row %d at version %d, which is not what it acknowledged at %d", ids[i], held[i].Version, last.version)
				}
			}
			return nil
		})
	}
	return reads.Wait()
}
