package entry

import (
	"bytes"
	"errors"
	"hash/crc32"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// publishOf returns a publish of rows whose weights are small multiples of a step.
func publishOf(t *testing.T, format row.Format, rows int, step float32, flags Flags) []byte {
	b := batch.Batch{Table: row.NewTable("items", format, 100), Deletes: []uint64{1 << 40}}
	weights := make([]float32, 100)
	for id := range rows {
		for i := range weights {
			weights[i] = float32((id+i*i)%61-30) * step
		}
		b.IDs, b.Values = append(b.IDs, uint64(id)), weight.Pack(b.Values, format, weights)
	}
	data, err := EncodePublish(time.Unix(1e9, 0), Stamp{Writer: "trainer", Epoch: 1, Sequence: 1}, b, partition.Shape{Partitions: 1, Groups: 1}, 0)
	if err != nil {
		t.Fatal(err)
	}
	return WithFlags(data, flags)
}

func pack(entry []byte) (packed []byte, saves bool) {
	if !MayPack(entry) {
		return nil, false
	}
	return AppendPacked(nil, entry, crc32.Checksum(entry, castagnoli))
}

func TestAPackedEntryGivesBackTheSameBytesOrAnError(t *testing.T) {
	merged := Merge(0, [][]byte{
		publishOf(t, row.FP16, 9, 0x1p-8, SkipUnchanged), {KindOpen, 1, 2}, publishOf(t, row.Int8, 11, 1, SkipUnchanged),
		publishOf(t, row.BF16, 1, 0x1p-8, SkipUnchanged), publishOf(t, row.FP32, 7, 0x1p-20, SkipUnchanged|Bulk), publishOf(t, row.FP16, 6, 1, 0),
	})
	packed, saves := pack(merged)
	if expanded, err := Expand(nil, packed); !saves || len(packed) > MostPackedBytes(merged) || err != nil || !bytes.Equal(expanded, merged) {
		t.Fatalf("%d bytes were packed to %d, and came back as %d: %v", len(merged), len(packed), len(expanded), err)
	}
	for bit := 8; bit < 8*len(packed); bit++ {
		packed[bit/8] ^= 1 << (bit % 8)
		if expanded, err := Expand(nil, packed); !errors.Is(err, ErrNotExpanded) && !bytes.Equal(expanded, merged) {
			t.Fatalf("with bit %d flipped it gives another entry", bit)
		}
		packed[bit/8] ^= 1 << (bit % 8)
	}
	for length := range packed {
		if _, err := Expand(nil, packed[:length]); !errors.Is(err, ErrNotExpanded) {
			t.Fatalf("its first %d bytes give %v", length, err)
		}
	}
}

func TestOnlyWhatGetsShorterIsPacked(t *testing.T) {
	for name, entry := range map[string][]byte{
		"of an exact table":   publishOf(t, row.FP16, 50, 0x1p-8, 0),
		"of a few weights":    publishOf(t, row.FP16, 2, 0x1p-8, SkipUnchanged),
		"of weights off grid": publishOf(t, row.FP16, 50, 0.0013, SkipUnchanged),
	} {
		if packed, saves := pack(entry); saves {
			t.Errorf("a publish %s went from %d bytes to %d", name, len(entry), len(packed))
		}
	}
}
