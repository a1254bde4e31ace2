package exporter

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

var items = row.NewTable("items", row.FP16, 20)

// newCopyWithRow has row 1 at version 1, with all its bytes 1.
func newCopyWithRow(t *testing.T) *Copy {
	node := New(Options{Options: replica.Options{Partitions: 1, Target: time.Minute, Log: slog.New(slog.DiscardHandler)}})
	t.Cleanup(node.Close)
	held := node.Hold(0, partition.BaseModel.Copy(0))
	held.Commit(0, 1, []Write{protectedWrite(1)})
	return held
}

func protectedWrite(value byte) Write {
	write := Write{Table: items, Key: items.Key(1), Value: bytes.Repeat([]byte{value}, items.Width())}
	write.Protect()
	return write
}

// With the value 1 the write would be spared, and with 2 it would change the row.
func TestABitThatFlipsInAWriteDamagesTheCopy(t *testing.T) {
	for _, value := range []byte{1, 2} {
		for bit := -1; bit < 64+8*items.Width(); bit++ {
			held, write := newCopyWithRow(t), protectedWrite(value)
			switch {
			case bit >= 64:
				write.Value[bit/8-8] ^= 1 << (bit % 8)
			case bit >= 0:
				write.Key ^= 1 << bit
			}
			held.Lock()
			held.CommitLocked(0, 2, []Write{write}, Sparing{Spared: func(uint32, row.Version) {}})
			held.Unlock()
			if flipped := bit >= 0; held.Damaged() != flipped {
				t.Fatalf("with the value %d and bit %d flipped, Damaged is %v", value, bit, !flipped)
			}
		}
	}
}

// frontierLog notes the frontier at each write, which is the most that a region that lacks the write is promised.
type frontierLog struct {
	UndoLog
	held      *Copy
	frontiers []row.Version
}

func (l *frontierLog) Wants(row.Version) bool { return true }

func (l *frontierLog) Record(row.Table, row.Row) {
	l.frontiers = append(l.frontiers, l.held.Partition.Rows.Frontier)
}

func TestTheFrontierPassesOverTheFirstVersionOfAPair(t *testing.T) {
	held := newCopyWithRow(t)
	log := &frontierLog{held: held}
	held.SetUndoLog(log)
	held.Lock()
	defer held.Unlock()
	held.CommitPairLocked(0, 2, nil, Sparing{}, []Write{protectedWrite(1)})
	if after := held.Partition.Rows.Frontier; len(log.frontiers) != 1 || log.frontiers[0] != 1 || after != 3 {
		t.Errorf("the frontier was %v during the later write, and is now %d", log.frontiers, after)
	}
}

func TestARowThatFlipsIntoTheBytesOfAWriteIsNotSpared(t *testing.T) {
	held, write := newCopyWithRow(t), protectedWrite(1)
	write.Value[0] ^= 2
	write.Protect()
	rows := held.Partition.Rows
	rows.Get(rows.Table(items), write.Key).Value[0] ^= 2
	held.Lock()
	held.CommitLocked(0, 2, []Write{write}, Sparing{Spared: func(uint32, row.Version) { t.Error("it was spared") }})
	held.Unlock()
	if !held.Damaged() {
		t.Error("the write has hidden the damage")
	}
}
