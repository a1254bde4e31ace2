package priority

import (
	"testing"
)

// countedLooks counts how often a calendar asks for a row's key, which it does for each entry that comes first.
type countedLooks struct {
	keyed
	looks *int
}

func (c countedLooks) key(ticket Ticket) (int64, bool) {
	*c.looks++
	return c.keyed.key(ticket)
}

// That happens whenever `auto` first chooses a grid, or a budget is raised.
func TestABacklogWhoseLinkGainsRoomDrainsWithLittleWork(t *testing.T) {
	trial := newTrial(reference("reference", nil), Priority, 4*partitionRows, 1)
	queue, looks := trial.queue.(*scheduler), 0
	for trial.second < 40 {
		trial.advance(true, false)
	}
	waiting := queue.count
	queue.turns.owner = countedLooks{queue.turns.owner, &looks}
	trial.budget = 3
	for queue.count > 0 {
		looks = 0
		trial.advance(true, false)
		if looks > 2*waiting || trial.second > 200 {
			t.Fatalf("second %d took %d looks, for a backlog that had %d rows at most", trial.second, looks, waiting)
		}
	}
}
