package fitness_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

// newHastyShedder has a staleness target at which a verdict takes 3 s.
func newHastyShedder() *shedder {
	s := newShedder()
	s.judge = fitness.NewJudge(12*time.Second, slog.New(slog.DiscardHandler))
	s.run(time.Minute)
	return s
}

// slowBurst has the machine lack the room for one group, for two seconds.
func (s *shedder) slowBurst() {
	s.speed, s.room = 0.5, ownGroups-1
	s.run(2 * time.Second)
	s.speed, s.room = 1, ownGroups
}

// timeUntilItLeads gives up after an hour.
func (s *shedder) timeUntilItLeads(groups int) time.Duration {
	began := s.now
	for len(s.led()) != groups && s.now-began < time.Hour {
		s.run(time.Second / 4)
	}
	return s.now - began
}

func TestEachRelapseKeepsAGroupAwayLongerAndIsForgottenInTime(t *testing.T) {
	s := newHastyShedder()
	var away []time.Duration
	for _, calm := range []time.Duration{10 * time.Second, 10 * time.Second, 2 * time.Hour, 0} {
		s.slowBurst()
		away = append(away, s.timeUntilItLeads(ownGroups))
		s.run(calm)
	}
	if away[0] < 15*time.Second || away[1] < 3*away[0] || away[2] < 3*away[1] || away[3] > 25*time.Second {
		t.Errorf("the group was away for %v", away)
	}
}

func TestAMachineThatLooksSlowNowAndThenStillEndsALongProbation(t *testing.T) {
	s := newHastyShedder()
	for range 3 {
		s.timeUntilItLeads(ownGroups)
		s.slowBurst()
	}
	for range 30 {
		s.speed = 0.7
		s.run(time.Second)
		s.speed = 1
		s.run(time.Minute)
	}
	if len(s.led()) != ownGroups {
		t.Errorf("it leads %v", s.led())
	}
}

func TestAGroupComesBackEarlyIfItsStandInStruggles(t *testing.T) {
	s := newHastyShedder()
	s.slowBurst()
	s.standIn = new(s.peer)
	s.standIn.Pace.Publish, s.standIn.Groups = time.Second, []int{1}
	if s.run(6 * time.Second); len(s.led()) == ownGroups {
		t.Fatal("it came back for the trouble of another group")
	}
	s.standIn.Groups, s.peer.Pace.Publish = []int{12}, time.Second/2
	if s.run(3 * time.Second); len(s.led()) == ownGroups {
		t.Fatal("it came back though all nodes struggle")
	}
	s.peer.Pace.Publish = 20 * time.Millisecond
	if took := s.timeUntilItLeads(ownGroups); took > 2*time.Second {
		t.Errorf("it came back after %v", took)
	}
}

func TestAMachineThatItsHostRobsLeadsNoMoreHoweverQuickItLooks(t *testing.T) {
	s := newHastyShedder()
	s.stolen, s.room = 0.4, ownGroups-1
	s.run(10 * time.Minute)
	if len(s.shedAt) != 1 || len(s.returnedAt) != 0 {
		t.Fatalf("it shed at %v, and took groups back at %v", s.shedAt, s.returnedAt)
	}
	s.stolen, s.room = 0, ownGroups
	if took := s.timeUntilItLeads(ownGroups); took > 25*time.Second {
		t.Errorf("the group came back after %v", took)
	}
}

func TestAMachineThatIsRobbedAsMuchAsItsPeersKeepsItsGroups(t *testing.T) {
	s := newHastyShedder()
	s.stolen, s.peer.Stolen, s.room = 0.5, 0.45, 0
	if s.run(10 * time.Minute); len(s.shedAt) > 0 || s.wasSick {
		t.Errorf("it shed at %v, and says %+v", s.shedAt, s.report)
	}
}

func TestATrialEndsAsSoonAsTheMachineIsSlowAgain(t *testing.T) {
	s := newShedder()
	s.speed, s.room = 0.2, 0
	s.run(symptomTimeout + 6*time.Second)
	s.speed, s.room = 1, ownGroups
	s.timeUntilItLeads(1)
	s.run(3 * time.Second)
	s.speed, s.room = 0.2, 0
	if took := s.timeUntilItLeads(0); took > time.Second || s.report.State != sick {
		t.Errorf("after %v it says %+v", took, s.report)
	}
}

func TestAGroupThatOnlySlowMachinesCouldTakeGoesLast(t *testing.T) {
	s := newShedder()
	s.heirless = []int{12}
	if s.slowBurst(); !slices.Equal(s.report.Shed, []int{8}) {
		t.Errorf("it has shed %v", s.report.Shed)
	}
}

func TestASlowMachineIsTheWorseHeirHoweverIdle(t *testing.T) {
	busy := &fitness.Report{Vitals: fitness.Vitals{Pace: fitness.Pace{Load: usualLoad, Led: usualLoad, Speed: usualSpeed}}}
	idle := fitness.Pace{Load: usualLoad, Speed: usualSpeed}
	for _, slow := range []*fitness.Report{{Shed: []int{1}, Vitals: fitness.Vitals{Pace: idle}}, {Vitals: fitness.Vitals{Pace: idle, Stolen: 0.4}}} {
		if !slow.HasLessRoomThan(busy) || busy.HasLessRoomThan(slow) {
			t.Errorf("a group would go to %+v", slow)
		}
	}
}

func TestASlowNodeTakesBackAGroupThatIsStrandedOnAFarSlowerOne(t *testing.T) {
	s := newHastyShedder()
	s.stolen, s.room = 0.4, ownGroups-1
	s.run(10 * time.Second)
	s.room, s.standIn, s.standInsShed = ownGroups, new(s.peer), []int{12}
	s.standIn.Groups, s.standIn.Pace.Publish, s.standIn.Stolen = []int{12}, time.Second, 0.45
	if s.run(time.Minute); len(s.led()) == ownGroups {
		t.Fatal("it took the group from a machine that is no worse")
	}
	s.standIn.Stolen = 0.7
	if took := s.timeUntilItLeads(ownGroups); took > 2*time.Second {
		t.Errorf("it took the group after %v", took)
	}
}

func TestAMildlySlowNodeKeepsGroupsThatWouldFindNoRoomElsewhere(t *testing.T) {
	s := newHastyShedder()
	s.speed, s.room, s.heirless = 1/1.6, 0, s.led()
	if s.run(time.Minute); len(s.shedAt) > 0 || s.wasSick {
		t.Errorf("it shed at %v, and says %+v", s.shedAt, s.report)
	}
	s.speed = 0.2
	if s.run(time.Second); len(s.shedAt) == 0 {
		t.Error("it keeps them however slow it is")
	}
}
