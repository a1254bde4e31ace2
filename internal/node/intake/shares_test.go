package intake

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/knownbug"
)

// agreeable is a node that passes every check. No rounds run, so its groups answer only when a test has them do so.
type agreeable struct{ tableless }

func (agreeable) CheckGroup(uint32) error                 { return nil }
func (agreeable) CheckNotBehind(time.Duration, int) error { return nil }
func (agreeable) Now() time.Time                          { return time.Now() }
func (agreeable) NoteLatency(time.Duration)               {}

func newStuckService(groups int) *Service {
	return New(agreeable{}, nil, nil, partition.Shape{Groups: groups, Partitions: groups}, nil)
}

// commit answers all that is in a group's queue, and returns how many proposals those were.
func commit(s *Service, number int) int {
	q := &s.rounds.queues[number]
	q.mu.Lock()
	waiting := q.waiting
	q.waiting, q.bytes = nil, 0
	q.mu.Unlock()
	for _, p := range waiting {
		p.done(ledger.Outcome{Version: 1})
	}
	return len(waiting)
}

func ofAMegabyte(number int) proposal {
	return proposal{group: number, entry: []byte{0}, unpackedBytes: 1<<20 - requestOverhead, done: func(ledger.Outcome) {}}
}

// fill proposes to a group until that is refused, and returns how many megabytes it took.
func fill(t *testing.T, s *Service, number int) (megabytes int) {
	t.Helper()
	for p := (&pass{Service: s, ctx: t.Context()}); ; megabytes++ {
		if err := p.propose(ofAMegabyte(number)); errors.Is(err, group.ErrBusy) {
			return megabytes
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestGroupsThatAreStuckLeaveEachOtherGroupItsShare(t *testing.T) {
	const groups = 64
	s, total := newStuckService(groups), 0
	for number := range groups {
		took := fill(t, s, number)
		if total += took; took < leastShare>>20 || number == 0 && took != 128 {
			t.Fatalf("beside %d groups that are stuck, one took %d MB", number, took)
		}
	}
	if total > mostBytes>>20 {
		t.Errorf("together they took %d MB", total)
	}
	for number := range groups {
		commit(s, number)
	}
	if took, free := fill(t, s, 1), s.intake.proposed.all.free.Load(); took != 128 || free != mostBytes-128<<20 {
		t.Errorf("once all had answered, one took %d MB, and left %d bytes", took, free)
	}
}

func TestStuckGroupsWithTheLargestLayersLeaveASoundGroupItsShare(t *testing.T) {
	if knownbug.StillFails(t, "the sound group took 0 MB") {
		return
	}
	const stuck = 8
	s := newStuckService(stuck + 1)
	for number := range stuck {
		layer := ofAMegabyte(number)
		layer.unpackedBytes = 64<<20 - requestOverhead
		_ = (&pass{Service: s, ctx: t.Context()}).propose(layer) // a fix may refuse it
	}
	if took := fill(t, s, stuck); took < leastShare>>20 {
		t.Errorf("the sound group took %d MB", took)
	}
}

func TestAllGroupsTogetherAreBounded(t *testing.T) {
	const groups = 200
	s, total := newStuckService(groups), 0
	for number := range groups {
		total += fill(t, s, number)
	}
	if total != mostBytes>>20 {
		t.Errorf("they took %d MB", total)
	}
}

func TestAStreamOfOneGroupFirstWaitsAndThenIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStuckService(2)
		fill(t, s, 0)
		waited := make(chan error, 1)
		go func() { waited <- s.intake.awaitShare(t.Context(), 0, sharedBytes/2) }()
		if time.Sleep(time.Minute); len(waited) > 0 {
			t.Fatalf("with the share full: got %v, want a wait", <-waited)
		}
		if err := s.intake.awaitShare(t.Context(), 0, 1); !errors.Is(err, group.ErrBusy) {
			t.Errorf("past the limit: got %v, want a refusal", err)
		}
		commit(s, 0)
		if err := <-waited; err != nil || s.intake.waiting.all.free.Load() != mostBytes {
			t.Errorf("got %v, and %d bytes are free", err, s.intake.waiting.all.free.Load())
		}
	})
}

// receiveOne returns once a stream has taken a request with no rows, which counts for so many bytes.
func receiveOne(t *testing.T, stream *nodeStream, number uint32, bytes int) {
	t.Helper()
	request := &freshetv1.PublishToGroupRequest{Group: number, Call: uint64(number)}
	if err := stream.receive(&Message{requests: []sizedRequest{{request, bytes}}, buffer: newBuffer(1)}); err != nil {
		t.Fatalf("the stream took nothing for group %d: %v", number, err)
	}
}

// A client sends each group up to 16 MiB, so four of them fill the stream's room.
func TestGroupsThatAreStuckDoNotStopTheirStream(t *testing.T) {
	const stuck = 6
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := newStuckService(stuck + 1)
	stream := s.newNodeStream(ctx)
	for number := range uint32(stuck + 1) {
		receiveOne(t, stream, number, 16<<20)
	}
	for number := range stuck + 1 {
		if count := commit(s, number); count != 1 {
			t.Errorf("group %d was given %d requests", number, count)
		}
	}
	if free := stream.room.free.Load(); free+stream.answeredBytes != nodeStreamBytes {
		t.Errorf("%d bytes are free, and %d will be once the answers have been sent", free, stream.answeredBytes)
	}
}

func TestARefusalForRoomFollowsTheAnswersOfItsCallAndEndsIt(t *testing.T) {
	s := newStuckService(2)
	stream := s.newNodeStream(t.Context())
	receiveOne(t, stream, 0, 1)
	filled := fill(t, s, 0)
	receiveOne(t, stream, 0, 1)
	s.intake.proposed.give(0, 64<<20)
	receiveOne(t, stream, 0, 1)
	if len(stream.answers) > 0 {
		t.Fatalf("got %v before the first request's answer", stream.answers)
	}
	if count := commit(s, 0); count != filled+1 {
		t.Errorf("%d requests were proposed behind the refused one", count-filled-1)
	}
	for i, want := range []codes.Code{codes.OK, codes.ResourceExhausted, codes.Aborted} {
		if got := codes.Code(stream.answers[i].Refusal.GetCode()); got != want {
			t.Errorf("answer %d is %v, want %v", i, got, want)
		}
	}
}

// tablesNeverCome has every request with rows wait in its checks.
type tablesNeverCome struct{ agreeable }

func (tablesNeverCome) AwaitTable(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestRequestsThatWaitInTheirChecksDoNotStopOtherGroups(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := New(tablesNeverCome{}, nil, nil, partition.Shape{Groups: 2, Partitions: 2}, nil)
	var last *nodeStream
	for range 20 {
		request := &freshetv1.PublishToGroupRequest{Rows: &freshetv1.Rows{}, Stamp: &freshetv1.Stamp{Writer: "trainer"}}
		last = s.newNodeStream(ctx)
		if err := last.receive(&Message{requests: []sizedRequest{{request, 16 << 20}}, buffer: newBuffer(1)}); err != nil {
			t.Fatal(err)
		}
	}
	if receiveOne(t, last, 1, 1); commit(s, 1) != 1 {
		t.Error("the other group's request was not proposed")
	}
	if held := s.intake.waiting.heldBy(0).Load(); held > sharedBytes/2+17<<20 {
		t.Errorf("the requests that wait hold %d bytes", held)
	}
}
