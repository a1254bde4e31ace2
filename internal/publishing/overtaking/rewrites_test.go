package overtaking

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Each trainer has rows of its own, and some of its requests are older than all that the judge remembers.
func TestSlowRequestsHaveNobodyRewriteRowsThatNobodyShares(t *testing.T) {
	r := newRacetrack()
	for range 100 {
		arrive := r.send("slow", writes(items, 1))
		r.send("fast", writes(items, 2))()
		r.now += 2 * keepWritesFor
		if !arrive().Overtaken {
			t.Fatal("the slow request was not refused")
		}
		if r.send("fast", writes(items, 2))().Rewrite || r.behind(time.Millisecond, writes(items, 2)).Rewrite {
			t.Fatal("a row takes a new version although no two writers share one")
		}
	}
}

func TestEveryWriteThatASecondCopyMayYieldToIsRewritten(t *testing.T) {
	type expectation struct {
		ids   []uint64
		until time.Duration
		// contended says that another writer has named one of the rows since the refusal.
		contended bool
	}
	type onItsWay struct {
		ids    []uint64
		arrive func() Verdict
	}
	r, random := newRacetrack(), rand.New(rand.NewPCG(1, 2))
	expected, sent := map[string]*expectation{}, map[string]onItsWay{}
	outcomes := map[bool]int{}
	for range 20_000 {
		r.now += time.Duration(random.ExpFloat64() * float64(time.Second))
		writer := fmt.Sprint(random.IntN(5))
		request, found := sent[writer]
		if delete(sent, writer); !found {
			ids := run(random.Uint64N(100), 1+random.Uint64N(3))
			sent[writer] = onItsWay{ids, r.send(writer, writes(items, ids...))}
			continue
		}
		verdict := request.arrive()
		if verdict.Overtaken {
			name := requestName{writerInEpoch{writer, 1}, r.sequence[writer] + 1, publishOf(writer, 1, writes(items, request.ids...)).Fingerprint}
			expected[writer] = &expectation{ids: request.ids, until: r.refusals[name].until}
			continue
		}
		outcomes[verdict.Rewrite]++
		for other, e := range expected {
			shares := slices.ContainsFunc(request.ids, func(id uint64) bool { return slices.Contains(e.ids, id) })
			if e.contended = e.contended || other != writer && shares; e.contended && r.now < e.until && !verdict.Rewrite {
				t.Fatalf("at %v the rows %v may keep their versions, while a copy of %v is expected", r.now, request.ids, e.ids)
			}
		}
	}
	if outcomes[true] < 100 || outcomes[false] < 100 {
		t.Errorf("the outcomes were %v", outcomes)
	}
	if r.Forget(r.now + time.Hour); len(r.rewrites.expected.segments) > 0 {
		t.Error("it keeps the rows of copies that are no longer expected")
	}
}
