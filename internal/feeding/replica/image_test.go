package replica_test

import (
	"bytes"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// snapshotWithBacklog is that of an origin whose region lacks its last publish.
func snapshotWithBacklog(t testing.TB) (*pair, []byte) {
	p := newPair(t)
	p.publish(5)
	p.run(t, 5, untouched)
	p.publish(6)
	var snapshot bytes.Buffer
	if _, err := p.origin.Copy(partition.BaseModel.Copy(0)).Save(&snapshot); err != nil {
		t.Fatal(err)
	}
	return p, snapshot.Bytes()
}

func TestASnapshotKeepsWhatARegionLacksAndItsBases(t *testing.T) {
	saved, snapshot := snapshotWithBacklog(t)
	loaded := newPair(t)
	if err := loaded.origin.Copy(partition.BaseModel.Copy(0)).Load(0, bytes.NewReader(snapshot)); err != nil {
		t.Fatal(err)
	}
	want, got := saved.origin.Status(0), loaded.origin.Status(0)
	if rows := got.Copies[0].Feeds[0].BacklogRows; rows != 3 || got.BaseBytes != want.BaseBytes || got.BaseBytes == 0 {
		t.Errorf("%d rows wait, with %d bytes of bases out of %d", rows, got.BaseBytes, want.BaseBytes)
	}
	if !loaded.origin.Copy(partition.BaseModel.Copy(0)).Warm(0) {
		t.Error("the copy is not warm")
	}
}

func TestABadSnapshotChangesNothing(t *testing.T) {
	p, snapshot := snapshotWithBacklog(t)
	p.publish(7)
	before := p.origin.Status(0).BaseBytes
	if err := p.origin.Copy(partition.BaseModel.Copy(0)).Load(0, bytes.NewReader(append(snapshot, 9))); err == nil {
		t.Fatal("a snapshot with a byte too many loads")
	}
	if status := p.origin.Status(0); status.Copies[0].Frontier != row.Version(7) || status.BaseBytes != before {
		t.Errorf("frontier %d, %d bytes of bases", status.Copies[0].Frontier, status.BaseBytes)
	}
}

func FuzzLoad(f *testing.F) {
	_, snapshot := snapshotWithBacklog(f)
	f.Add(snapshot)
	f.Fuzz(func(t *testing.T, data []byte) {
		p := newPair(t)
		if p.origin.Copy(partition.BaseModel.Copy(0)).Load(0, bytes.NewReader(data)) == nil {
			p.run(t, 4, untouched)
		}
	})
}

// FuzzApplyNote requires that no note, however wrong, keeps a row from its region once the follower leads.
func FuzzApplyNote(f *testing.F) {
	leader := newPair(f, func(origin *replica.Options) { origin.Self.Incarnation++ })
	leader.publish(5)
	leader.run(f, 5, untouched)
	f.Add(leader.origin.Copy(partition.BaseModel.Copy(0)).TakeNote())
	f.Fuzz(func(t *testing.T, note []byte) {
		p := newPair(t)
		follower := p.origin.Copy(partition.BaseModel.Copy(0))
		follower.SetLeading(false)
		p.publish(5)
		p.publish(6)
		follower.ApplyNote(0, note)
		follower.SetLeading(true)
		p.run(t, 5, untouched)
		if got, want := p.relay.Copy(partition.BaseModel.Copy(0)).Digest(row.Range{}), follower.Digest(row.Range{}); got != want {
			t.Errorf("the region's rows digest to %x, not %x", got, want)
		}
	})
}
