package pacing

import (
	"testing"
	"time"
)

const (
	target, bound = 10 * time.Minute, 15 * time.Minute
	linkRate      = 1e6 // bytes a second
	rowBytes      = 256 - rowOverhead
)

func regionAt(name string, completeAt time.Duration, bytesPerSecond float64) Region {
	return Region{Name: name, CompleteAt: completeAt, BytesPerSecond: bytesPerSecond}
}

// link is a region behind a link that sends its oldest bytes first, in steps of a second.
type link struct {
	pacer *Pacer
	now   time.Duration
	// live is the share of the link that training takes.
	live float64
	// usable is the share that carries rows.
	usable float64
	cut    bool
	// lazy has the link look at least 9m42s behind, as one does that leaves cold rows until their deadline. It reports its backlog.
	lazy  bool
	queue []grant
	// worst is the highest age so far.
	worst time.Duration
	// loaded is the bytes granted to each load.
	loaded []float64
}

func newLink(live float64, loads int) *link {
	return &link{pacer: New(), now: time.Hour, live: live, usable: usableShare, loaded: make([]float64, loads)}
}

func (l *link) run(length time.Duration) {
	for end := l.now + length; l.now < end; l.now += time.Second {
		completeAt := l.now
		if len(l.queue) > 0 {
			completeAt = l.queue[0].by
		}
		l.worst = max(l.worst, l.now-completeAt)
		region := regionAt("europe", completeAt, linkRate)
		if l.lazy {
			region.CompleteAt, region.BacklogAt = min(completeAt, l.now-target*97/100), l.now
			for _, waiting := range l.queue {
				region.BacklogBytes += waiting.bytes
			}
		}
		l.pacer.Observe(target, bound, []Region{region})
		published := l.live * linkRate
		for load := range l.loaded {
			rows, _ := l.pacer.Reserve(l.now, Request{Load: uint64(load), Rows: 1 << 30, RowBytes: rowBytes})
			l.loaded[load] += 256 * float64(rows)
			published += 256 * float64(rows)
		}
		l.queue = append(l.queue, grant{by: l.now, bytes: published})
		if !l.cut {
			l.send(l.usable * linkRate)
		}
	}
}

func (l *link) send(bytes float64) {
	for len(l.queue) > 0 && l.queue[0].bytes <= bytes {
		bytes -= l.queue[0].bytes
		l.queue = l.queue[1:]
	}
	if len(l.queue) > 0 {
		l.queue[0].bytes -= bytes
	}
}

func TestALoadTakesWhatTrainingLeavesAndKeepsTheMargin(t *testing.T) {
	for _, live := range []float64{0, 0.3, 0.6, 0.75} {
		l := newLink(live, 1)
		l.run(4 * time.Hour)
		if l.worst > 11*time.Minute {
			t.Errorf("with training at %v of the link, the region fell %v behind", live, l.worst)
		}
		if spare := (usableShare - live) * linkRate * 4 * 3600; l.loaded[0] < 0.97*spare {
			t.Errorf("with training at %v of the link, the load got %.2f of the rest", live, l.loaded[0]/spare)
		}
	}
}

func TestACutOfFourMinutesAtAnyMomentStaysWithinTheBound(t *testing.T) {
	for before := time.Duration(0); before < 40*time.Minute; before += 30 * time.Second {
		l := newLink(0.7, 1)
		l.run(before)
		l.cut = true
		l.run(4 * time.Minute)
		l.cut = false
		l.run(time.Hour)
		if l.worst > bound {
			t.Errorf("a cut after %v put the region %v behind", before, l.worst)
		}
	}
}

func TestANewLeaderThatKnowsOfNoGrantsStaysWithinTheBound(t *testing.T) {
	for before := time.Duration(0); before < 30*time.Minute; before += 30 * time.Second {
		l := newLink(0.7, 1)
		l.run(before)
		l.pacer = New()
		l.run(time.Hour)
		if l.worst > bound {
			t.Errorf("a change of leader after %v put the region %v behind", before, l.worst)
		}
	}
}

func TestALinkThatCarriesHalfOfWhatWasThoughtStaysWithinTheBound(t *testing.T) {
	l := newLink(0, 1)
	l.usable = usableShare / 2
	l.run(time.Hour)
	if l.worst > 12*time.Minute {
		t.Errorf("the region fell %v behind", l.worst)
	}
}

func TestALinkThatLeavesRowsUntilTheirDeadlineStillGivesALoadWhatItCanSpare(t *testing.T) {
	l := newLink(0.5, 1)
	l.lazy = true
	l.run(4 * time.Hour)
	if spare := (usableShare - l.live) * linkRate * 4 * 3600; l.loaded[0] < 0.97*spare || l.worst > 11*time.Minute {
		t.Errorf("the load got %.2f of the rest, and the region fell %v behind", l.loaded[0]/spare, l.worst)
	}
}

func TestLoadsShareTheRoom(t *testing.T) {
	l := newLink(0.5, 3)
	l.run(time.Hour)
	if l.worst > 11*time.Minute || l.loaded[2] < l.loaded[0]/3 {
		t.Errorf("the loads got %v bytes, and the region fell %v behind", l.loaded, l.worst)
	}
}

func TestOnlyALoadThatBeganInAnEmptyClusterPassesARegionThatIsBehind(t *testing.T) {
	p := New()
	regions := []Region{regionAt("asia", time.Hour, linkRate), regionAt("europe", time.Hour-12*time.Minute, linkRate)}
	p.Observe(target, bound, regions)
	p.Reserve(time.Hour, Request{Load: 1, ClusterEmpty: true})
	if rows, _ := p.Reserve(time.Hour, Request{Load: 1, Rows: 1e6, RowBytes: rowBytes}); rows != 1e6 {
		t.Errorf("the first load got %d rows", rows)
	}
	if rows, by := p.Reserve(time.Hour, Request{Load: 2, Rows: 1}); rows != 0 || by != "europe" {
		t.Errorf("a later load got %d rows, paced by %q", rows, by)
	}
	p.Observe(target, 0, regions)
	if rows, _ := p.Reserve(time.Hour, Request{Load: 2, Rows: 1e6}); rows != 1e6 {
		t.Errorf("with no bound it got %d rows", rows)
	}
}

func TestALayerThatIsLargerThanABurstGoesAlone(t *testing.T) {
	p := New()
	p.Observe(target, bound, []Region{regionAt("asia", time.Hour, 1e5)})
	for _, want := range []int{1, 0} {
		if rows, _ := p.Reserve(time.Hour, Request{Load: 1, Rows: 1, RowBytes: 16 << 20}); rows != want {
			t.Errorf("got %d layers, want %d", rows, want)
		}
	}
}

func TestLoadsAreListedWithAnEstimateUntilTheyEnd(t *testing.T) {
	p := New()
	p.Reserve(0, Request{Load: 1, Name: "import", Progress: 0.5})
	p.Reserve(time.Second, Request{Load: 2, Name: "mirror", Progress: -1})
	p.Reserve(10*time.Second, Request{Load: 1, Rows: 7, Progress: 0.75})
	loads := p.Loads(10 * time.Second)
	if remaining, _ := loads[0].Remaining(); loads[0].Rows != 7 || remaining != 10*time.Second {
		t.Errorf("the import is %+v, with %v to go", loads[0], remaining)
	}
	if _, known := loads[1].Remaining(); known {
		t.Error("a load of unknown size has an estimate")
	}
	p.Finish(1)
	if left := p.Loads(2*time.Second + forgetAfter); len(left) != 0 {
		t.Errorf("still listed: %v", left)
	}
}

func TestARollbackWaitsOnlyForWhatIsInFlight(t *testing.T) {
	granted := func(request Request) (bytes float64) {
		p := New()
		for now := time.Hour; now < time.Hour+3*time.Minute; now += time.Second {
			region := regionAt("cut off", time.Hour-11*time.Minute, linkRate)
			region.CutOff = true
			p.Observe(target, bound, []Region{region})
			request.Rows, request.RowBytes = 1<<30, rowBytes
			rows, _ := p.Reserve(now, request)
			bytes += 256 * float64(rows)
		}
		return bytes / linkRate
	}
	fresh, resumed := granted(Request{Urgent: true, BytesPublished: new(0)}), granted(Request{Urgent: true, BytesPublished: new(int(100 * linkRate))})
	if load := granted(Request{}); load != 0 || int(fresh) != 264 || int(resumed) != 164 {
		t.Errorf("in seconds of the link, a load got %v, a rollback %v, and one that had published 100 got %v", load, fresh, resumed)
	}
}

func TestARegionWhoseReportSaysOutOfServiceHoldsBackOnlyALoadsStart(t *testing.T) {
	const anHourOfTheLink = 3600 * linkRate / 256
	p := New()
	reserveAt := func(now time.Duration) int {
		p.Observe(target, bound, []Region{{Name: "europe", OutOfService: true, CompleteAt: now, BytesPerSecond: linkRate}})
		rows, _ := p.Reserve(now, Request{Load: 1, Rows: anHourOfTheLink, RowBytes: rowBytes})
		return rows
	}
	p.Reserve(time.Hour, Request{Load: 1})
	if rows := reserveAt(time.Hour); rows != anHourOfTheLink/60 {
		t.Errorf("while the report may be outdated the load got %d rows, want a minute of the link", rows)
	}
	if rows := reserveAt(time.Hour + reportLag); rows != anHourOfTheLink {
		t.Errorf("once a report from after its start said the same, the load got %d rows, want all", rows)
	}
}
