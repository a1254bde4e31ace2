package feed

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/coding"
	"github.com/larkfeed/freshet/internal/frontier"
	"github.com/larkfeed/freshet/internal/priority"
	"github.com/larkfeed/freshet/internal/row"
	"github.com/larkfeed/freshet/internal/rowset"
)

// compare opens a session with a receiver, and stops before any row is sent.
func (p deltaPair) compare(to *Partition) {
	receiver, request := to.Subscribe()
	sender, err := p.feed.Open(0, request)
	for err == nil && sender.Comparing() {
		message := sender.Next(0, Pace{Bytes: 6 << 10, BytesPerSecond: math.Inf(1)}, new(Scratch), nil)[0]
		reply, refusal := receiver.Handle(Context{Decoder: new(coding.Decoder)}, message)
		if err = refusal; reply != nil {
			err = sender.HandleDifferences(0, reply)
		}
	}
	if err != nil {
		p.Fatal(err)
	}
}

func TestWhatOneReceiversFrontierImpliedIsNotBelievedOfTheNext(t *testing.T) {
	p := newDeltaPair(t)
	for version := row.Version(1); version <= 2; version++ {
		p.train(p.from, 0, version, 0.1)
		p.from.Rows.Frontier = version
	}
	p.train(p.to, 0, 1, 0.1)
	p.to.Rows.Frontier = 1
	p.compare(p.to)
	if got := p.feed.Frontier(); got != 1 {
		t.Fatalf("a receiver at 1 may be told %d", got)
	}
	empty := NewPartition(rowset.New(), frontier.NewTimeline(time.Second), priority.NewPlanner(time.Minute, 0), new(Memory))
	defer empty.Close()
	p.compare(empty)
	if got := p.feed.Frontier(); got != 0 {
		t.Fatalf("an empty receiver may be told %d", got)
	}
}

func TestATombstoneBelowTheHorizonHidesNoLaterRow(t *testing.T) {
	p := newDeltaPair(t)
	key := deltaTable.Key(0)
	// The sender saw the row deleted at 1. It caught up by absence, and so never
	// saw it created at 2 and deleted at 3. The receiver stopped at 2.
	p.from.Merge(p.from.Rows.Table(deltaTable), row.Row{Key: key, Version: 1}, Arrival{})
	p.train(p.to, 0, 2, 0.1)
	p.from.Rows.Horizon, p.to.Rows.Frontier = 3, 2
	p.session(3)
	if held := p.to.Rows.Get(p.to.Rows.Table(deltaTable), key); !held.Deleted() {
		t.Errorf("the receiver still has the row, at version %d", held.Version)
	}
}
