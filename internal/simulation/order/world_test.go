package order

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/overtaking"
)

const (
	rows, writers, callsEach = 3, 4, 4
	absent                   = 0
	// calmRounds is how many copies of a call may be needed once the faults have ended.
	calmRounds = 8
)

var (
	seeds  = flag.Uint64("seeds", 4000, "how many seeds to run")
	replay = flag.Uint64("seed", 0, "run this seed alone, with a trace")
)

func TestWritersThatShareRowsAreOrderedThroughFaults(t *testing.T) {
	if *replay != 0 {
		newWorld(t, *replay, map[string]int{}).run()
		return
	}
	counts := map[string]int{}
	for seed := range *seeds {
		newWorld(t, 1+seed, counts).run()
	}
	t.Log(counts)
	for _, event := range []string{"kills", "claims", "beaten rows", "changes of leader", "reloads", "comparisons"} {
		if counts[event] < int(*seeds/10) {
			t.Errorf("there were only %d %s", counts[event], event)
		}
	}
}

type change struct {
	row   int
	value uint32
}

// A call is one batch. Its times are steps of the world, which only the checker knows.
type call struct {
	writer, sequence int
	changes          []change
	began, landed    int
	// lastSent is when the copy that landed was sent, or that of an earlier call of its writer if that is later.
	lastSent int
	// versions is the ledger's first answer, and spared says which rows kept theirs.
	versions       []uint64
	spared         []bool
	isAcknowledged bool
}

func nameOf(writer int) string { return string(rune('A' + writer)) }

func (c *call) String() string { return fmt.Sprint(nameOf(c.writer), c.sequence, c.changes) }

// A request is one copy of a call. It left at some step, and sent is a lower bound of that on the leader's clock.
type request struct {
	*call
	left   int
	sent   time.Duration
	isSlow bool
}

type answer struct {
	*call
	isPublished bool
	reading     time.Duration
}

type trainer struct {
	calls               []*call
	reading             time.Duration
	lastSent            int
	isKilled, isStalled bool
}

type world struct {
	*rand.Rand
	t      *testing.T
	seed   uint64
	counts map[string]int
	// These are drawn for each run. stepsPerTick is how many steps share a reading of the clock.
	stepsPerTick, rowsInUse, values, slowShare int
	isRounded, hasCapacity                     bool

	step    int
	skipped time.Duration

	trainers [writers]trainer
	requests []request
	answers  []answer

	judge            *overtaking.Judge
	since            time.Duration
	queue            []proposal
	log              []logged
	leader, follower *member
	reads            []read
}

func newWorld(t *testing.T, seed uint64, counts map[string]int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, seed: seed, counts: counts, skipped: time.Hour}
	w.stepsPerTick, w.rowsInUse, w.values, w.slowShare = 1+w.IntN(2)*w.IntN(20), 1+w.IntN(rows), []int{2, 1000}[w.IntN(2)], w.IntN(3)
	w.isRounded, w.hasCapacity = w.IntN(2) == 0, w.IntN(4) == 0
	w.judge, w.since, w.leader, w.follower = overtaking.NewJudge(), 0, newMember(), newMember()
	for writer := range w.trainers {
		w.trainers[writer].reading = w.now()
		w.open(writer, 1)
		w.commit(true)
	}
	return w
}

func (w *world) now() time.Duration {
	return w.skipped + time.Duration(w.step/w.stepsPerTick)*time.Millisecond
}

func (w *world) tick() { w.step++ }

func (w *world) say(format string, args ...any) {
	if *replay != 0 {
		w.t.Logf("step %d, at %v: %s", w.step, w.now(), fmt.Sprintf(format, args...))
	}
}

func (w *world) fail(format string, args ...any) {
	w.t.Fatalf("seed %d: %s", w.seed, fmt.Sprintf(format, args...))
}

func take[T any](list *[]T, i int) T {
	item := (*list)[i]
	*list = slices.Delete(*list, i, i+1)
	return item
}

func (w *world) open(writer int, epoch uint64) {
	data, _ := entry.EncodeOpen(wall, entry.Stamp{Writer: nameOf(writer), Epoch: epoch})
	w.queue = append(w.queue, proposal{data: data})
}

func (w *world) begin(writer int) {
	t := &w.trainers[writer]
	if t.isKilled || len(t.calls) == callsEach {
		return
	}
	c := &call{writer: writer, sequence: len(t.calls) + 1, began: w.step}
	for _, id := range w.Perm(w.rowsInUse)[:min(w.rowsInUse, 1+w.IntN(2))] {
		c.changes = append(c.changes, change{id, uint32(min(w.IntN(5), 1) * (1 + w.IntN(w.values)))})
	}
	slices.SortFunc(c.changes, func(a, b change) int { return cmp.Compare(b.value, a.value) })
	t.calls = append(t.calls, c)
	w.say("%v begins", c)
	w.send(c, false)
}

// send dates a copy exactly, or by any time since the trainer's last reading.
func (w *world) send(c *call, isExact bool) {
	r := request{call: c, left: w.step, sent: w.now(), isSlow: w.IntN(4) < w.slowShare}
	if reading := w.trainers[c.writer].reading; !isExact && w.IntN(2) == 0 {
		r.sent = (reading + time.Duration(w.Int64N(int64(w.now()-reading+time.Millisecond)))).Truncate(time.Millisecond)
	}
	w.requests = append(w.requests, r)
}

func (w *world) resend(writer int, isExact bool) (sent bool) {
	for _, c := range w.trainers[writer].calls {
		if !c.isAcknowledged && !w.trainers[writer].isKilled {
			w.send(c, isExact)
			sent = true
		}
	}
	return sent
}

func (w *world) answer(r request, isPublished bool) {
	w.answers = append(w.answers, answer{r.call, isPublished, w.now()})
}

// hear reports whether the call must be sent again.
func (w *world) hear(a answer) bool {
	t := &w.trainers[a.writer]
	t.reading, a.isAcknowledged = max(t.reading, a.reading), a.isAcknowledged || a.isPublished
	return !a.isAcknowledged && !t.isKilled
}

// kill waits for a trainer that has a request on its way. Another begins a call at once, and may fence it.
func (w *world) kill(writer int) {
	if w.trainers[writer].isKilled || !slices.ContainsFunc(w.requests, func(r request) bool { return r.writer == writer }) {
		return
	}
	w.trainers[writer].isKilled = true
	w.say("%s is killed", nameOf(writer))
	w.counts["kills"]++
	if w.IntN(6) == 0 {
		w.open(writer, 2)
	}
	w.tick()
	w.begin(w.IntN(writers))
}

// forget may first let so much time pass that tickets lapse, and the judge forgets who named which rows.
func (w *world) forget() {
	w.skipped += time.Duration(w.IntN(2)*w.IntN(30)) * time.Second
	floor := w.judge.Forget(w.now())
	if len(w.log) > 0 && w.IntN(4) == 0 { // as when the members have too many claims, which the judge learns late
		floor = row.Version(w.log[w.IntN(len(w.log))].version)
	}
	w.say("the floor will be %d", floor)
	w.queue = append(w.queue, proposal{data: entry.EncodeLapse(floor)})
}

func (w *world) compare() {
	if w.judge.Compare(w.now(), table) == overtaking.Raised {
		w.queue = append(w.queue, proposal{compared: w.step})
		w.counts["comparisons"]++
	}
}

func (w *world) expireInQueue() {
	if i := w.IntN(len(w.queue) + 1); i < len(w.queue) && w.queue[i].request.call != nil {
		if p := take(&w.queue, i); p.verdict.Answered != nil {
			p.verdict.Answered(0, errDropped)
		}
	}
}

func (w *world) disturbMessages() {
	switch n, sort := len(w.requests), w.IntN(3); {
	case sort == 0 && n > 0:
		w.requests = append(w.requests, w.requests[w.IntN(n)])
	case sort == 1 && n > 0:
		take(&w.requests, w.IntN(n))
	case len(w.answers) > 0:
		take(&w.answers, w.IntN(len(w.answers)))
	}
}

// drawFaults returns kills, and some of the other sorts.
func (w *world) drawFaults() []func() {
	kill := func() { w.kill(w.IntN(writers)) }
	stall := func() { t := &w.trainers[w.IntN(writers)]; t.isStalled = !t.isStalled }
	resend := func() { w.resend(w.IntN(writers), false) }
	faults, share := []func(){kill}, 1+w.IntN(4)
	for _, fault := range []func(){kill, stall, stall, resend, w.disturbMessages, w.changeLeader, w.reload, w.reload, w.forget, w.compare, w.expireInQueue} {
		if w.IntN(4) < share {
			faults = append(faults, fault)
		}
	}
	return faults
}

func (w *world) run() {
	defer w.leader.node.Close()
	defer w.follower.node.Close()
	faults, faultShare, beginShare := w.drawFaults(), 1+w.IntN(5), 1+w.IntN(3)
	for range 20 + w.IntN(200) {
		w.tick()
		switch n := w.IntN(15 + beginShare + faultShare); {
		case n >= 15+beginShare:
			faults[w.IntN(len(faults))]()
		case n >= 15:
			w.begin(w.IntN(writers))
		case n%3 == 0 && len(w.requests) > 0:
			i := w.IntN(len(w.requests))
			if r := w.requests[i]; !w.trainers[r.writer].isStalled && (!r.isSlow || w.IntN(10) == 0) {
				w.admit(take(&w.requests, i))
			}
		case n%3 == 1 && len(w.queue) > 0:
			w.commit(true)
		case n%3 == 2 && len(w.answers) > 0:
			if a := take(&w.answers, w.IntN(len(w.answers))); w.hear(a) {
				w.send(a.call, false)
			}
		}
	}
	w.calmDown()
	w.check()
}

// calmDown has whatever is on its way arrive. Every live trainer's calls must then land within a few rounds.
func (w *world) calmDown() {
	w.Shuffle(len(w.requests), func(i, j int) { w.requests[i], w.requests[j] = w.requests[j], w.requests[i] })
	for range calmRounds {
		for len(w.requests) > 0 {
			w.tick()
			w.admit(take(&w.requests, 0))
		}
		for len(w.queue) > 0 {
			w.tick()
			w.commit(true)
		}
		for len(w.answers) > 0 {
			w.hear(take(&w.answers, 0))
		}
		w.step += w.stepsPerTick
		isBusy := false
		for _, writer := range w.Perm(writers) {
			isBusy = w.resend(writer, true) || isBusy
		}
		if !isBusy {
			return
		}
	}
	w.fail("progress: calls are open after %d calm rounds", calmRounds)
}
