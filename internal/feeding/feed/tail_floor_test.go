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

// The tail leaves a row's first change to its second. The backlog must then hold the frontier below both.
func TestATailThatIsGivenUpPromisesNoChangeThatItLeftOut(t *testing.T) {
	r := newPairedRegion(t)
	r.host.close()
	r.publish()
	filled := r.beginFill(r.host.to, halfOfAFill)
	r.publish()
	second := r.relay.log.End()
	r.publish()
	filled.passChanges(second)
	r.now += 2 * keepFor // the receiver is paused
	if r.publish(); filled.sender.sendsTail() {
		t.Fatal("the tail goes on")
	}
	filled.drain()
}

// The second change comes in no block, as the rows of a refill do, and is recorded with a floor above the first.
func TestATailPromisesNoChangeThatItLeftToTheBacklog(t *testing.T) {
	r := newPairedRegion(t)
	filled := r.beginFill(newDeltaPair(t).to, halfOfAFill)
	r.publish()
	table := r.relay.Rows.Table(deltaTable)
	for id := range uint64(deltaRows) {
		r.relay.Merge(table, row.Row{Key: deltaTable.Key(id), Version: r.version + 1, Value: make([]byte, deltaTable.Width())}, Arrival{})
	}
	filled.drain()
}
