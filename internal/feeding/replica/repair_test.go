package replica_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// These tests plant versions under good checksums, as a bit does that flips on a row's way into the store.

const highBit = 1 << 60

// fedPair has published key 1 at version 5, and other rows up to version 9.
func fedPair(t *testing.T) *pair {
	p := newPair(t)
	p.publish(5)
	p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, 9, []exporter.Write{{Table: items, Key: 4, Value: []byte{9, 0, 0, 0}}})
	p.runConfirmed(t, 5)
	return p
}

func (p *pair) runConfirmed(t *testing.T, seconds int) {
	origin := p.origin.Copy(partition.BaseModel.Copy(0))
	p.run(t, seconds, func(frame []byte) []byte {
		origin.Confirm(origin.Status(p.now).Frontier, p.now)
		return frame
	})
}

func (p *pair) plant(version row.Version) {
	table := p.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Table(items)
	slot, _ := table.Find(1)
	table.Set(slot, version, table.Row(slot).Value)
}

func (p *pair) expectRepaired(t *testing.T) {
	t.Helper()
	relay := p.relay.Copy(partition.BaseModel.Copy(0))
	relay.Read(items, 1, func(r row.Row) {
		if r.Version != 5 || r.Deleted() {
			t.Errorf("the relay has %v", r)
		}
	})
	if status := relay.Status(p.now); status.NotReady != nil || status.Repaired != 1 {
		t.Errorf("the relay has mended %d rows, and says: %v", status.Repaired, status.NotReady)
	}
}

func TestAVersionAboveTheCeilingIsRefusedAndFetchedAgain(t *testing.T) {
	p := fedPair(t)
	p.plant(5 | highBit)
	relay := p.relay.Copy(partition.BaseModel.Copy(0))
	if _, err := relay.Save(new(bytes.Buffer)); err == nil {
		t.Error("it was saved")
	}
	var refusal *serving.NotReady
	if err := relay.Ready(p.now); !errors.As(err, &refusal) || refusal.Reason != serving.Repairing {
		t.Errorf("the copy says: %v", err)
	}
	p.runConfirmed(t, 5)
	p.expectRepaired(t)
}

func TestACeilingThatRoseWithAFalseVersionIsCorrectedByTheOriginsMarks(t *testing.T) {
	p := fedPair(t)
	p.plant(5 | highBit)
	p.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.RaiseCeiling(5 | highBit)
	p.runConfirmed(t, 20)
	p.expectRepaired(t)
}

func TestAnAuditRepairsAVersionThatIsTooHighOrTooLow(t *testing.T) {
	for _, version := range []row.Version{7, 4} {
		p := fedPair(t)
		p.plant(version)
		p.origin.Copy(partition.BaseModel.Copy(0)).Audit()
		p.runConfirmed(t, 5)
		p.expectRepaired(t)
	}
}

func TestAnImageWithAVersionAboveItsCeilingDoesNotLoad(t *testing.T) {
	p := fedPair(t)
	var image bytes.Buffer
	if _, err := p.relay.Copy(partition.BaseModel.Copy(0)).Save(&image); err != nil {
		t.Fatal(err)
	}
	stored := func(version uint64) []byte {
		return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, 1), version)
	}
	flipped := bytes.Replace(image.Bytes(), stored(5), stored(5|highBit), 1)
	if err := p.relay.Copy(partition.BaseModel.Copy(0)).Load(p.now, bytes.NewReader(flipped)); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("loading it gave: %v", err)
	}
}

// A tick reads the clock once, and may then be held up, by a pause or by another partition's lock.
func TestALateTickRaisesNoFalseAlarm(t *testing.T) {
	p := fedPair(t)
	relay := p.relay.Copy(partition.BaseModel.Copy(0))
	exchange := func() {
		p.now += time.Second / 4
		p.origin.Tick(p.now)
		if err := errors.Join(
			p.toRelay.Receive(p.now, p.toOrigin.Next(p.now, nil, math.Inf(1))),
			p.toOrigin.Receive(p.now, p.toRelay.Next(p.now, nil, math.Inf(1))),
		); err != nil {
			t.Fatal(err)
		}
	}
	began := p.now
	for p.now < began+10*time.Second { // twice as long as a sample of the ceiling waits for a mark
		p.origin.Copy(partition.BaseModel.Copy(0)).Confirm(9, p.now)
		exchange()
	}
	p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, 10, []exporter.Write{{Table: items, Key: 4, Value: []byte{10, 0, 0, 0}}})
	exchange() // the row comes ahead of its mark, as rows do
	p.relay.Tick(began)
	p.relay.Tick(p.now)
	if err := errors.Join(relay.Ready(p.now), p.relay.Incidents(p.now)); err != nil {
		t.Error(err)
	}
}
