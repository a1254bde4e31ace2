package fitness_test

import (
	"strings"
	"testing"
	"time"
)

// Only node 1 has rows for shard 0. Its path there passes probes, but carries a fifth of its rows.
func TestANodeThatAloneFeedsAShardSlowlyIsFoundByYielding(t *testing.T) {
	r := newRacks(t, 1)
	r.paths[1] = [2]path{slow, slow}
	r.run(6 * symptomTimeout)
	r.expect(healthy, sick, healthy)
	if got := r.nodes[1].report.Evidence; !strings.Contains(got, "eu-0a and eu-0b in europe") {
		t.Errorf("the evidence is %q", got)
	}
	if led := r.secondsLeading(1, time.Hour); led > 600 {
		t.Errorf("it fed the shard for %d s of the next hour", led)
	}
	r.expectVerdicts(0, r.nodes[1].verdicts, 0)
	r.paths[1] = [2]path{}
	r.run(50 * symptomTimeout)
	r.expect(healthy, healthy, healthy)
}

func TestAShardThatIsSlowForAllMovesGroupsMoreAndMoreRarely(t *testing.T) {
	r := newRacks(t, 1)
	r.paths = [3][2]path{{slow, slow}, {slow, slow}, {slow, slow}}
	if led := r.secondsLeading(1, time.Hour); led < 2600 {
		t.Errorf("it led its group for only %d s of an hour", led)
	}
	r.expectVerdicts(0, 0, 0)
}

// secondsLeading runs the site, and counts the seconds in which a node leads the group of its own number.
func (r *racks) secondsLeading(node int, span time.Duration) (seconds int) {
	for range int(span / time.Second) {
		r.run(time.Second)
		if led := r.groupsLed()[node]; len(led) > 0 && led[0] == node {
			seconds++
		}
	}
	return seconds
}
