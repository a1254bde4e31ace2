package feed

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Hot rows could fill the link. A burst of cold ones needs two thirds of it for a whole target.
func TestSpilledRowsMeetTheTarget(t *testing.T) {
	const target, step, rowsInStep, hot, cold = time.Minute, 100 * time.Millisecond, 10, 100, 4000
	for _, limit := range []int64{1 << 30, 512 << 10, 256 << 10, 64 << 10} {
		p := newDeltaPair(t)
		p.feed.Close()
		p.from.account.memory.Fixed = limit
		p.publish(0, hot+cold)
		p.feed = p.from.NewFeed(Options{Policy: priority.Priority, Delta: true})
		for slot := range p.from.Rows.Table(deltaTable).Scan(0, ^row.Key(0)) {
			p.to.Merge(p.to.Rows.Table(deltaTable), p.from.Rows.Table(deltaTable).Row(slot), Arrival{})
		}
		p.to.Rows.Advance(p.from.Rows.Frontier)
		receiver, request := p.to.Subscribe()
		sender := p.feed.Open(0, request)
		var err error
		bytes := rowsInStep * (keyAndVersionBytes + deltaTable.Width())
		pace, scratch := Pace{Bytes: bytes, BytesPerSecond: float64(bytes) / step.Seconds()}, new(Scratch)
		var oldest time.Duration
		var spilled int
		var decoder coding.Decoder
		for now := step; err == nil && now < 3*target; now += step {
			p.from.Timeline.Add(frontier.Mark{Version: p.from.Rows.Frontier, AsOf: now})
			if p.publishAt(now, 0, hot); now == target {
				p.publishAt(now, hot, cold)
			}
			for id := range uint64(hot) {
				sender.HandleRead(now, deltaTable, row.Range{Bits: 64, Prefix: uint64(deltaTable.Key(id))}, 10)
			}
			for _, message := range sender.Next(now, pace, scratch, nil) {
				reply, refusal := receiver.Handle(Context{Now: now, Decoder: &decoder}, message)
				if err = refusal; reply != nil {
					err = sender.HandleDifferences(now, reply)
				}
			}
			p.from.Settle(p.from.Timeline.VersionAt(now - target))
			oldest, spilled = max(oldest, now-p.from.Timeline.AsOf(p.feed.Frontier())), max(spilled, p.feed.Spilled())
		}
		if err != nil || oldest > target || (spilled > 0) != (limit < 1<<30) {
			t.Errorf("with %d bytes, %d rows were spilled and the frontier grew %v old (%v)", limit, spilled, oldest, err)
		}
	}
}
