package overtaking

import (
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

// send returns the request's arrival. After a refusal, the writer's next has the same sequence.
func (r *racetrack) send(writer string, b batch.Batch) (arrive func() Verdict) {
	r.now += time.Millisecond
	p, sent := publishOf(writer, r.sequence[writer]+1, b), r.now
	p.Flags = entry.SkipUnchanged
	return func() Verdict {
		r.Forget(r.now)
		verdict := r.Admit(r.now, p, sent)
		if r.version++; verdict.Answered != nil {
			verdict.Answered(r.version)
		}
		if !verdict.Overtaken {
			r.sequence[writer]++
		}
		return verdict
	}
}

func (r *racetrack) open(writer string) {
	r.Admit(r.now, parsed(entry.EncodeOpen(time.Time{}, entry.Stamp{Writer: writer, Epoch: 1})), Undated)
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
		"other rows that were forgotten":        {2 * keepWritesFor, writes(items, 2), true},
		"forgotten rows of a different table's": {2 * keepWritesFor, writes(users, 1), false},
	} {
		if refused := newRacetrack().behind(test.delay, test.theirs).Overtaken; refused != test.refused {
			t.Errorf("behind %s, it is refused: %v", name, refused)
		}
	}

	r := newRacetrack()
	first, second := r.send("alone", writes(items, run(0, 60_000)...)), r.send("alone", writes(items, 0))
	if first().Overtaken || second().Overtaken {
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
		if verdict := arrive(); verdict.Overtaken || verdict.Rewrite || verdict.YieldAbove != 0 {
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
		if refused := arrive().Overtaken; refused != want {
			t.Errorf("behind the rows from %d on, it is refused: %v", firstOfTheirs, refused)
		}
	}
}

// The leader cannot tell a second copy whose trainer has been killed from one whose trainer lives, so no copy lands as it is.
func TestASlowTrainerThatSharesAHotRowIsNotStarvedAndNeverLandsOverIt(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 50 * time.Millisecond, time.Second, 15 * time.Second} {
		r := newRacetrack()
		for range 1000 {
			if !r.behind(delay, writes(items, 1)).Overtaken {
				t.Fatalf("on a path of %v, a first copy landed", delay)
			}
			refusedAt := r.version
			if second := r.behind(delay, writes(items, 1)); second.Overtaken || second.YieldAbove != refusedAt {
				t.Fatalf("on a path of %v, the second copy got %+v, after a refusal at %d", delay, second, refusedAt)
			}
			r.now += time.Second
		}
	}
}

func TestASecondCopyThatStalledIsRefusedAndItsPathIsLearnt(t *testing.T) {
	r := newRacetrack()
	r.behind(time.Millisecond, writes(items, 1))
	if !r.behind(5*time.Second, writes(items, 1)).Overtaken || r.behind(5*time.Second, writes(items, 1)).Overtaken {
		t.Error("the stalled copy landed, or the next one did not")
	}
}

func TestARefusalExcusesNoRequestThatWasSentBeforeIt(t *testing.T) {
	r := newRacetrack()
	first, second := r.send("killed", writes(items, 1)), r.send("killed", writes(items, 1))
	r.send("other", writes(items, 1))()
	if !first().Overtaken || !second().Overtaken {
		t.Error("a killed trainer's request landed")
	}
}

func TestASecondCopyNeverYieldsToADeleteAndSeesWritesOfTheSameBytes(t *testing.T) {
	r := newRacetrack()
	r.behind(time.Millisecond, writes(items, 1))
	if !r.behind(time.Millisecond, deletes(1)).Overtaken {
		t.Error("it landed behind a delete of its row")
	}
	if !r.send("fast", writes(items, 1))().Rewrite || r.send("fast", writes(users, 1))().Rewrite {
		t.Error("while it is expected, its table's rows can keep their versions, or another table's cannot")
	}
	if r.behind(time.Millisecond, deletes(2)).Overtaken {
		t.Error("the delete of another row keeps it out")
	}
	if r.now += 2 * leastPatience; r.send("fast", writes(items, 1))().Rewrite {
		t.Error("rows are rewritten long after the race")
	}
}

// An import, or a mirror that resumes, publishes only the rows that it finds different.
func TestAnOpeningShutsOutEarlierRequestsAndStarvesNobody(t *testing.T) {
	r := newRacetrack()
	arrive, ofUsers := r.send("slow", writes(items, 1)), r.send("other", writes(users, 1))
	r.open("import")
	if len(r.BeginRead(r.now, items)) > 0 {
		t.Error("the first read waits")
	}
	if r.now += time.Second; !arrive().Overtaken || ofUsers().Overtaken {
		t.Fatal("a request from before the read landed, or one for another table did not")
	}
	if len(r.BeginRead(r.now, items)) > 0 {
		t.Error("the same import's next read waits")
	}
	arrive = r.send("slow", writes(items, 1))
	r.open("next import")
	awaited := r.BeginRead(r.now, items)
	if len(awaited) != 1 || isClosed(awaited[0].Done) {
		t.Fatalf("the next import's read waits for %v", awaited)
	}
	if r.now += time.Second; arrive().Overtaken || !isClosed(awaited[0].Done) {
		t.Error("openings starve a slow trainer, or the read goes on waiting")
	}
}

func TestARaceForRowsExcusesNoRequestFromBeforeAnOpening(t *testing.T) {
	r := newRacetrack()
	r.behind(time.Second, writes(items, 1))
	arrive := r.send("slow", writes(items, 1))
	r.open("import")
	r.BeginRead(r.now, items)
	if !arrive().Overtaken {
		t.Error("it landed")
	}
}

func TestAReadWaitsForADeadTrainerOnlyUntilItsSecondCopyCannotLand(t *testing.T) {
	r := newRacetrack()
	arrive := r.send("killed", writes(items, 1))
	r.open("import")
	r.BeginRead(r.now, items)
	arrive()
	arrive = r.send("killed", writes(items, 1))
	r.open("next import")
	r.now = r.BeginRead(r.now, items)[0].Until + time.Millisecond
	if len(r.BeginRead(r.now, items)) > 0 || !arrive().Overtaken {
		t.Error("the read still waits, or the copy landed behind it")
	}
}

func TestAReadWaitsForAStalledRequestThatHasJoinedTheLog(t *testing.T) {
	r := newRacetrack()
	sent := r.now
	r.open("import")
	verdict := r.Admit(r.now, publishOf("slow", 1, writes(items, 1)), sent)
	awaited := r.BeginRead(r.now, items)
	if verdict.Overtaken || len(awaited) != 1 || isClosed(awaited[0].Done) {
		t.Fatalf("it got %+v, and the read waits for %v", verdict, awaited)
	}
	if verdict.Answered(1); !isClosed(awaited[0].Done) {
		t.Error("the read goes on waiting")
	}
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

func TestTrainersThatOpenTogetherSendTheirFirstBatchesOnce(t *testing.T) {
	r := newRacetrack()
	for i := range uint64(1000) {
		arrive := r.send(fmt.Sprint("trainer-", i), writes(items, i))
		if r.open(fmt.Sprint("trainer-", i+1)); arrive().Overtaken {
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
		if got := record.overtook(r, r.Len()); got != want {
			t.Fatalf("at %v it says %v", now, got)
		}
		outcomes[want]++
		record.add(now, r, 0, r.Len())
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
