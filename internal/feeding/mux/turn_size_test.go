package mux

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

func TestOnlyASlowLinkWithAShortBacklogHasSmallTurns(t *testing.T) {
	c := New(0, Options{Partitions: 6, Target: 10 * time.Minute}, nil, func() {})
	if slow, faster := c.turnBytes(4000), c.turnBytes(100_000); slow != smallTurnBytes || faster != minTurnBytes {
		t.Errorf("with no backlog, turns have %d and %d bytes", slow, faster)
	}
	c.promisedAge = 10 * time.Minute
	if behind := c.turnBytes(4000); behind < 2*smallTurnBytes {
		t.Errorf("behind a long backlog, a turn has %d bytes", behind)
	}
}

func TestTurnsOfSeveralTablesAreNotSmall(t *testing.T) {
	c := New(0, Options{Partitions: 6, Target: 10 * time.Minute}, nil, func() {})
	var turn []*wire.Message
	for number := range uint32(3) {
		turn = append(turn, &wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{TableNumber: 1 + number}}})
	}
	c.countTables(turn)
	if bytes := c.turnBytes(4000); bytes != minTurnBytes {
		t.Errorf("a turn has %d bytes", bytes)
	}
}
