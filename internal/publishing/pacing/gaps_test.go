package pacing

import (
	"testing"
	"time"
)

// secondsGranted returns how many seconds of a link a load gets while the pacer observes some regions.
func secondsGranted(p *Pacer, from, to, bound time.Duration, request Request, regions func(now time.Duration) []Region) (seconds float64) {
	request.Rows, request.RowBytes, request.BytesPublished = 1<<30, rowBytes, new(0)
	for now := from; now < to; now += time.Second {
		p.Observe(target, bound, regions(now))
		rows, _ := p.Reserve(now, request)
		seconds += 256 * float64(rows) / linkRate
	}
	return seconds
}

func keepingUp(now time.Duration) []Region { return []Region{regionAt("europe", now, linkRate)} }

func TestARegionWithNoGoodReportPacesALoadForOneBound(t *testing.T) {
	for name, unheard := range map[string]bool{"its relays have restarted": false, "the origin has restarted in a cut": true} {
		p, start := New(), time.Hour
		if !unheard {
			p.Observe(target, bound, keepingUp(start))
		}
		gap := func(now time.Duration) []Region {
			return []Region{{Name: "europe", OutOfService: true, CutOff: unheard, Unheard: unheard, CompleteAt: now, BytesPerSecond: linkRate}}
		}
		if got := secondsGranted(p, start, start+bound, bound, Request{}, gap); got > Limit(target, bound).Seconds()/2 {
			t.Errorf("%s: the load got %.0f s of the link", name, got)
		}
		if got := secondsGranted(p, start+bound, start+bound+2*time.Second, bound, Request{}, gap); got < 3600 {
			t.Errorf("%s: after a bound the load got only %.0f s of the link", name, got)
		}
	}
}

func TestARegionThatIsCutOffHoldsNoRollbackBackFromTheOthers(t *testing.T) {
	regions := func(now time.Duration) []Region {
		return append(keepingUp(now), Region{Name: "asia", CutOff: true, CompleteAt: time.Hour - 4*time.Minute, BytesPerSecond: linkRate})
	}
	if got := secondsGranted(New(), time.Hour, time.Hour+10*time.Minute, bound, Request{Urgent: true}, regions); got < 600 {
		t.Errorf("in 600 s the rollback got %.0f s of the link", got)
	}
}

// Its relays are refilling, or one of its shards has returned. Either way its stalest partition is past the bound.
func TestARollbackSparesARegionThatSeemsPastTheBoundWhileItsHostsServe(t *testing.T) {
	regions := func(now time.Duration) []Region {
		return append(keepingUp(now), Region{Name: "asia", HostsServe: true, CompleteAt: time.Hour - 2*bound, BytesPerSecond: linkRate / 10})
	}
	if got := secondsGranted(New(), time.Hour, time.Hour+10*time.Minute, bound, Request{Urgent: true}, regions); 10*got > bound.Seconds() {
		t.Errorf("the rollback got %.0f s of the serving region's link", 10*got)
	}
}

func TestAShareHoldsWithNoBound(t *testing.T) {
	if got := secondsGranted(New(), time.Hour, 2*time.Hour, 0, Request{Standby: true, Share: 0.1}, keepingUp); got < 350 || got > 370 {
		t.Errorf("in an hour, a tenth of the link came to %.0f s of it", got)
	}
}

// The pacer has never seen the region in service, since it looks only while a load asks.
func TestALoadThatBeginsWhileHostsServeWithoutTheirRelaysWaits(t *testing.T) {
	regions := func(now time.Duration) []Region {
		return []Region{{Name: "europe", OutOfService: true, HostsServe: true, CompleteAt: now, BytesPerSecond: linkRate}}
	}
	if got := secondsGranted(New(), time.Hour, time.Hour+time.Minute, bound, Request{}, regions); got > 0 {
		t.Errorf("in a minute the load got %.0f s of the link", got)
	}
}

func TestALaterBatchOfAFirstLoadIsPacedOnceARegionHasTheEarlierOnes(t *testing.T) {
	const many = 1 << 30
	for age, paced := range map[time.Duration]bool{time.Second: true, 10 * time.Second: false} {
		p, later := New(), time.Hour+10*time.Second
		p.Reserve(time.Hour, Request{Load: 1, ClusterEmpty: true})
		p.Reserve(time.Hour, Request{Load: 1, Rows: 100, RowBytes: rowBytes})
		p.Observe(target, bound, behind(later, age, 0))
		p.Reserve(later, Request{Load: 1})
		if rows, _ := p.Reserve(later, Request{Load: 1, Rows: many, RowBytes: rowBytes}); (rows < many) != paced {
			t.Errorf("with the region %v behind, the second batch got %d rows", age, rows)
		}
	}
}

func TestARegionThatHasReturnedPastTheBoundHoldsNoRollbackBack(t *testing.T) {
	regions := func(now time.Duration) []Region {
		return append(keepingUp(now), Region{Name: "asia", CompleteAt: time.Hour - 2*bound, BytesPerSecond: linkRate})
	}
	if got := secondsGranted(New(), time.Hour, time.Hour+10*time.Minute, bound, Request{Urgent: true}, regions); got < 600 {
		t.Errorf("in 600 s the rollback got %.0f s of the link", got)
	}
}

func TestADeadRegionHoldsBackOnlyTheFirstOfARunOfLoads(t *testing.T) {
	const many = 1 << 30
	for _, cutOff := range []bool{true, false} {
		p := New()
		for i, second := range []time.Duration{0, 3, 6, 7, 60} {
			now := time.Hour + second*time.Second
			p.Observe(target, bound, []Region{{Name: "asia", OutOfService: true, CutOff: cutOff, CompleteAt: now, BytesPerSecond: linkRate}})
			p.Reserve(now, Request{Load: uint64(i)})
			rows, _ := p.Reserve(now, Request{Load: uint64(i), Rows: many, RowBytes: rowBytes})
			if wantAll := cutOff && (second == 6 || second == 7); (rows == many) != wantAll {
				t.Errorf("cut off: %v: the load of second %d got %d rows", cutOff, second, rows)
			}
		}
	}
}

func TestARollbackWaitsWhileAStaleShardHidesTheAgeOfAServingOne(t *testing.T) {
	regions := func(now time.Duration) []Region {
		return append(keepingUp(now), Region{Name: "asia", HostsServe: true, CompleteAt: now - bound - time.Second, BytesPerSecond: linkRate})
	}
	if got := secondsGranted(New(), time.Hour, time.Hour+time.Minute, bound, Request{Urgent: true}, regions); got > 0 {
		t.Errorf("the rollback got %.0f s of the link", got)
	}
}

func TestBesideAStaleShardARollbackGoesByTheAgeOfTheServingOne(t *testing.T) {
	const slack = time.Minute
	regions := func(now time.Duration) []Region {
		return append(keepingUp(now), Region{Name: "asia", HostsServe: true, CompleteAt: time.Hour - 2*bound, ServedAt: time.Hour - bound + slack, BytesPerSecond: linkRate})
	}
	if got := secondsGranted(New(), time.Hour, time.Hour+2*slack, bound, Request{Urgent: true}, regions); got < slack.Seconds()/2 || got > slack.Seconds() {
		t.Errorf("the rollback got %.0f s of the link, where the serving shard had %v to spare", got, slack)
	}
}

// One partition has had the rollback's first rows waiting ever since, and the others next to none.
func TestARollbackGoesByARegionsAgeThoughItsBacklogIsShort(t *testing.T) {
	limit := Limit(target, bound)
	regions := func(now time.Duration) []Region {
		return []Region{{Name: "europe", HostsServe: true, CompleteAt: time.Hour, BytesPerSecond: linkRate, BacklogBytes: 60 * linkRate, BacklogAt: now}}
	}
	if got := secondsGranted(New(), time.Hour, time.Hour+limit, bound, Request{Urgent: true}, regions); got > limit.Seconds() {
		t.Errorf("the rollback got %.0f s of the link", got)
	}
}
