package expiry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

// job is some mirrors of a table, and the leader of group 0 that hears them.
type job struct {
	*testing.T
	now     time.Duration
	clock   Clock
	call    *RollCall
	reports map[string]Report
	// running has the epoch of each mirror that reports.
	running map[string]uint64
	missing []string
	// The table is trained while a mirror runs, unless they all hang, and while there is a plain publisher.
	hangs, hasPlainPublisher bool
	trainedAt                time.Duration
}

func newJob(t *testing.T, writers ...string) *job {
	j := &job{T: t, clock: Clock{TTL: time.Hour}, running: map[string]uint64{}}
	j.changeLeader()
	for _, writer := range writers {
		j.running[writer] = 1
		j.run(3 * time.Second)
	}
	return j
}

func (j *job) changeLeader() { j.call, j.reports = NewRollCall(j.now), map[string]Report{} }

func (j *job) run(duration time.Duration) {
	for end := j.now + duration; j.now < end; {
		j.now += time.Second
		for writer, epoch := range j.running {
			j.reports[writer] = Report{Epoch: epoch, At: j.now, Trains: true}
		}
		if len(j.running) > 0 && !j.hangs || j.hasPlainPublisher {
			j.trainedAt = j.now
		}
		var next Roster
		j.missing, next = j.call.Take(j.now, j.trainedAt, j.clock, j.reports)
		j.clock = j.clock.Enrol(next)
	}
}

// expect lets the job run, and checks who is missing, and that the roster has come to rest with so many mirrors that are not closed.
func (j *job) expect(listed int, missing ...string) {
	j.Helper()
	j.run(time.Minute)
	revision := j.clock.Roster.Revision
	j.run(time.Minute)
	roster := j.clock.Roster
	unclosed := slices.DeleteFunc(slices.Clone(roster.Mirrors), func(m Mirror) bool { return m.State == Closed })
	if !slices.Equal(j.missing, missing) || len(unclosed) != listed || roster.Revision != revision {
		j.Fatalf("%q are missing, want %q of %d. After revision %d the roster is %+v", j.missing, missing, listed, revision, roster)
	}
}

func (j *job) close(writer string) {
	j.reports[writer] = Report{Epoch: j.running[writer], At: j.now}
	delete(j.running, writer)
}

func TestADeadMirrorIsMissingUntilItReturns(t *testing.T) {
	for _, dead := range []string{"first", "second"} {
		j := newJob(t, "first", "second")
		j.expect(2)
		delete(j.running, dead)
		j.expect(2, dead)
		j.changeLeader()
		j.expect(2, dead)
		j.running["newcomer"] = 1
		j.expect(3, dead)
		j.running[dead] = 2
		j.expect(3)
	}
}

func TestAMirrorThatWasClosedIsNotMissing(t *testing.T) {
	j := newJob(t, "a", "b")
	delete(j.running, "b")
	j.reports["b"] = Report{Epoch: 1, At: j.now}
	j.expect(1)
	j.changeLeader()
	j.expect(1)
}

func TestAJobThatIsKilledAndRestartedSmallerOrRenamedMissesNobody(t *testing.T) {
	for _, next := range []map[string]uint64{{"a": 2}, {"x": 1, "y": 1}} {
		j := newJob(t, "a", "b", "c")
		j.running = next
		j.expect(len(next))
	}
}

func TestAMirrorThatDiesWhileAllAreCutOffIsMissingAfterwards(t *testing.T) {
	j := newJob(t, "a", "b")
	clear(j.running)
	j.expect(2)
	j.running["a"] = 1
	j.expect(2, "b")
}

func TestMirrorsThatAreAllSilentAreMissingOnceAPlainPublisherGoesOn(t *testing.T) {
	j := newJob(t, "dead")
	clear(j.running)
	j.trainedAt = j.now + 2*time.Second // its own last rows
	j.expect(1)
	j.trainedAt = j.now
	j.expect(1, "dead")
	j.running["renamed"] = 1
	j.expect(1)
}

func TestANewLeaderThatHearsANewcomerFirstForgetsNobody(t *testing.T) {
	j := newJob(t, "a", "dead")
	j.running = map[string]uint64{"a": 1, "newcomer": 1}
	j.expect(3, "dead")
	j.changeLeader()
	delete(j.running, "a")
	j.run(5 * time.Second)
	j.running["a"] = 1
	j.expect(3, "dead")
}

func TestAFencedMirrorDoesNotStandForItsDeadSuccessor(t *testing.T) {
	j := newJob(t, "a", "b")
	j.running["b"] = 2
	j.expect(2)
	j.changeLeader()
	j.running["b"] = 1
	j.expect(2, "b")
}

func TestAMirrorThatIsGivenUpStaysOutUntilItReports(t *testing.T) {
	j := newJob(t, "a", "b")
	delete(j.running, "b")
	j.expect(2, "b")
	late := Roster{j.clock.Roster.Revision + 1, j.clock.Roster.Mirrors}
	j.clock = j.clock.Enrol(j.clock.Roster.Without(j.missing)).Enrol(late)
	j.expect(1)
	j.running["b"] = 1
	j.expect(2)
}

func TestTheWaitForAMirrorIsNotTraining(t *testing.T) {
	var keeper Timekeeper
	keeper.NotePublish(0, time.Hour)
	keeper.Pause()
	keeper.NotePublish(5*time.Minute, time.Hour)
	if tick, due := keeper.Next(5*time.Minute, Clock{TTL: time.Hour}, time.Hour); due {
		t.Errorf("the clock got %+v", tick)
	}
}

func TestAPauseOfItsLastPeerDoesNotMakeADeadMirrorForgotten(t *testing.T) {
	j := newJob(t, "dead", "peer")
	delete(j.running, "dead")
	j.expect(2, "dead")
	j.running["newcomer"] = 1
	j.expect(3, "dead")
	delete(j.running, "peer")
	j.run(time.Minute)
	j.running["peer"] = 1
	j.expect(3, "dead")

	delete(j.running, "peer")
	j.run(time.Minute)
	j.running["peer"] = 2
	j.expect(3, "dead")
}

func TestAPeersPauseBeforeADeadMirrorIsLeftBehindDoesNotMakeItForgotten(t *testing.T) {
	j := newJob(t, "dead", "peer")
	delete(j.running, "dead")
	j.running["newcomer"] = 1
	j.run(20 * time.Second)
	delete(j.running, "peer")
	j.expect(3, "peer")
	j.running["peer"] = 1
	j.expect(3, "dead")
}

func TestADeadMirrorIsStillMissingAfterItsPeerRestarts(t *testing.T) {
	j := newJob(t, "dead", "peer")
	delete(j.running, "dead")
	j.expect(2, "dead")
	j.running["peer"] = 2
	j.expect(2, "dead")
}

func TestADeadMirrorIsStillMissingIfItsPeerRestartsAtOnce(t *testing.T) {
	if knownbug.StillFails(t, `\[\] are missing, want \["dead"\]`) {
		return
	}
	j := newJob(t, "dead", "peer")
	delete(j.running, "dead")
	j.run(20 * time.Second)
	j.running["peer"] = 2
	j.expect(2, "dead")
}

func TestANewcomerThatJoinsUnderANewLeaderMakesNobodyForgotten(t *testing.T) {
	j := newJob(t, "a", "dead")
	j.changeLeader()
	j.running = map[string]uint64{"newcomer": 1}
	j.run(5 * time.Second)
	j.running["a"] = 1
	j.expect(3, "dead")
}

func TestASilentJobIsMissingOnlyOnceTheTableIsTrainedWithoutIt(t *testing.T) {
	for _, next := range []map[string]uint64{{"a": 2}, {"x": 1}} {
		j := newJob(t, "a", "b")
		clear(j.running)
		j.expect(2)
		j.hasPlainPublisher = true
		j.expect(2, "a", "b")
		j.changeLeader()
		j.expect(2, "a", "b")
		j.running = next
		j.expect(1)
	}
}

func TestAJobThatIsStoppedForTheNightIsNeverMissing(t *testing.T) {
	for _, next := range []map[string]uint64{{"a": 2}, {"x": 1}} {
		j := newJob(t, "a")
		clear(j.running)
		j.expect(1)
		j.running = next
		for range 60 {
			if j.run(time.Second); len(j.missing) > 0 {
				t.Fatalf("%q are missing", j.missing)
			}
		}
		j.expect(1)
	}
}

func TestAJobThatStopsSlowlyOrHangsFirstMayRestartSmaller(t *testing.T) {
	for lasts, hangs := range map[time.Duration]bool{35 * time.Second: false, time.Hour: true} {
		j := newJob(t, "a", "b")
		delete(j.running, "b")
		j.hangs = hangs
		j.run(lasts)
		clear(j.running)
		j.run(time.Minute)
		j.running["a"], j.hangs = 2, false
		j.expect(1)
	}
}

func TestAMirrorThatWasLeftBehindAndReturnedMayStopWithItsJob(t *testing.T) {
	j := newJob(t, "a", "b")
	delete(j.running, "b")
	j.expect(2, "b")
	j.running["b"] = 1
	j.expect(2)
	j.running = map[string]uint64{"x": 1}
	j.expect(1)
}

func TestAPeersNextMirrorIsNotANewJob(t *testing.T) {
	j := newJob(t, "dead", "peer")
	j.close("peer")
	j.expect(1)
	delete(j.running, "dead")
	j.changeLeader()
	for range 3 {
		j.running["peer"] = 1
		j.run(20 * time.Second)
		j.close("peer")
		j.run(5 * time.Second)
	}
	j.running["peer"] = 1
	j.expect(2, "dead")
}

func TestARosterRemembersOnlyTheLastClosedMirrors(t *testing.T) {
	j := newJob(t, "a")
	for i := range 2 * mostClosed {
		j.running[fmt.Sprint(i)] = 1
		j.run(3 * time.Second)
		j.close(fmt.Sprint(i))
	}
	j.expect(1)
	mirrors := j.clock.Roster.Mirrors
	if len(mirrors) != 1+mostClosed || slices.ContainsFunc(mirrors, func(m Mirror) bool { return m.Writer == "0" }) {
		t.Errorf("the roster is %+v", mirrors)
	}
}

func TestACloseThatALeaderHeardInAnEarlierTermDoesNotEndALaterMirror(t *testing.T) {
	j := newJob(t, "a", "b")
	j.close("b")
	j.expect(1)
	earlier := j.reports
	j.changeLeader()
	j.running["b"] = 1
	j.expect(2)
	delete(j.running, "b")
	j.changeLeader()
	j.reports = earlier
	j.expect(2, "b")
}

func TestTheNextJobsTrainingDoesNotCountForPeersThatHung(t *testing.T) {
	for _, next := range []string{"a", "renamed"} {
		j := newJob(t, "a", "b", "dead")
		delete(j.running, "dead")
		j.hangs = true
		j.run(10 * time.Minute)
		clear(j.running)
		j.run(5 * time.Second)
		j.running[next], j.hangs = 2, false
		j.expect(1)
	}
}

func TestAPeerThatTrainsBetweenItsReportsLeavesADeadMirrorBehind(t *testing.T) {
	j := newJob(t, "dead", "peer")
	clear(j.running)
	j.hasPlainPublisher = true // The last publish is then always later than the last report.
	for range 30 {
		j.reports["peer"] = Report{Epoch: 1, At: j.now, Trains: true}
		j.run(2 * time.Second)
	}
	j.running["peer"] = 2
	j.expect(2, "dead")
}

func TestAJobThatHangsBesideAPlainPublisherMayRestartSmaller(t *testing.T) {
	if knownbug.StillFails(t, `\["dead"\] are missing, want \[\]`) {
		return
	}
	j := newJob(t, "dead", "peer")
	delete(j.running, "dead")
	j.hangs, j.hasPlainPublisher = true, true
	j.run(10 * time.Minute)
	j.running["peer"], j.hangs = 2, false
	j.expect(1)
}

func TestAnotherJobsMirrorIsNotALoneDeadMirrorsSuccessor(t *testing.T) {
	if knownbug.StillFails(t, `\[\] are missing, want \["dead"\]`) {
		return
	}
	j := newJob(t, "dead", "hourly")
	j.close("hourly")
	j.expect(1)
	clear(j.running)
	j.run(time.Hour)
	j.running["hourly"] = 2
	j.expect(2, "dead")
}
