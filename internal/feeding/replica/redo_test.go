package replica_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// logged is a relay that keeps a log, and another that has its checkpoint and replays that log.
type logged struct {
	*pair
	t         *testing.T
	restarted *pair
}

func startLogging(t *testing.T, p *pair) logged {
	l, id := logged{p, t, newPair(t)}, partition.BaseModel.Copy(0)
	var image bytes.Buffer
	p.relay.Copy(id).StartLog()
	if _, err := p.relay.Copy(id).Save(&image); err != nil {
		t.Fatal(err)
	}
	p.relay.Copy(id).LogBlocks()
	if err := l.restarted.relay.Copy(id).Load(0, &image); err != nil {
		t.Fatal(err)
	}
	return l
}

func replayAll(to interface{ Replay([]byte) error }, batches [][][]byte) error {
	for _, batch := range batches {
		if err := to.Replay(slices.Concat(batch...)); err != nil {
			return err
		}
	}
	return nil
}

func (l logged) replay() {
	l.t.Helper()
	id := partition.BaseModel.Copy(0)
	batches, complete := l.relay.Copy(id).TakeLog()
	if err := replayAll(l.restarted.relay.Copy(id), batches); err != nil || !complete {
		l.t.Fatalf("the log has stopped (%v)", err)
	}
}

// publishAndCompare checks that the log leads to just what the origin has, after one more publish.
func (l logged) publishAndCompare(version row.Version) {
	l.t.Helper()
	id := partition.BaseModel.Copy(0)
	l.origin.Copy(id).Commit(l.now, version, []exporter.Write{{Table: items, Key: 4, Value: []byte{77, 0, 0, 0}}})
	l.runConfirmed(l.t, 30)
	l.replay()
	want, got := l.origin.Copy(id).Partition.Rows, l.restarted.relay.Copy(id).Partition.Rows
	if got.Frontier != version || got.Restamped != want.Restamped || got.Damaged() {
		l.t.Errorf("the log leads to frontier %d and override %d, not %d and %d", got.Frontier, got.Restamped, version, want.Restamped)
	}
	for _, table := range []row.Table{items, layers} {
		for key := range row.Key(6) {
			ours, theirs := got.Get(got.Table(table), key), want.Get(want.Table(table), key)
			if !bytes.Equal(ours.Value, theirs.Value) || !theirs.Deleted() && ours.Version != theirs.Version {
				l.t.Errorf("the log leads to %v, and the origin has %v", ours, theirs)
			}
		}
	}
}

func TestARelaysLogGoesOnThroughARepair(t *testing.T) {
	l := startLogging(t, fedPair(t))
	l.plant(5 | highBit)
	if _, err := l.relay.Copy(partition.BaseModel.Copy(0)).Save(new(bytes.Buffer)); err == nil {
		t.Fatal("the damage was not found")
	}
	l.replay()
	l.runConfirmed(t, 5)
	l.expectRepaired(t)
	l.publishAndCompare(12)
}

func TestARelaysLogGoesOnThroughAnAudit(t *testing.T) {
	for _, version := range []row.Version{7, 4} {
		p := fedPair(t)
		p.plant(version) // before the checkpoint, so the log must mend that too
		l := startLogging(t, p)
		p.origin.Copy(partition.BaseModel.Copy(0)).Audit()
		p.runConfirmed(t, 5)
		p.expectRepaired(t)
		l.publishAndCompare(12)
	}
}

func TestARelaysLogGoesOnThroughAnOverride(t *testing.T) {
	const override = 1_000_000
	l := startLogging(t, fedPair(t))
	origin := l.origin.Copy(partition.BaseModel.Copy(0))
	origin.SetHistory(history.History{Restamped: override}, false)
	origin.CommitOverride(override)
	l.runConfirmed(t, 30)
	l.publishAndCompare(override + 1)
}

// A refill merges the rows that the sender has vouched for one by one, as fill does.
func TestARelaysLogGoesOnThroughARefill(t *testing.T) {
	l := startLogging(t, fedPair(t))
	id, writes := partition.BaseModel.Copy(0), []exporter.Write{{Table: items, Key: 5, Value: []byte{10, 0, 0, 0}}}
	l.origin.Copy(id).Commit(l.now, 10, writes)
	fill(l.relay.Copy(id), 10, writes)
	l.publishAndCompare(12)
}
