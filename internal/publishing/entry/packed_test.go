package entry

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// publishOf returns rows whose weights are small multiples of a step, and their entry with and without an offer to pack them.
func publishOf(t *testing.T, format row.Format, rows int, step float32) (b batch.Batch, plain, offered []byte) {
	b = batch.Batch{Table: row.NewTable("items", format, 100), Deletes: []uint64{1 << 40}}
	weights := make([]float32, 100)
	for id := range rows {
		for i := range weights {
			weights[i] = float32((id+i*i)%61-30) * step
		}
		b.IDs, b.Values, b.Importance = append(b.IDs, uint64(id)), weight.Pack(b.Values, format, weights), append(b.Importance, 1)
	}
	data, err := EncodePublish(time.Unix(1e9, 0), Stamp{Writer: "trainer", Epoch: 1, Sequence: 1}, b, partition.Shape{Partitions: 1, Groups: 1}, 0)
	if err != nil {
		t.Fatal(err)
	}
	return b, WithFlags(bytes.Clone(data), SkipUnchanged), WithPackedValues(data, b, SkipUnchanged)
}

func TestAPackedPublishHasTheRowsAndTheHeadOfAPlainOne(t *testing.T) {
	for _, format := range []row.Format{row.FP32, row.FP16, row.BF16} {
		b, plain, short := publishOf(t, format, 9, 0x1p-8)
		want, _ := Parse(plain)
		got, err := Parse(AppendTicketed(nil, short, 77))
		if err == nil {
			_, err = got.Expand()
		}
		if err != nil || len(short) > len(plain)*2/3 || got.Head != want.Head || !bytes.Equal(got.Rows, want.Rows) || got.Ticket != 77 || !Publishes(short, b) {
			t.Errorf("%v: %d bytes were packed to %d, and came back as %+v: %v", format, len(plain), len(short), got, err)
		}
	}
}

// No member could apply such a publish, so its whole group would stop at it for good.
func TestNoLeaderPassesAPackedPublishThatLacksItsFingerprint(t *testing.T) {
	b, _, short := publishOf(t, row.FP16, 9, 0x1p-8)
	for bit := range 8 * len(short) {
		short[bit/8] ^= 1 << (bit % 8)
		if p, _ := Parse(short); Publishes(short, b) {
			if _, err := p.Expand(); err != nil || !p.HasFingerprint() {
				t.Fatalf("it passes with bit %d flipped", bit)
			}
		}
		short[bit/8] ^= 1 << (bit % 8)
	}
}

func TestOnlyWhatGetsShorterIsPacked(t *testing.T) {
	for name, c := range map[string]struct {
		format row.Format
		rows   int
		step   float32
	}{"int8": {row.Int8, 50, 1}, "a few weights": {row.FP16, 2, 0x1p-8}, "weights off any grid": {row.FP16, 50, 0.0013}} {
		if _, plain, offered := publishOf(t, c.format, c.rows, c.step); !bytes.Equal(plain, offered) {
			t.Errorf("a publish of %s went from %d bytes to %d", name, len(plain), len(offered))
		}
	}
}
