package record

import (
	"testing"

	"github.com/larkfeed/freshet/lab/tally"
)

func newRoundedStory(t *testing.T) story {
	s := newStory(t)
	s.record.options.KeepsVersion = func(int) bool { return true }
	return s
}

func (s story) expectBreach(at int, value string, version uint64, promise tally.Promise) {
	s.Helper()
	s.send(at, value)
	if broken := s.record.Settle(0, version, seconds(at)).Broken; broken == nil || broken.Promise != promise {
		s.Errorf("%q at version %d broke %v, want %s", value, version, broken, promise)
	}
}

func TestAnUnchangedValueSupersedesNothing(t *testing.T) {
	s := newRoundedStory(t)
	s.publish(10, "a", 1)
	s.publish(20, "a", 1)
	s.publish(30, "a", 0)
	s.expect(answer(1, 500, 500, "a", 1), 0)
	s.publish(510, "b", 2)
	s.expect(answer(1, 520, 520, "a", 1), 10)
}

func TestAHandOverDuringAnUnchangedPublishStillCounts(t *testing.T) {
	s := newRoundedStory(t)
	s.publish(10, "a", 1)
	s.send(20, "a")
	s.record.HandOver(0, seconds(21))
	s.settle(22, 1)
	s.expect(answer(1, 30, 30, "a", 1), 9)
}

func TestOnlyAnUnchangedValueKeepsItsVersion(t *testing.T) {
	s := newRoundedStory(t)
	s.publish(10, "a", 1)
	s.expectBreach(20, "a", 2, tally.Unchanged)
	s.expectBreach(30, "b", 2, tally.Forward)

	exact := newStory(t)
	exact.publish(10, "a", 1)
	exact.expectBreach(20, "a", 1, tally.Forward)
}

func TestAfterAFailedPublishTheOldValueMayOrMayNotBeAChange(t *testing.T) {
	for _, version := range []uint64{1, 3} {
		s := newRoundedStory(t)
		s.publish(10, "a", 1)
		s.publish(20, "b", 0)
		s.publish(30, "a", version)
		s.expect(answer(1, 40, 40, "a", version), 0)
		if version == 1 {
			s.expect(answer(2, 40, 40, "b", 2), 900, tally.Published)
		} else {
			s.expect(answer(2, 40, 40, "b", 2), 10)
		}
	}
}

func TestARetryKeepsTheVersionAtWhichItsFirstTryWasServed(t *testing.T) {
	s := newRoundedStory(t)
	s.publish(10, "a", 0)
	s.expect(answer(1, 15, 15, "a", 7), 0)
	s.publish(20, "a", 7)
	if !s.record.IsLast(0, 7, []byte("a")) {
		t.Error("the first try is not the last state")
	}
}
