package feed

import (
	"testing"
	"unsafe"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// rawBlock has every row of a roundedCopy at a version, and needs no bases.
func rawBlock(version row.Version) *wire.Rows {
	var changes []coding.Change
	for id := range uint64(roundedRows) {
		changes = append(changes, coding.Change{Row: roundedRow(id, version)})
	}
	return &wire.Rows{Table: uint64(deltaTable), Block: new(coding.Encoder).Append(nil, deltaTable, changes)}
}

func TestABlockReplacesOnlyOlderRows(t *testing.T) {
	host := newRoundedCopy(t, true)
	newer, deletedSince := roundedRow(3, 9), row.Row{Key: deltaTable.Key(4), Version: 9}
	host.put(newer)
	host.put(deletedSince)
	host.put(row.Row{Key: deltaTable.Key(5), Version: 2})
	if err := host.receive(rawBlock(5)); err != nil {
		t.Fatal(err)
	}
	for id := range uint64(roundedRows) {
		want, isAhead := map[uint64]row.Row{3: newer, 4: deletedSince}[id]
		if !isAhead {
			want = roundedRow(id, 5)
		}
		host.expect(want)
	}
	if rows, tombstones, _ := host.Rows.Size(); rows != roundedRows-1 || tombstones != 1 {
		t.Errorf("the host counts %d rows and %d tombstones", rows, tombstones)
	}
}

func TestABlockThatTheFrontierCoversChangesNothing(t *testing.T) {
	host := newRoundedCopy(t, true)
	host.Rows.Advance(5)
	if err := host.receive(rawBlock(5)); err != nil {
		t.Fatal(err)
	}
	host.expect(roundedRow(3, 1))
}

func TestARowIsCheckedWhenABlockReplacesIt(t *testing.T) {
	const versionBytes = 8 // which lie just ahead of the value
	for name, offset := range map[string]int{"version": -versionBytes, "value": 1} {
		host, newer := newRoundedCopy(t, true), roundedRow(3, 9)
		host.put(newer)
		stored := host.Rows.Get(host.Rows.Table(deltaTable), newer.Key)
		*(*byte)(unsafe.Add(unsafe.Pointer(&stored.Value[0]), offset)) ^= 8
		if err := host.receive(rawBlock(10)); err == nil && !host.Rows.Damaged() {
			t.Errorf("a flipped bit of a row's %s went unnoticed", name)
		}
	}
}

// A connection reads its next frame into the memory of the last.
func TestARelayForwardsABlockWhoseMemoryHasBeenUsedAgain(t *testing.T) {
	r := newRegion(t)
	host := r.newHost()
	r.version++
	r.train(r.from, 0, r.version, 0.001)
	r.imported.send()
	received := r.imported.inFlight
	r.imported.deliver()
	for _, message := range received {
		clear(message.GetRows().GetBlock())
	}
	host.expectOnlyForwarded()
}
