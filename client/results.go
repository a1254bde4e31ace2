package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/network/direct"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// Query names some rows of one table. The ids may repeat.
type Query struct {
	Table string
	IDs   []uint64
}

// results is the rows of all the queries of a lookup.
//
// A position numbers a row across them: with queries of 3 and 2 ids, position 3 is the
// first row of the second. Every list of positions is in rising order.
type results []*Rows

// newResults returns rows that have no columns until allocate is called.
func newResults(queries []Query, find func(name string) (Table, error)) (results, error) {
	all := make(results, len(queries))
	for i, query := range queries {
		table, err := find(query.Table)
		if err != nil {
			return nil, err
		}
		all[i] = &Rows{Table: table, IDs: query.IDs}
	}
	return all, nil
}

func (all results) allocate() {
	for _, rows := range all {
		rows.allocate()
	}
}

// only is for a lookup of one table.
func only(all []*Rows, err error) (*Rows, error) {
	if all == nil {
		return nil, err
	}
	return all[0], err
}

func (all results) count() (count int) {
	for _, rows := range all {
		count += len(rows.IDs)
	}
	return count
}

func (all results) positions() []int { return positionsUpTo(all.count()) }

func positionsUpTo(count int) []int {
	positions := make([]int, count)
	for i := range positions {
		positions[i] = i
	}
	return positions
}

// findPartitions notes the partition of each position, in a cluster that has count of them. It reports whether it got to the end.
func (all results) findPartitions(ctx context.Context, partitions []partition.ID, count int) bool {
	position := 0
	for _, rows := range all {
		table := rows.Table.id()
		for _, id := range rows.IDs {
			if endsPass(ctx, position) {
				return false
			}
			partitions[position] = partition.Of(table.Key(id), count)
			position++
		}
	}
	return true
}

// queryPart is the positions of a list that lie in one query. Position i is row i-first of it.
type queryPart struct {
	rows      *Rows
	first     int
	positions []int
}

// byQuery yields no part that is empty.
func (all results) byQuery(positions []int) iter.Seq[queryPart] {
	return func(yield func(queryPart) bool) {
		first, rest := 0, positions
		for _, rows := range all {
			count, _ := slices.BinarySearch(rest, first+len(rows.IDs))
			if count > 0 && !yield(queryPart{rows, first, rest[:count]}) {
				return
			}
			first += len(rows.IDs)
			rest = rest[count:]
		}
	}
}

// fitInOneCall returns how many of the first positions are within a call's limits.
// Only the host knows the size of a dense layer, and one may fill an answer. So a dense table has a call of its own.
func (all results) fitInOneCall(positions []int) (count int) {
	tables, bytesLeft := 0, freshetv1.MaxLookupBytes
	for part := range all.byQuery(positions) {
		width := part.rows.Table.Width()
		if isDense := part.rows.Table.Dimension == 0; isDense {
			return cmp.Or(count, min(len(part.positions), freshetv1.MaxLookupRows))
		}
		fit := min(len(part.positions), freshetv1.MaxLookupRows-count, bytesLeft/max(width, 1))
		count += fit
		bytesLeft -= fit * width
		tables++
		if fit < len(part.positions) || tables == freshetv1.MaxLookupTables {
			break
		}
	}
	return count
}

// question is a request to a host, with the width of each of its tables.
type question struct {
	*freshetv1.LookupManyRequest
	widths []int
}

// hostAnswer is a host's answer, which fits its question and has passed its checksum.
type hostAnswer struct {
	*freshetv1.LookupManyResponse
	validity Validity
	// call has the memory of the values. It is nil after gRPC.
	call *direct.Call
}

// recycle gives up the values once they have been taken. Dense layers are not copied, so their memory stays in use.
func (a hostAnswer) recycle() {
	if len(a.Lengths) == 0 && a.call != nil {
		a.call.Recycle()
		a.Values = nil
	}
}

func (all results) question(positions []int) question {
	q := question{LookupManyRequest: &freshetv1.LookupManyRequest{Ids: make([]byte, len(positions)*answer.WordBytes)}}
	asked := 0
	for part := range all.byQuery(positions) {
		q.Tables = append(q.Tables, part.rows.Table.Name)
		q.MeansBase = q.MeansBase || part.rows.meansBase
		q.KnownLayerVersion = part.rows.knownVersion // a dense table has a call of its own
		q.Counts = append(q.Counts, uint32(len(part.positions)))
		q.widths = append(q.widths, part.rows.Table.Width())
		for _, position := range part.positions {
			answer.SetWord(q.Ids, asked, part.rows.IDs[position-part.first])
			asked++
		}
	}
	if asked == 0 { // a call names at least one table
		q.Tables = []string{all[0].Table.Name}
		q.Counts = []uint32{0}
	}
	return q
}

// check accepts an answer, unless it is malformed, late or damaged.
func (q question) check(sent time.Time, response *freshetv1.LookupManyResponse) (hostAnswer, error) {
	checksum, fits := answer.SumLookupMany(q.LookupManyRequest, q.widths, response)
	if !fits || response.Host == "" {
		return hostAnswer{}, fmt.Errorf("its answer does not fit %d rows of tables %q", len(q.Ids)/answer.WordBytes, q.Tables)
	}
	var damage error
	if checksum != response.Checksum || q.lacksLayer(response) {
		damage = answer.ErrDamaged
	}
	validity := validityOf(sent, response.GoodFor)
	if err := cmp.Or(validity.check(response.Host), damage); err != nil {
		return hostAnswer{}, err
	}
	return hostAnswer{LookupManyResponse: response, validity: validity}, nil
}

// lacksLayer reports whether a host has left out a layer that was wanted. The checksum does not cover the version that was asked about.
func (q question) lacksLayer(response *freshetv1.LookupManyResponse) bool {
	first, lengths := 0, response.Lengths
	for t, width := range q.widths {
		for i := first; width == 0 && i < first+int(q.Counts[t]); i++ {
			if lengths[0] == 0 && response.Found[i] != 0 && answer.Word(response.Versions, i) > q.KnownLayerVersion {
				return true
			}
			lengths = lengths[1:]
		}
		first += int(q.Counts[t])
	}
	return false
}

// take copies rows out of the answer to a question for the given positions. It skips those that accept refuses.
func (all results) take(positions []int, from hostAnswer, accept func(position int) bool) {
	values, lengths := from.Values, from.Lengths
	j := 0 // the row of the answer
	for part := range all.byQuery(positions) {
		rows, width := part.rows, part.rows.Table.Width()
		if width > 0 {
			part.prefetch(width)
		}
		for _, position := range part.positions {
			size := width
			if width == 0 {
				size, lengths = int(lengths[0]), lengths[1:]
			}
			if accept(position) {
				i := position - part.first
				rows.Versions[i] = answer.Word(from.Versions, j)
				rows.Found[i] = from.Found[j] != 0
				if !rows.isLent {
					rows.Hosts[i] = from.Host
				}
				if width == 0 {
					rows.layers[i], rows.layerValidity = values[:size:size], from.validity
				} else {
					copy(rows.Values[i*width:], values[:width])
				}
			}
			values = values[size:]
			j++
		}
	}
}

// prefetch asks for the places of a part's first values. One host's rows lie far apart in them, and a write would wait for each in turn.
func (part queryPart) prefetch(width int) {
	var starts [prefetch.Batch]*byte
	count := min(len(part.positions), len(starts))
	for i, position := range part.positions[:count] {
		starts[i] = &part.rows.Values[(position-part.first)*width]
	}
	prefetch.Each(starts[:count], width)
}

// forget makes rows ones that no host answered for.
func (all results) forget(positions []int) {
	for part := range all.byQuery(positions) {
		for _, position := range part.positions {
			part.rows.forget(position - part.first)
		}
	}
}
