package fitness_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

// shedder is a node with four groups of its own, among three peers. Its recorder and judge are real.
// Its publishes queue while it leads more groups than it has room for, and a group that it sheds moves at once.
type shedder struct {
	now      time.Duration
	judge    *fitness.Judge
	recorder fitness.Recorder
	report   *fitness.Report
	work     fitness.Work

	// speed and load are 1 for a usual machine.
	speed, load float64
	room        int
	queued      time.Duration
	// queuesOutside has publishes wait before they are proposed.
	queuesOutside bool
	// finishesNothing has no publish end while there is a queue.
	finishesNothing bool
	slowdown        health.Slowdown
	stolen          float64
	heirless        []int
	peer            fitness.Vitals
	// standIn, unless nil, takes the place of one peer.
	standIn      *fitness.Vitals
	standInsShed []int
	// unwell is how many more peers there are, which are sick.
	unwell int
	// shedAt and returnedAt have the time of each move, and wasSick says that there has been a verdict.
	shedAt, returnedAt []time.Duration
	wasSick            bool
}

const (
	usualLoad, usualSpeed = 50e6, 200e6
	ownGroups, allGroups  = 4, 16
)

func newShedder() *shedder {
	s := &shedder{
		judge: fitness.NewJudge(target, slog.New(slog.DiscardHandler)), report: &fitness.Report{}, speed: 1, load: 1, room: ownGroups, queued: 700 * time.Millisecond,
		peer: fitness.Vitals{
			Running: 1, InTouch: true, Share: float64(ownGroups) / allGroups, Commit: 20 * time.Millisecond,
			Pace: fitness.Pace{Publish: 20 * time.Millisecond, Load: usualLoad, Led: usualLoad / 2, Speed: usualSpeed},
		},
	}
	s.run(time.Minute)
	return s
}

func (s *shedder) leavesToOthers(group int) bool {
	return s.report.State == sick || s.report.State == fitness.OnTrial && group != 12 || slices.Contains(s.report.Shed, group)
}

func (s *shedder) led() []int { return slices.DeleteFunc([]int{0, 4, 8, 12}, s.leavesToOthers) }

func (s *shedder) peers() map[string]*fitness.Report {
	a := s.peer
	if s.standIn != nil {
		a = *s.standIn
	}
	peers := map[string]*fitness.Report{"a": {Vitals: a, Shed: s.standInsShed}, "b": {Vitals: s.peer}, "c": {Vitals: s.peer}}
	for i := range s.unwell {
		peers[fmt.Sprint("sick", i)] = &fitness.Report{State: sick, Vitals: fitness.Vitals{Running: 1, InTouch: true}}
	}
	return peers
}

func (s *shedder) run(span time.Duration) {
	const tick = 50 * time.Millisecond
	for end := s.now + span; s.now < end; {
		s.now += tick
		led, wait, bytes := s.led(), 20*time.Millisecond, s.load*usualLoad*tick.Seconds()
		if len(led) > s.room {
			wait = s.queued
		}
		if s.queuesOutside {
			s.work.Arrived += 10
			s.work.Arriving += 10 * wait
			wait = 5 * time.Millisecond
		}
		s.work.Followed += int64(bytes)
		s.work.Following += time.Duration(bytes / (s.speed * usualSpeed) * 1e9)
		s.work.Led += int64(bytes/2) * int64(len(led)) / ownGroups
		if !s.finishesNothing || len(led) <= s.room {
			s.work.Published += int64(len(led))
			s.work.Publishing += time.Duration(len(led)) * wait
		}
		share := float64(len(led)) / allGroups
		sample := fitness.Sample{InTouch: true, Commit: wait, Groups: led, Share: share, LedShare: share, Work: s.work, Heirless: s.heirless}
		sample.Awaited = slices.DeleteFunc([]int{0, 4, 8, 12}, func(group int) bool { return !s.leavesToOthers(group) })
		s.recorder.Add(s.now, sample)
		if report, _ := s.judge.Glance(s.now, sample, s.peers); report != nil {
			s.adopt(report)
		}
		if s.recorder.Due() {
			vitals := s.recorder.Take(nil, nil, 0)
			vitals.Slowdown, vitals.Stolen = s.slowdown, s.stolen
			s.adopt(s.judge.Step(s.now, vitals, s.peers()))
		}
	}
}

func (s *shedder) adopt(report *fitness.Report) {
	for range len(report.Shed) - len(s.report.Shed) {
		s.shedAt = append(s.shedAt, s.now)
	}
	for range len(s.report.Shed) - len(report.Shed) {
		s.returnedAt = append(s.returnedAt, s.now)
	}
	s.report, s.wasSick = report, s.wasSick || report.State == sick
}

func TestASlowNodeShedsOnlyTheGroupsThatItMustAndGetsThemBack(t *testing.T) {
	s := newShedder()
	s.speed, s.room = 0.5, 2
	began := s.now
	s.run(10 * time.Minute)
	if !slices.Equal(s.led(), []int{0, 4}) || len(s.shedAt) != 2 || s.wasSick {
		t.Fatalf("it leads %v after shedding at %v; sick: %t", s.led(), s.shedAt, s.wasSick)
	}
	if s.shedAt[0] == s.shedAt[1] || s.shedAt[1]-began > 1500*time.Millisecond {
		t.Errorf("it slowed down at %v, and shed at %v", began, s.shedAt)
	}
	s.speed, s.room = 1, ownGroups
	s.run(symptomTimeout + 10*time.Second)
	if len(s.led()) != ownGroups || len(s.returnedAt) != 2 || s.returnedAt[1]-s.returnedAt[0] < 2*time.Second {
		t.Errorf("it leads %v, after groups came back at %v", s.led(), s.returnedAt)
	}
}

func TestASlowNodeShedsThoughItsPublishesWaitBeforeTheyAreProposed(t *testing.T) {
	s := newShedder()
	s.speed, s.room, s.queuesOutside = 0.5, 3, true
	s.run(time.Minute)
	if len(s.led()) != 3 || s.wasSick {
		t.Errorf("it leads %v; sick: %t", s.led(), s.wasSick)
	}
}

func TestASlowNodeShedsThoughNoPublishEnds(t *testing.T) {
	s := newShedder()
	s.speed, s.room, s.finishesNothing = 0.2, 3, true
	if s.run(time.Second); len(s.led()) != 3 {
		t.Errorf("it leads %v", s.led())
	}
}

// See journal/bugs/1161-slow-stand-in-keeps-its-groups.md.
func TestAmongManyUnwellNodesASlowOneShedsOnlyWhatItLeadsBeyondTheUsualAndOnlyToSoundHeirs(t *testing.T) {
	for name, c := range map[string]struct {
		usual, keeps int
		heirless     []int
	}{
		"it leads twice the usual": {usual: 2, keeps: 2},
		"it leads the usual":       {usual: 4, keeps: 4},
		"one group has an heir":    {usual: 2, keeps: 3, heirless: []int{0, 8, 12}},
	} {
		s := newShedder()
		s.unwell, s.peer.Share, s.heirless = 2, float64(c.usual)/allGroups, c.heirless
		s.speed, s.room, s.stolen = 0.5, 1, 0.5
		if s.run(time.Minute); len(s.led()) != c.keeps || s.wasSick {
			t.Errorf("%s: it leads %v; sick: %t", name, s.led(), s.wasSick)
		}
	}
}

func TestANodeThatStaysSlowWithNoGroupsIsSick(t *testing.T) {
	s := newShedder()
	s.speed, s.room = 0.2, 0
	s.run(symptomTimeout + 6*time.Second)
	if len(s.shedAt) != ownGroups || s.report.State != sick {
		t.Errorf("it shed at %v, and says %+v", s.shedAt, s.report)
	}
}

func TestAGroupThatIsOneTooManyComesBackEverLessOften(t *testing.T) {
	s := newShedder()
	s.room = ownGroups - 1
	for range 3600 * 4 {
		if s.speed = 1; len(s.led()) > s.room { // it looks quick without that group
			s.speed = 0.5
		}
		s.run(time.Second / 4)
	}
	if len(s.returnedAt) < 2 || len(s.returnedAt) > 10 || s.wasSick {
		t.Errorf("in an hour the group came back at %v; sick: %t", s.returnedAt, s.wasSick)
	}
}

func TestANodeThatIsOnlyBusyKeepsItsGroupsAndIsNeverSick(t *testing.T) {
	for name, load := range map[string]func(*shedder){
		"all are short of CPU, and the queue gathers here": func(s *shedder) { s.slowdown, s.peer.Slowdown, s.load = 2, 2, 0.9 },
		"its groups have most rows":                        func(s *shedder) { s.slowdown, s.load = 2, 1.2 },
		"all share a core, and its turns come late for a second": func(s *shedder) {
			s.slowdown, s.peer.Slowdown, s.room = 3, 3, ownGroups
			s.run(time.Second)
			s.speed, s.room = 1/4.4, 0
			s.run(time.Second)
			s.speed = 1
		},
		"all share a core, and it is the last to clear its queue": func(s *shedder) { s.slowdown, s.peer.Slowdown, s.speed = 3, 3, 1/1.8 },
		"a burst slows all alike": func(s *shedder) {
			s.speed = 0.4
			s.run(400 * time.Millisecond) // the peers' news is on its way
			s.peer.Pace.Publish, s.peer.Commit = s.queued, s.queued
			s.peer.Pace.Speed *= s.speed
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShedder()
			s.room, s.queued = 0, 8*time.Second
			load(s)
			s.run(time.Hour)
			if len(s.shedAt) > 0 || s.wasSick {
				t.Errorf("it shed at %v, and says %+v", s.shedAt, s.report)
			}
		})
	}
}

func TestABusyNodeThatGetsThroughLittleIsStillSick(t *testing.T) {
	s := newShedder()
	s.room, s.queued, s.slowdown, s.peer.Slowdown, s.load = 0, 8*time.Second, 2, 2, 0.3
	s.run(2 * symptomTimeout)
	if !s.wasSick {
		t.Errorf("it says %+v", s.report)
	}
}

func TestASlowNodeAmongVirtualMachinesShedsWhatItMustAndIsNotSick(t *testing.T) {
	for name, queued := range map[string]time.Duration{"long waits": 700 * time.Millisecond, "short waits": 100 * time.Millisecond} {
		s := newShedder()
		s.speed, s.room, s.queued, s.slowdown, s.peer.Slowdown = 0.5, 3, queued, 1.8, 1.4
		if s.run(time.Minute); len(s.led()) != 3 || s.wasSick {
			t.Errorf("%s: it leads %v; sick: %t", name, s.led(), s.wasSick)
		}
	}
}

func TestANodeThatWasSickForItsSpeedTakesItsGroupsBackOneAtATime(t *testing.T) {
	s := newShedder()
	s.speed, s.room = 0.2, 0
	s.run(symptomTimeout + 6*time.Second)
	s.speed, s.room = 1, ownGroups
	for led, since := 0, s.now; led < ownGroups; s.run(time.Second / 4) {
		switch now := len(s.led()); {
		case s.now > time.Hour || now > led+1 || now > led && s.now-since < 2*time.Second:
			t.Fatalf("it leads %d groups at %v, and led %d from %v", now, s.now, led, since)
		case now > led:
			led, since = now, s.now
		}
	}
}

func TestAStandInHasLessRoomThanAnEqualMachineAndMoreThanAFarSlowerOne(t *testing.T) {
	node := func(speed, led float64) *fitness.Report {
		return &fitness.Report{Vitals: fitness.Vitals{Pace: fitness.Pace{Load: usualLoad, Led: led * usualLoad / 2, Speed: speed * usualSpeed}}}
	}
	usual, standIn, slow := node(1, 1), node(1, 1.5), node(0.5, 1)
	if !standIn.HasLessRoomThan(usual) || !slow.HasLessRoomThan(standIn) || usual.HasLessRoomThan(usual) || usual.HasLessRoomThan(standIn) {
		t.Error("a group would go to the wrong one")
	}
}
