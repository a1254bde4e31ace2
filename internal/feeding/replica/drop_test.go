package replica_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// The relay has heard of a drop from another sender, and so ignores the rows of that table which this one still has.
func TestASenderThatIsBehindADropCodesAgainstNoRowThatItsReceiverIgnored(t *testing.T) {
	for _, dropped := range []row.Version{0, 100} {
		p := newPair(t)
		var log strings.Builder
		p.relay.Copy(partition.BaseModel.Copy(0)).Log = slog.New(slog.NewTextHandler(&log, nil))
		p.relay.Copy(partition.BaseModel.Copy(0)).DropTable(items, dropped)
		for version := range row.Version(3) {
			p.publish(5 + version)
			p.run(t, 30, untouched)
		}
		if frontier := p.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Frontier; frontier != 7 {
			t.Fatalf("the relay's frontier is %d, not 7", frontier)
		}
		if strings.Contains(log.String(), coding.ErrBase.Error()) {
			t.Fatalf("with a drop at %d, the relay logged %q", dropped, log.String())
		}
	}
}

// No sender should pass a drop without ending its session. If one does, the rows that were skipped must come again.
func TestRowsThatAreNewerThanADropArriveThoughTheirSenderNeverTellsOfIt(t *testing.T) {
	p := newPair(t)
	relay := p.relay.Copy(partition.BaseModel.Copy(0))
	relay.DropTable(items, 100)
	for _, version := range []row.Version{5, 101} {
		p.publish(version)
		p.run(t, 30, untouched)
	}
	rows := relay.Partition.Rows
	if _, present := rows.Table(items).Find(1); !present || rows.Frontier != 101 {
		t.Errorf("the relay's frontier is %d, and that it has the row of version 101 is %v", rows.Frontier, present)
	}
}

func TestADropIsLogged(t *testing.T) {
	p := newPair(t)
	relay, restarted := p.relay.Copy(partition.BaseModel.Copy(0)), newPair(t).relay.Copy(partition.BaseModel.Copy(0))
	relay.StartLog()
	replay := func(wantRow bool) {
		t.Helper()
		batches, complete := relay.TakeLog()
		if err := replayAll(restarted, batches); err != nil || !complete {
			t.Fatalf("the log has stopped (%v)", err)
		}
		if _, present := restarted.Partition.Rows.Table(items).Find(1); present != wantRow {
			t.Errorf("that the replayed copy has the row is %v", present)
		}
	}
	p.publish(5)
	p.run(t, 30, untouched)
	replay(true)
	relay.DropTable(items, 100)
	replay(false)
	p.publish(101)
	p.run(t, 30, untouched)
	replay(true)
}
