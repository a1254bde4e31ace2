package serving

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"

	"github.com/larkfeed/freshet/lab/traffic"
)

// The reference workload's table.
const (
	table     = "items"
	dimension = 128
	rowBytes  = 2 * dimension
)

const (
	roundBits = 10
	// A word is four weights, each of a size from 1/32 to 1/8. Their signs and leading bits belong to the row,
	// and the rest change with each write. So a write codes to about half its size, as in the reference workload.
	size      = 0x2800_2800_2800_2800
	lasting   = 0x87C0_87C0_87C0_87C0
	transient = 0x003F_003F_003F_003F
)

// model knows what was published without storing it: a row's value follows from
// its id and its round, which counts its writes and is its first weight.
// So checking an answer takes less time than fetching it, which package record's
// fuller checks do not. It is safe for concurrent use, with one write of a row at a time.
type model struct {
	// acknowledged holds each row's last version, and below it that version's round.
	acknowledged []atomic.Uint64
	// draws is a long sample of ids, with the reference workload's skew.
	draws   []uint64
	checked atomic.Int64
}

func newModel(rows int) *model {
	const skew, offset = 1.05, 0.00005
	m := &model{acknowledged: make([]atomic.Uint64, rows), draws: make([]uint64, max(2*rows, 1<<16))}
	random := rand.New(rand.NewPCG(1, 1))
	first, last := math.Pow(offset, 1-skew), math.Pow(1+offset, 1-skew)
	for i := range m.draws {
		rank := math.Pow(first+random.Float64()*(last-first), 1/(1-skew)) - offset
		// The prime scatters ranks, or hot rows would have been loaded side by side.
		m.draws[i] = uint64(max(rank, 0)*float64(rows)) * 2_147_483_647 % uint64(rows)
	}
	return m
}

func (m *model) rows() int { return len(m.acknowledged) }

// draw returns the ids of one lookup.
func (m *model) draw(count int) []uint64 { return m.draws[rand.IntN(len(m.draws)-count):][:count] }

func (m *model) last(id uint64) (version, round uint64) {
	both := m.acknowledged[id].Load()
	return both >> roundBits, both % (1 << roundBits)
}

// word returns the i-th eight bytes of a row's value.
func word(id, round uint64, i int) uint64 {
	place := (id+1)<<16 | uint64(i)
	mixed := size | scramble(place)&lasting | scramble(place|round<<6)&transient
	if i == 0 {
		return mixed>>16<<16 | round
	}
	return mixed
}

func scramble(x uint64) uint64 {
	high, low := bits.Mul64(x, 0x9E37_79B9_7F4A_7C15)
	return low ^ low>>32 ^ high
}

func value(id, round uint64) []byte {
	packed := make([]byte, 0, rowBytes)
	for i := range rowBytes / 8 {
		packed = binary.LittleEndian.AppendUint64(packed, word(id, round, i))
	}
	return packed
}

// write publishes the next round of count rows, from the first on and around the end.
func (m *model) write(ctx context.Context, to traffic.Publisher, first, count int) error {
	writes := make([]traffic.Write, count)
	for i := range writes {
		id := uint64((first + i) % m.rows())
		_, round := m.last(id)
		if round+1 == 1<<roundBits {
			return fmt.Errorf("row %d has been written %d times: use a larger --size", id, round)
		}
		writes[i] = traffic.Write{ID: id, Value: value(id, round+1)}
	}
	versions, err := to.Publish(ctx, table, writes)
	if err != nil {
		return err
	}
	for i, write := range writes {
		_, round := m.last(write.ID)
		m.acknowledged[write.ID].Store(versions[i]<<roundBits | (round + 1))
	}
	return nil
}

// check returns an error unless every answer is a published value of its row, bit
// for bit, and its version, if it has one, fits. It counts the rows that are behind.
func (m *model) check(ids []uint64, answers []traffic.Answer) (behind int, err error) {
	if len(answers) != len(ids) {
		return 0, fmt.Errorf("%d answers came for %d rows", len(answers), len(ids))
	}
	for i, id := range ids {
		answer := answers[i]
		if len(answer.Value) != rowBytes {
			return 0, fmt.Errorf("%s did not find row %d", answer.Host, id)
		}
		served := uint64(binary.LittleEndian.Uint16(answer.Value))
		for at := range rowBytes / 8 {
			if binary.LittleEndian.Uint64(answer.Value[8*at:]) != word(id, served, at) {
				return 0, fmt.Errorf("%s has a value for row %d that was never published", answer.Host, id)
			}
		}
		// One round may be on its way, and served before it is acknowledged.
		version, round := m.last(id)
		ordered := (served < round) == (answer.Version < version) && (served > round) == (answer.Version > version)
		if served == 0 || served > round+1 || answer.Version != 0 && !ordered {
			return 0, fmt.Errorf("%s has round %d of row %d at version %d, but round %d was acknowledged at %d",
				answer.Host, served, id, answer.Version, round, version)
		}
		if served < round {
			behind++
		}
	}
	m.checked.Add(int64(len(ids)))
	return behind, nil
}
