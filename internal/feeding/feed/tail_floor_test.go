package feed

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// passChanges has a fill's tail read the log up to an entry. Each hop checks its receiver's frontier after every message.
func (h *hop) passChanges(upTo uint64) {
	for h.sender.cursor.Next < upTo {
		h.turn()
	}
	if !h.sender.sendsTail() || !h.sender.hasBlocksToSend() {
		h.Fatal("the tail is not in the middle of the log")
	}
}

// The tail leaves a row's first change to its second. The session must then hold the frontier below both.
func TestATailThatIsGivenUpPromisesNoChangeThatItLeftOut(t *testing.T) {
	for name, begin := range map[string]func(*pairedRegion) *hop{
		"a fill": func(r *pairedRegion) *hop { return r.beginFill(r.host.to, halfOfAFill) },
		"a round": func(r *pairedRegion) *hop {
			host := r.join(r.relay, r.host.to)
			host.sender.leaveLog(logFull)
			for range halfOfAFill {
				host.turn()
			}
			return host
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newPairedRegion(t)
			r.host.close()
			r.publish()
			behind := begin(r)
			r.publish()
			second := r.relay.log.End()
			r.publish()
			behind.passChanges(second)
			r.now += 2 * keepFor // the receiver is paused
			if r.publish(); behind.sender.sendsTail() {
				t.Fatal("the tail goes on")
			}
			behind.drain()
		})
	}
}

// The second change comes in no block, as the rows of a refill do, and so has no entry that could send the row.
func TestATailPromisesNoChangeThatItLeftToARowInNoBlock(t *testing.T) {
	r := newPairedRegion(t)
	filled := r.beginFill(newDeltaPair(t).to, halfOfAFill)
	r.publish()
	table := r.relay.Rows.Table(deltaTable)
	for id := range uint64(deltaRows) {
		r.relay.Merge(table, row.Row{Key: deltaTable.Key(id), Version: r.version + 1, Value: make([]byte, deltaTable.Width())}, Arrival{})
	}
	filled.drain()
}
