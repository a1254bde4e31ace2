package record

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// story tells what happens to one row. Times are in seconds, and the bound is 100.
type story struct {
	*testing.T
	record *Record
}

func newStory(t *testing.T) story {
	return story{t, New(1, Options{Bound: 100 * time.Second, Errors: noErrors})}
}

func noErrors(int, []byte, bool) tally.Errors { return tally.Errors{} }

func seconds(n int) time.Duration { return time.Duration(n) * time.Second }

func bytesOf(value string) []byte {
	if value == "" {
		return nil
	}
	return []byte(value)
}

func (s story) send(at int, value string) {
	s.record.HandOver(0, seconds(at))
	s.record.Begin(0, seconds(at))
	s.record.Send(0, bytesOf(value))
}

func (s story) settle(at int, version uint64) []Finding {
	s.Helper()
	outcome := s.record.Settle(0, version, seconds(at))
	if outcome.Broken != nil {
		s.Fatal(outcome.Broken)
	}
	return outcome.Findings
}

// publish sends a value, or "" for a delete. Version zero is a timeout.
func (s story) publish(at int, value string, version uint64) {
	s.send(at, value)
	s.settle(at, version)
}

func answer(host uint32, sent, received int, value string, version uint64) Answer {
	return Answer{Host: host, Version: version, Value: bytesOf(value), Sent: seconds(sent), Received: seconds(received)}
}

func (s story) expect(a Answer, staleness int, broken ...tally.Promise) {
	s.Helper()
	finding, judged := s.record.Check(a)
	if !judged {
		s.Fatal("the answer was not judged")
	}
	s.expectFinding(finding, staleness, broken...)
}

func (s story) expectFinding(v Finding, staleness int, broken ...tally.Promise) {
	s.Helper()
	same := slices.EqualFunc(v.Broken, broken, func(b Breach, p tally.Promise) bool { return b.Promise == p })
	if v.Staleness != seconds(staleness) || !same {
		s.Errorf("stale by %v and broke %v, want %ds and %v", v.Staleness, v.Broken, staleness, broken)
	}
}

func TestStalenessRunsFromTheFirstNewerValue(t *testing.T) {
	s := newStory(t)
	s.publish(10, "a", 1)
	s.record.HandOver(0, seconds(15)) // This value is overtaken before it can be sent.
	s.publish(20, "b", 2)
	s.publish(30, "c", 3)
	s.expect(answer(1, 40, 41, "", 0), 31)
	s.expect(answer(2, 40, 41, "a", 1), 26)
	s.expect(answer(3, 40, 41, "b", 2), 11)
	s.expect(answer(4, 40, 41, "c", 3), 0)
	s.expect(answer(5, 28, 29, "b", 2), 0)
}

func TestTheBoundRunsFromPublication(t *testing.T) {
	s := newStory(t)
	s.publish(0, "a", 1)
	s.send(10, "b")
	s.settle(50, 2)
	s.expect(answer(1, 150, 170, "a", 1), 160)
	s.expect(answer(1, 151, 151, "a", 1), 141, tally.Fresh)
}

func TestNotFoundIsTrueOverASpanOfVersions(t *testing.T) {
	s := newStory(t)
	s.publish(10, "a", 10)
	s.publish(20, "", 20)
	s.publish(30, "b", 30)
	for version, staleness := range map[uint64]int{0: 30, 9: 30, 20: 10, 29: 10} {
		s.expect(answer(uint32(version), 40, 40, "", version), staleness)
	}
	for _, version := range []uint64{10, 19, 30, 99} {
		s.expect(answer(uint32(version), 40, 40, "", version), 900, tally.Published)
	}
	s.expect(answer(1, 40, 40, "a", 11), 900, tally.Published)
}

func TestOnlyOrderedLookupsOnOneHostAreCompared(t *testing.T) {
	s := newStory(t)
	for version, value := range []string{"a", "b", "c"} {
		s.publish(0, value, uint64(version+1))
	}
	s.expect(answer(1, 1, 2, "b", 2), 2)
	s.expect(answer(1, 3, 5, "c", 3), 0)
	s.expect(answer(2, 6, 7, "a", 1), 7)
	s.expect(answer(1, 4, 7, "b", 2), 7)
	s.expect(answer(1, 4, 7, "a", 1), 7, tally.Forward)
	s.expect(answer(1, 6, 7, "b", 2), 7, tally.Forward)
}

func TestAnAnswerMayOvertakeItsAcknowledgement(t *testing.T) {
	s := newStory(t)
	s.send(10, "a")
	for host, a := range []Answer{answer(0, 11, 12, "a", 5), answer(1, 11, 12, "a", 6), answer(2, 11, 12, "", 4), answer(3, 11, 12, "", 5)} {
		if _, judged := s.record.Check(a); judged {
			t.Fatalf("host %d was judged before the acknowledgement", host)
		}
	}
	findings := s.settle(60, 5)
	s.expectFinding(findings[0], 0)
	s.expectFinding(findings[1], 900, tally.Published)
	s.expectFinding(findings[2], 2)
	s.expectFinding(findings[3], 900, tally.Published)
	// A host had the value at 12, so it was published by then and not only at 60.
	s.expect(answer(2, 113, 113, "", 4), 103, tally.Fresh)
}

func TestATimedOutPublishBindsOnceItIsSeen(t *testing.T) {
	s := newStory(t)
	s.publish(0, "a", 10)
	s.publish(10, "b", 0)
	s.expect(answer(1, 500, 500, "a", 10), 490)
	s.expect(answer(2, 500, 500, "b", 10), 900, tally.Published)
	s.expect(answer(3, 500, 500, "b", 15), 0)
	s.expect(answer(4, 500, 500, "b", 16), 900, tally.Published)
	s.expect(answer(1, 601, 601, "a", 10), 591, tally.Fresh)
}

func TestATimedOutPublishMayNotLandAfterALaterOne(t *testing.T) {
	s := newStory(t)
	s.publish(10, "a", 0)
	s.publish(20, "b", 20)
	s.expect(answer(1, 30, 30, "a", 21), 900, tally.Published)
	s.expect(answer(2, 30, 30, "a", 19), 10)
}

func TestARetryDoesNotMakeItsFirstTryStale(t *testing.T) {
	s := newStory(t)
	s.publish(10, "a", 0)
	s.record.Begin(0, seconds(20))
	s.record.Send(0, []byte("a"))
	s.settle(20, 20)
	s.expect(answer(1, 30, 30, "a", 10), 0)
	if s.record.IsLast(0, 10, []byte("a")) || !s.record.IsLast(0, 20, []byte("a")) {
		t.Error("only the retry is the last state")
	}
}

func TestHistoryIsBoundedAndWhatItForgotIsTooOld(t *testing.T) {
	s := newStory(t)
	for at := 1; at <= 10_000; at++ {
		s.publish(at, "a", uint64(at))
		s.expect(answer(1, at, at, "a", uint64(at)), 0)
	}
	if h := &s.record.stripes[0]; len(h.states.of(0)) > 500 || len(h.sightings.of(0)) > keptSightings {
		t.Errorf("%d states and %d sightings are kept", len(h.states.of(0)), len(h.sightings.of(0)))
	}
	s.expect(answer(2, 10_000, 10_000, "a", 9_899), 100)
	s.expect(answer(3, 10_000, 10_000, "a", 5), 900, tally.Fresh)
}

// Hosts answer with any of a row's last few versions, to lookups that take up to five
// seconds. A record that is told the horizon must accuse exactly those that one accuses
// which forgets nothing, and end up smaller.
func TestForgettingSightingsChangesNoFinding(t *testing.T) {
	const rows, hosts, longest = 4 * leastStripes, 5, 5
	options := Options{Errors: noErrors}
	told, untold, random := New(rows, options), New(rows, options), rand.New(rand.NewPCG(1, 1))
	backward := 0
	for now := longest; now < 100; now++ {
		told.Advance(seconds(now - longest))
		for range rows * hosts / 2 {
			a := answer(random.Uint32N(hosts), now-random.IntN(longest+1), now, "", uint64(now/2+random.IntN(4)))
			a.Row = random.IntN(rows)
			got, _ := told.Check(a)
			if want, _ := untold.Check(a); !slices.Equal(got.Broken, want.Broken) {
				t.Fatalf("%+v broke %v, want %v", a, got.Broken, want.Broken)
			}
			backward += len(got.Broken)
		}
	}
	size := func(r *Record) (sightings int) {
		for row := range rows {
			h := r.lock(row)
			sightings += len(h.sightings.of(h.at))
			h.Unlock()
		}
		return sightings
	}
	if backward < rows || size(told) >= size(untold) {
		t.Errorf("%d answers went backward, and %d of %d sightings were kept", backward, size(told), size(untold))
	}
}

func TestListsKeepTheirItemsThroughMoves(t *testing.T) {
	const count = 50
	l, want, random := newLists(count, 0), make([][]int, count), rand.New(rand.NewPCG(1, 1))
	for list := range want {
		want[list] = []int{0}
	}
	for item := range 5000 {
		list := random.IntN(1 + random.IntN(count))
		position := random.IntN(len(want[list]) + 1)
		l.insert(list, position, item, func(items []int) []int { return items })
		want[list] = slices.Insert(want[list], position, item)
		for list := range want {
			if !slices.Equal(l.of(list), want[list]) {
				t.Fatalf("after item %d, list %d is %v, want %v", item, list, l.of(list), want[list])
			}
		}
	}
}

func TestOnlyAResumeLetsARowBeShownUnderALaterEra(t *testing.T) {
	s := newStory(t)
	s.publish(1, "old", 10)
	s.publish(2, "new", 20)
	isSound := func(version uint64, value string) bool {
		finding, _ := s.record.Check(Answer{Version: version, Value: bytesOf(value), Host: rand.Uint32()})
		return len(finding.Broken) == 0
	}
	if isSound(perEra+30, "new") {
		t.Error("a version is raised with no resume")
	}
	s.record.ExpectResume()
	if !isSound(perEra+30, "new") || !s.record.IsLast(0, perEra+30, bytesOf("new")) {
		t.Error("the resume's version is refused")
	}
	if isSound(perEra+30, "old") || isSound(30, "new") || isSound(2*perEra, "new") {
		t.Error("an old value, or a version that no resume explains, passes")
	}
}

func TestALossOrAStepBackwardIsCaughtAfterAResume(t *testing.T) {
	const resumed = perEra + 30
	s := newStory(t)
	s.publish(10, "old", 10)
	s.record.ExpectResume()
	s.expect(answer(1, 20, 20, "old", resumed), 0)
	s.expect(answer(1, 21, 21, "old", 10), 0, tally.Forward)
	s.publish(30, "new", resumed+10)
	s.expect(answer(2, 40, 40, "old", resumed+20), 900, tally.Published)
	s.expect(answer(3, 140, 140, "old", resumed), 110, tally.Fresh)
	if s.record.IsLast(0, resumed+20, bytesOf("old")) {
		t.Error("a host that has lost the last publish has converged")
	}
}

// A rollback's rows are read back from the origin. If a resume comes between, that shows them under its own version.
func TestARowThatIsSettledWithNoVersionTakesThatOfAHostFromBeforeAResume(t *testing.T) {
	for settled, want := range map[uint64]bool{perEra + 30: false, 0: true} {
		s := newStory(t)
		s.publish(1, "bad", 10)
		s.record.Begin(0, 2)
		s.record.Send(0, bytesOf("restored"))
		s.record.ExpectResume()
		s.record.Settle(0, settled, 3)
		isSound := func(version uint64, value string) bool {
			finding, _ := s.record.Check(Answer{Version: version, Value: bytesOf(value), Host: rand.Uint32()})
			return len(finding.Broken) == 0
		}
		if isSound(20, "restored") != want || !isSound(perEra+30, "restored") || isSound(perEra+30, "bad") {
			t.Errorf("settled at %d, it is misjudged", settled)
		}
	}
}
