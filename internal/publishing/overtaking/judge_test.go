package overtaking

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

var items, users = row.NewTable("items", row.FP32, 1), row.NewTable("users", row.FP32, 1)

func writes(table row.Table, ids ...uint64) batch.Batch {
	return batch.Batch{Table: table, IDs: ids, Values: make([]byte, 4*len(ids))}
}

func deletes(ids ...uint64) batch.Batch { return batch.Batch{Table: items, Deletes: ids} }

func run(first, count uint64) (ids []uint64) {
	for id := range count {
		ids = append(ids, first+id)
	}
	return ids
}

func parsed(data []byte, err error) entry.Publish {
	if err != nil {
		panic(err)
	}
	p, _ := entry.Parse(data)
	return p
}

func publishOf(writer string, sequence uint64, b batch.Batch) entry.Publish {
	return parsed(entry.EncodePublish(time.Time{}, entry.Stamp{Writer: writer, Epoch: 1, Sequence: sequence}, b, partition.Shape{Partitions: 1, Groups: 1}, 0))
}

// racetrack is a leader whose log answers at once, and its clock.
type racetrack struct {
	*Judge
	now      time.Duration
	version  row.Version
	sequence map[string]uint64
}

func newRacetrack() *racetrack {
	return &racetrack{Judge: NewJudge(), now: time.Hour, sequence: map[string]uint64{}}
}

func (v Verdict) refuses() bool { return v.Action != Log }

// send returns the request's arrival. After a refusal, the writer's next has the same sequence.
func (r *racetrack) send(writer string, b batch.Batch) (arrive func() Verdict) {
	arrival := r.sendPublish(publishOf(writer, r.sequence[writer]+1, b))
	return func() Verdict {
		verdict := arrival()
		if !verdict.refuses() {
			r.sequence[writer]++
		}
		return verdict
	}
}

func (r *racetrack) sendPublish(p entry.Publish) (arrive func() Verdict) {
	r.now += time.Millisecond
	sent := r.now
	return func() Verdict {
		r.Forget(r.now)
		verdict := r.Admit(r.now, p, sent)
		if r.version++; verdict.Answered != nil {
			verdict.Answered(r.version, nil)
		}
		return verdict
	}
}

func (r *racetrack) open(writer string) {
	r.Admit(r.now, parsed(entry.EncodeOpen(time.Time{}, entry.Stamp{Writer: writer, Epoch: 1})), 0)
}

// behind sends row 1 on a path with some delay, during which another writer publishes a batch.
func (r *racetrack) behind(delay time.Duration, theirs batch.Batch) Verdict {
	arrive := r.send("slow", writes(items, 1))
	r.send("fast", theirs)()
	r.now += delay
	return arrive()
}

func TestOnlyARequestThatMayHaveBeenOvertakenIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		delay   time.Duration
		theirs  batch.Batch
		refused bool
	}{
		"the same row":                          {time.Millisecond, writes(items, 2, 1), true},
		"a delete of that row":                  {time.Millisecond, deletes(1), true},
		"other rows":                            {time.Millisecond, writes(items, 2, 3), false},
		"very many other rows":                  {9 * time.Second, writes(items, run(2, 60_000)...), false},
		"another table":                         {time.Millisecond, writes(users, 1), false},
		"other rows that were forgotten":        {2 * keepNamesFor, writes(items, 2), true},
		"forgotten rows of a different table's": {2 * keepNamesFor, writes(users, 1), false},
	} {
		if refused := newRacetrack().behind(test.delay, test.theirs).refuses(); refused != test.refused {
			t.Errorf("behind %s, it is refused: %v", name, refused)
		}
	}

	r := newRacetrack()
	first, second := r.send("alone", writes(items, run(0, 60_000)...)), r.send("alone", writes(items, 0))
	if first().refuses() || second().refuses() {
		t.Error("a writer has overtaken itself")
	}
}

// The group takes 500,000 rows a second, and every trainer stalls for a second.
func TestACrowdThatSharesNoRowIsNeverRefused(t *testing.T) {
	r := newRacetrack()
	var stalled []func() Verdict
	for i := range uint64(1000) {
		stalled = append(stalled, r.send(fmt.Sprint("trainer-", i), writes(items, run(500*i, 500)...)))
	}
	for i, arrive := range stalled {
		if verdict := arrive(); verdict.refuses() || verdict.Ticket != 0 {
			t.Fatalf("trainer %d got %+v", i, verdict)
		}
	}
}

func TestASlowRequestIsComparedWithManyRows(t *testing.T) {
	for firstOfTheirs, want := range map[uint64]bool{3999: true, 4000: false} {
		r := newRacetrack()
		arrive := r.send("slow", writes(items, run(0, 4000)...))
		for part := range uint64(15) {
			r.send("fast", writes(items, run(firstOfTheirs+60_000*part, 60_000)...))()
		}
		r.now += 3 * time.Second
		if refused := arrive().refuses(); refused != want {
			t.Errorf("behind the rows from %d on, it is refused: %v", firstOfTheirs, refused)
		}
	}
}

// The leader cannot tell a second copy whose trainer has been killed from one whose trainer lives, so no copy lands as it is.
func TestASlowTrainerThatSharesAHotRowLandsWithItsSecondCopyAndItsTicket(t *testing.T) {
	for _, theirs := range []batch.Batch{writes(items, 1), deletes(1)} {
		for _, delay := range []time.Duration{time.Millisecond, 50 * time.Millisecond, time.Second, 15 * time.Second} {
			r := newRacetrack()
			for range 100 {
				if first := r.behind(delay, theirs); first.Action != Claim {
					t.Fatalf("on a path of %v, a first copy got %+v", delay, first)
				}
				ticket := r.version
				if second := r.behind(delay, theirs); second.refuses() || second.Ticket != ticket {
					t.Fatalf("on a path of %v, the second copy got %+v, after a claim at %d", delay, second, ticket)
				}
				r.now += time.Second
			}
		}
	}
}

func TestASecondCopyThatStalledIsRefusedAndItsPathIsLearnt(t *testing.T) {
	r := newRacetrack()
	r.behind(time.Millisecond, writes(items, 1))
	if !r.behind(2*leastPatience, writes(items, 1)).refuses() || r.behind(2*leastPatience, writes(items, 1)).refuses() {
		t.Error("the stalled copy landed, or the next one did not")
	}
}

func TestATicketExcusesNoCopyThatWasSentBeforeItAndIsNotRenewed(t *testing.T) {
	r := newRacetrack()
	first, second := r.send("killed", writes(items, 1)), r.send("killed", writes(items, 1))
	r.send("other", writes(items, 1))()
	first()
	ticket := r.version
	if verdict := second(); verdict.Action != Refuse {
		t.Errorf("a killed trainer's other copy got %+v", verdict)
	}
	if verdict := r.send("killed", writes(items, 1))(); verdict.Ticket != ticket {
		t.Errorf("a later copy got %+v, and not ticket %d", verdict, ticket)
	}
}

// The successor's first copy is overtaken by one of the killed trainer's requests. The next of those must not get in ahead of its second.
func TestARequestThatIsRefusedStillOvertakesOthers(t *testing.T) {
	r := newRacetrack()
	first, second := r.sendPublish(publishOf("killed", 1, writes(items, 1))), r.sendPublish(publishOf("killed", 2, writes(items, 2)))
	successor := r.send("successor", writes(items, 1, 2))
	if first().refuses() || !successor().refuses() || !second().refuses() {
		t.Error("the killed trainer's second request ranks above its successor")
	}
}

// A group's members are all frozen, so their clock shows no time between a request's sending and a later write.
func TestAWriteInTheMillisecondOfARequestsSendingOvertakesIt(t *testing.T) {
	r := newRacetrack()
	r.Admit(r.now, publishOf("successor", 1, writes(items, 1)), r.now)
	for range 2 {
		verdict := r.Admit(r.now, publishOf("killed", 1, writes(items, 1)), r.now)
		if !verdict.refuses() {
			t.Fatalf("it got %+v", verdict)
		}
		if verdict.Answered != nil {
			verdict.Answered(1, nil)
		}
	}
}

func (r *racetrack) sendPipeline(writer string, length int, b batch.Batch) (arrivals []func() Verdict) {
	for i := range uint64(length) {
		p := publishOf(writer, i+1, b)
		p.After = i
		arrivals = append(arrivals, r.sendPublish(p))
	}
	return arrivals
}

func countActions(arrivals []func() Verdict) map[Action]int {
	counts := map[Action]int{}
	for _, arrive := range arrivals {
		counts[arrive().Action]++
	}
	return counts
}

func TestAWholePipelineGetsPastAHotRowWithItsSecondCopies(t *testing.T) {
	r := newRacetrack()
	for _, want := range []Action{Claim, Log} {
		arrivals := r.sendPipeline("slow", 64, writes(items, 1))
		r.send("fast", writes(items, 1))()
		if counts := countActions(arrivals); counts[want] != 64 {
			t.Fatalf("want action %d for all, and got %v", want, counts)
		}
	}
}

func TestALongPipelineClaimsOnlySoManyRows(t *testing.T) {
	r := newRacetrack()
	arrivals := r.sendPipeline("slow", 8, writes(items, run(0, mostRowsBehind/2)...))
	r.send("fast", writes(items, 1))()
	if counts := countActions(arrivals); counts[Claim] != 3 || counts[Refuse] != 5 {
		t.Errorf("the actions were %v", counts)
	}
}

// A plain Publish repeats its parts for all groups until all pass at once. Groups that took turns at refusing would starve it.
func TestARepeatOfASecondCopyThatHasLandedIsNotRefused(t *testing.T) {
	r := newRacetrack()
	for copies := range 4 {
		arrive := r.sendPublish(publishOf("slow", 1, writes(items, 1)))
		r.send("fast", writes(items, 1))()
		if refused := arrive().refuses(); refused != (copies == 0) {
			t.Errorf("copy %d is refused: %v", copies+1, refused)
		}
	}
}

func TestTheFloorPassesOnlyTicketsThatAreSpentOrHaveLapsed(t *testing.T) {
	r := newRacetrack()
	killed := r.send("killed", writes(items, 1))
	r.behind(time.Millisecond, writes(items, 1))
	spent := r.version
	killed()
	unused := r.version
	expect := func(want row.Version) {
		t.Helper()
		if floor := r.Forget(r.now); floor != want {
			t.Errorf("the floor is %d, want %d", floor, want)
		}
	}
	expect(spent)
	r.behind(time.Millisecond, writes(items, 1))
	expect(unused)
	r.now += 2 * leastPatience
	expect(unused + 1)
}

func TestARequestWhoseTicketTheMembersHaveLetLapseGetsAnother(t *testing.T) {
	r := newRacetrack()
	r.behind(time.Millisecond, writes(items, 1))
	r.now += time.Millisecond
	r.Admit(r.now, publishOf("slow", 1, writes(items, 1)), r.now).Answered(0, ErrLapsed)
	if verdict := r.behind(time.Millisecond, writes(items, 1)); verdict.Action != Claim {
		t.Errorf("it got %+v", verdict)
	}
}

// An import, or a mirror that resumes, publishes only the rows that it finds different.
var comparisons = map[string]func(r *racetrack) Barrier{
	"an opening and a read": func(r *racetrack) Barrier {
		r.open(fmt.Sprint("import at ", r.now))
		return r.BeginRead(r.now, items)
	},
	"a comparison": func(r *racetrack) Barrier { return r.Compare(r.now, items) },
}

func TestABarrierShutsOutEarlierRequestsEvenWithATicket(t *testing.T) {
	for name, compare := range comparisons {
		r := newRacetrack()
		r.behind(time.Second, writes(items, 1))
		ticketed, plain, ofUsers := r.send("slow", writes(items, 1)), r.send("other", writes(items, 2)), r.send("third", writes(users, 1))
		if compare(r) != Raised || r.BeginRead(r.now, items) != Standing {
			t.Errorf("%s: it raises no barrier, or each read does", name)
		}
		if !ticketed().refuses() || !plain().refuses() || ofUsers().refuses() {
			t.Errorf("%s: a request from before it landed, or one for another table did not", name)
		}
	}
}

func TestConstantComparisonsStarveNoSlowTrainerAndWaitOnlyBrieflyForADeadOne(t *testing.T) {
	for name, compare := range comparisons {
		for _, isKilled := range []bool{false, true} {
			r := newRacetrack()
			for copies := range 3 {
				arrive := r.send("slow", writes(items, 1))
				if isDeferred := compare(r) == Deferred; isDeferred != (copies == 2) {
					t.Fatalf("%s during copy %d is deferred: %v", name, copies+1, isDeferred)
				}
				if r.now += 100 * time.Millisecond; isKilled && copies == 2 {
					r.now += 2 * leastRightOfWay
				} else if refused := arrive().refuses(); refused != (copies < 2) {
					t.Fatalf("%s: copy %d is refused: %v", name, copies+1, refused)
				}
			}
			if compare(r) != Raised {
				t.Errorf("%s still waits", name)
			}
		}
	}
}

func TestTrainersThatOpenTogetherSendTheirFirstBatchesOnce(t *testing.T) {
	r := newRacetrack()
	for i := range uint64(1000) {
		arrive := r.send(fmt.Sprint("trainer-", i), writes(items, i))
		if r.open(fmt.Sprint("trainer-", i+1)); arrive().refuses() {
			t.Fatalf("the first batch of trainer %d was refused", i)
		}
	}
}

func TestTheRecordAgreesWithAPlainList(t *testing.T) {
	t.Run("it keeps every row", func(t *testing.T) { compareWithAPlainList(t, recentRows{keepFor: time.Hour}) })
	t.Run("it forgets, and its rows' numbers wrap round", func(t *testing.T) {
		compareWithAPlainList(t, recentRows{keepFor: 250 * time.Millisecond, first: math.MaxUint32 - 100_000})
	})
}

func compareWithAPlainList(t *testing.T, record recentRows) {
	type named struct {
		request
		at  time.Duration
		ids []uint64
	}
	random := rand.New(rand.NewPCG(1, 2))
	var all []named
	outcomes := map[bool]int{}
	for now := time.Second; now < 2*time.Second; now += time.Duration(random.IntN(2)) * time.Millisecond {
		writer, ids := fmt.Sprint(random.IntN(3)), run(random.Uint64N(50_000), 1+random.Uint64N(300))
		r := request{publishOf(writer, 1, writes([]row.Table{items, users}[random.IntN(2)], ids...)), writerInEpoch{writer, 1}, now - time.Duration(random.IntN(200))*time.Millisecond}
		want := slices.ContainsFunc(all, func(o named) bool {
			return o.at >= r.sent && o.writer != r.writer && o.Table == r.Table && o.ids[0] <= ids[len(ids)-1] && ids[0] <= o.ids[len(o.ids)-1]
		})
		if got := record.overtook(r); got != want {
			t.Fatalf("at %v it says %v", now, got)
		}
		outcomes[want]++
		record.add(now, r)
		record.forget(now)
		all = append(all, named{r, now, ids})
	}
	if outcomes[true] < 100 || outcomes[false] < 100 {
		t.Errorf("the outcomes were %v", outcomes)
	}
}

// Each request has 50 rows, and 432 trainers share the group's 21,000 rows a second.
func BenchmarkAdmit(b *testing.B) {
	var requests []entry.Publish
	for i := range uint64(432) {
		requests = append(requests, publishOf(fmt.Sprint("trainer-", i), 1, writes(items, run(50*i, 50)...)))
	}
	for _, delay := range []time.Duration{50 * time.Millisecond, 900 * time.Millisecond, 9 * time.Second} {
		b.Run(delay.String(), func(b *testing.B) {
			judge, now := NewJudge(), time.Hour
			for i := 0; b.Loop(); i++ {
				if now += time.Second / 432; i%432 == 0 {
					judge.Forget(now)
				}
				judge.Admit(now, requests[i%432], now-delay)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/50, "ns/row")
		})
	}
}

// A plain Publish is sent again whole if any group has refused its part. Were the other parts refused in their turn, it could take a copy for each group.
func TestARepeatOfAFirstCopyIsNotRefusedIfThatWasPublished(t *testing.T) {
	for _, failure := range []error{nil, errors.New("it has expired in the queue")} {
		r, p := newRacetrack(), publishOf("plain", 1, writes(items, 1))
		if first := r.Admit(r.now, p, r.now); first.Answered != nil {
			first.Answered(1, failure)
		}
		repeat := r.sendPublish(p)
		r.send("fast", writes(items, 1))()
		if refused := repeat().refuses(); refused != (failure != nil) {
			t.Errorf("after the outcome %v, the repeat is refused: %v", failure, refused)
		}
	}
}

// The members let the older half of too many claims lapse. Under overload every ticket would then lapse before its copy came.
func TestNoMoreRowsAreClaimedThanTheMembersKeepAndADeadTrainerHoldsItsShareOnlyBriefly(t *testing.T) {
	r := newRacetrack()
	rows := writes(items, run(0, mostClaimedRows/4)...)
	overtaken := func(writer string) Action {
		arrive := r.send(writer, rows)
		r.send("fast", writes(items, 1))()
		return arrive().Action
	}
	got := []Action{overtaken("killed"), overtaken("slow"), overtaken("third"), overtaken("slow"), overtaken("third"), overtaken("fourth")}
	r.now += keepNamesFor
	if got, want := append(got, overtaken("fourth")), []Action{Claim, Claim, Refuse, Log, Claim, Refuse, Claim}; !slices.Equal(got, want) {
		t.Errorf("the actions were %v, want %v", got, want)
	}
}
