package status

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func baseAge(age time.Duration) map[string]int32 {
	return oldestAges([]replica.CopyStatus{{Age: time.Second}, {Age: age}, {Age: replica.UnknownAge}})
}

func TestARegionIsAsOldAsTheFreshestServingHostOfItsStalestShard(t *testing.T) {
	s := newScene(4) // h0 and h2 have one shard, and h1 and h3 the other
	s.hosts["h0"].Ages = baseAge(14 * time.Minute)
	if status := s.status(t); len(status.Warnings) > 0 || status.Regions[0].FrontierAge.AsDuration() != s.age {
		t.Errorf("with one of a shard's two hosts behind: %v", status)
	}

	s = newScene(4)
	s.hosts["h1"].Ages, s.hosts["h3"].Ages = baseAge(14*time.Minute), baseAge(13*time.Minute)
	s.hosts["fresh"] = &report.Host{ShardIndex: 1, ShardCount: 2, Refusal: "stopping", Ages: baseAge(time.Second)}
	status := s.status(t)
	if age := status.Regions[0].FrontierAge.AsDuration(); age != 13*time.Minute {
		t.Errorf("with both behind, the region's age is %v", age)
	}
	if len(status.Warnings) != 1 || status.Warnings[0].Code != "bound_near" || !strings.Contains(status.Warnings[0].Text, "relays are only 1m30s behind") {
		t.Errorf("with both behind, the warnings are %v", status.Warnings)
	}
}

func TestHostsThatAreBehindInOneModelAreWarnedOfByItsTarget(t *testing.T) {
	s, recorded := newScene(2), &catalog.Catalog{}
	recorded.Models = map[partition.Model]catalog.ModelSettings{"ads": {Target: time.Minute, Bound: 5 * time.Minute}}
	s.hosts["h1"].Ages = map[string]int32{"ads": inAgeUnits(2 * time.Minute)}
	state := s.state()
	for _, p := range partition.All(2) {
		state.Copies = append(state.Copies, replica.CopyStatus{ID: partition.Model("ads").Copy(p)})
	}
	s.hearOnly("r1", newTestRelay("r1").observe(time.Hour, state))
	status := merge(testConfig(t), s.origins)
	addModels(status, testConfig(t), recorded, s.origins)
	if last := status.Warnings[len(status.Warnings)-1]; last.Code != "target_missed" || last.Model != "ads" {
		t.Errorf("the warnings are %v", status.Warnings)
	}
}

func TestAGroupIsJudgedByWhatItsTrainersGet(t *testing.T) {
	const follower, leader = 0, 1
	for name, c := range map[string]struct {
		asked             int
		waitedMs          int64
		acknowledgedAgoMs *int64
		warns             bool
	}{
		"the leader has never answered":       {leader, 16_000, nil, true},
		"it has stopped answering":            {leader, 16_000, new(int64(17_000)), true},
		"trainers find only a follower":       {follower, 16_000, new(int64(17_000)), true},
		"they try a follower first":           {follower, 600_000, new(int64(3000)), false},
		"the first publish after a long rest": {leader, 50, new(int64(600_000)), false},
		"nobody publishes":                    {leader, 0, new(int64(600_000)), false},
	} {
		s := newScene(2)
		s.origins[c.asked].Groups[0].TrainersWaitedMs = c.waitedMs
		s.origins[leader].Groups[0].AcknowledgedAgoMs = c.acknowledgedAgoMs
		if warnings := s.status(t).Warnings; c.warns != (len(warnings) > 0) || c.warns && warnings[0].Code != "publishes_wait" {
			t.Errorf("%s: the warnings are %v", name, warnings)
		}
	}
}

func TestTheVerdictHasTheCriticalWarningsAlone(t *testing.T) {
	s := newScene(2)
	s.hosts["h1"].Refusal, s.origins[1].Groups[0].TrainersWaitedMs = "stale", 60_000
	want := verdict{{"rows_unserved", "eu"}: 1, {"publishes_wait", ""}: 1, {"no_leader", ""}: 0}
	if got := verdictOn(s.status(t)); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
