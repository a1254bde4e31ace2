package ledger

import (
	"bytes"
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/precision"
)

func TestRefusedIDsAreNoLoadOnTheLinks(t *testing.T) {
	f, sampler := newFixture(t), precision.NewSampler(1)
	f.SetSampler(sampler)
	f.apply(stamp(1, 0), 0, nil)
	f.apply(stamp(1, 1), 1, nil)
	f.leading = true
	sampler.SetEnabled(true)
	sampler.SetCurrent(0, true)
	b := batch.Batch{Table: table, Deletes: []uint64{500}}
	for id := range uint64(100) {
		b.IDs, b.Values = append(b.IDs, 100-id), append(b.Values, byte(101-id), 0, 0, 0)
	}
	if _, err := f.Apply(0, entry.WithFlags(f.entryOf(stamp(1, 2), b), entry.NoNewRows)); err != nil {
		t.Fatal(err)
	}
	got := sampler.Take().Tables[table]
	if got.Writes != 1 || got.Bytes != 4 || got.Deletes != 1 || len(got.Samples) != 1 || !bytes.Equal(got.Samples[0].New, []byte{2, 0, 0, 0}) {
		t.Errorf("one write, 99 refusals and a delete count as %d writes of %d bytes and %d deletes, with %d samples", got.Writes, got.Bytes, got.Deletes, len(got.Samples))
	}
}
