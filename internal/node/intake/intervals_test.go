package intake

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

func TestOnlyACrowdWaitsAndOnlyWhileItPublishes(t *testing.T) {
	var c crowd
	streams, now := make([]uint32, 1000), time.Hour
	publish := func(trainers int) time.Duration {
		for range 300 {
			now += 10 * time.Millisecond
			for i := range trainers {
				c.note(now, &streams[i])
			}
		}
		return intervalFor(c.size(now))
	}
	if alone, crowded, few := publish(1), publish(1000), publish(7); alone != 0 || crowded != longestInterval || few != 0 {
		t.Errorf("one trainer waits for %v, a thousand for %v, and then seven for %v", alone, crowded, few)
	}
	if publish(1000); intervalFor(c.size(now+2*crowdPeriod)) != 0 {
		t.Error("trainers that have gone quiet still count")
	}
}

func TestAnEpochEndsOnTheAgreedClockOrWhenSomeRequestCannotWait(t *testing.T) {
	small := group.WithChecksum([]byte{entry.KindOpen})
	for name, test := range map[string]struct {
		proposal proposal
		want     time.Duration
	}{
		"usual":          {proposal{entry: small, expires: readingAt(clock.Now() + time.Hour)}, longestInterval - time.Millisecond},
		"a full entry":   {proposal{entry: make([]byte, mergedBytes)}, 0},
		"holds a stream": {proposal{entry: small, joined: func() {}}, 0},
		"expires soon":   {proposal{entry: small}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := New(nil, nil, nil, partition.Shape{Partitions: 1, Groups: 1}, nil)
			for err := errPastDeadline; err != nil; { // on a busy machine it may expire before it is queued
				if name == "expires soon" {
					test.proposal.expires = readingAt(clock.Now() + longestInterval)
				}
				err = s.enqueue(test.proposal)
			}
			began := time.Now()
			s.rounds.awaitEnd(longestInterval, time.Unix(0, int64(1000*longestInterval+time.Millisecond)))
			if waited := time.Since(began); waited != test.want {
				t.Errorf("%s: it waited for %v, and not %v", name, waited, test.want)
			}
		})
	}
}

func TestAnEpochMakesOneEntryForEachGroupOfWhatIsStillWanted(t *testing.T) {
	r := newRounds(3)
	gone, leave := context.WithCancel(t.Context())
	dropped := 0
	for i := range 150 {
		p := proposal{group: i % 3, entry: group.WithChecksum(make([]byte, 13<<10)), caller: t.Context()}
		if i < 30 {
			p.caller, p.done = gone, func(outcome ledger.Outcome) {
				if errors.Is(outcome.Err, context.Canceled) {
					dropped++
				}
			}
		}
		r.queues[p.group].add(p)
	}
	leave()
	round, hasMore := r.take(longestInterval)
	if len(round) != 3 || hasMore || dropped != 30 {
		t.Fatalf("%d entries, more to come: %t, %d dropped", len(round), hasMore, dropped)
	}
	for _, e := range round {
		if parts := entry.Parts(e.entry[group.ChecksumBytes:]); e.err != nil || len(parts) != 40 {
			t.Errorf("an entry has %d parts (%v)", len(parts), e.err)
		}
	}
}

func TestAnOvertakenRequestShortensTheEpochsOfItsRefusalAndItsSecondCopy(t *testing.T) {
	s := New(timed{}, nil, nil, partition.Shape{Partitions: 1, Groups: 1}, nil)
	s.FollowTerms(0, map[uint32]uint64{0: 1})
	table := row.NewTable("items", row.FP32, 1)
	hot := batch.Batch{Table: table, IDs: []uint64{1}, Values: make([]byte, 4)}
	expires := readingAt(clock.Now() + time.Hour)
	lengthAfter := func(writer string) time.Duration {
		data, err := entry.AppendPublish(nil, time.Now(), entry.Stamp{Writer: writer, Epoch: 1, Sequence: 1}, hot, s.shape, 0)
		if err != nil {
			t.Fatal(err)
		}
		before := clock.Now()
		if err := s.enqueue(proposal{entry: group.WithChecksum(data), expires: expires, isFromClient: true, lifetimeMs: 3_600_001}); err != nil {
			t.Fatal(err)
		}
		return s.rounds.lengthAt(before, longestInterval)
	}
	if first, second := lengthAfter("first"), lengthAfter("second"); first != longestInterval || second != longestInterval/contestedParts {
		t.Errorf("an interval lasts %v after the first writer of a row, and %v after the one that it has overtaken", first, second)
	}
	if len(s.rounds.contested) == 0 || s.rounds.lengthAt(clock.Now()+contestedFor, longestInterval) != longestInterval {
		t.Error("the refusal waits for a whole interval, or intervals stay short")
	}
}

// timed is a node that only tells the time.
type timed struct{ Node }

func (timed) Now() time.Time { return time.Now() }
