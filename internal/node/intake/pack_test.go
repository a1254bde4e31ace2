package intake

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

func roundedProposal(t *testing.T) proposal {
	b := batch.Batch{Table: row.NewTable("items", row.FP16, 1024), IDs: []uint64{1}, Values: bytes.Repeat([]byte{0, 0x3c}, 1024)}
	data, err := entry.EncodePublish(time.Now(), entry.Stamp{}, b, partition.Shape{Partitions: 1, Groups: 1}, 0)
	if err != nil {
		t.Fatal(err)
	}
	return proposal{entry: group.WithChecksum(entry.WithFlags(data, entry.SkipUnchanged))}
}

func TestRoundedRowsJoinTheLogPacked(t *testing.T) {
	p := roundedProposal(t)
	for _, e := range []mergedEntry{{proposals: []proposal{p}}, {proposals: []proposal{p, p, p}}} {
		if err := e.merge(); err != nil {
			t.Fatal(err)
		}
		packed, intact := group.VerifyChecksum(e.entry)
		expanded, err := entry.Expand(nil, packed)
		if !intact || err != nil || len(packed) > len(expanded)/2 || len(entry.Parts(expanded)) != len(e.proposals) {
			t.Fatalf("%d proposals became %d bytes, which stand for %d: %v", len(e.proposals), len(packed), len(expanded), err)
		}
	}
}

// No member could apply such an entry, so the whole group would stop at it for good.
func TestAFlippedBitNeverGetsUnderAPackedEntrysChecksum(t *testing.T) {
	p := roundedProposal(t)
	p.entry[len(p.entry)/2] ^= 4
	e := mergedEntry{proposals: []proposal{p}}
	err := e.merge()
	if _, intact := group.VerifyChecksum(e.entry); err == nil && intact {
		t.Error("the damaged entry has a good checksum")
	}
}
