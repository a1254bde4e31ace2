package intake

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestGroupsShareAQuestionOnlyIfTheyWereLedWhenItWasAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared openings
		var asked atomic.Int32
		answered := make(chan error)
		defer close(answered)
		ask := func() error {
			asked.Add(1)
			return <-answered
		}
		before, after := map[uint32]uint64{1: 5, 2: 7}, map[uint32]uint64{1: 5, 2: 8}
		for i, step := range []struct {
			group uint32
			terms map[uint32]uint64
			want  int32
		}{{1, before, 1}, {2, before, 1}, {1, after, 1}, {2, after, 2}} {
			go shared.check(t.Context(), opening{writer: "trainer", epoch: 3}, step.group, step.terms, ask)
			synctest.Wait()
			if asked.Load() != step.want {
				t.Errorf("step %d: group 0 was asked %d times, want %d", i, asked.Load(), step.want)
			}
		}
	})
}

// nodeInTerms is a Node that can only say in which terms it leads.
type nodeInTerms struct {
	Node
	terms map[uint32]uint64
}

func (n *nodeInTerms) Terms() map[uint32]uint64 { return n.terms }

// Group 0's answer may be held up on its way, while the writer is replaced and the group is overridden.
func TestGroupZerosWordOnAnOpeningIsGoodForOneTerm(t *testing.T) {
	type terms = map[uint32]uint64
	for name, c := range map[string]struct {
		before, after terms
		want          error
	}{
		"one term":          {terms{1: 5}, terms{1: 5, 2: 9}, nil},
		"a new term":        {terms{1: 5}, terms{1: 6}, group.ErrNotLeader},
		"it began to lead":  {terms{}, terms{1: 6}, group.ErrNotLeader},
		"it ceased to lead": {terms{1: 5}, terms{}, group.ErrNotLeader},
	} {
		node := &nodeInTerms{terms: c.before}
		s := Service{node: node}
		if err := s.withinOneTerm(1, func() error { node.terms = c.after; return nil }); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
