package health

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"
)

// State is where a relay stands with a sender.
//
//	Healthy ──► Sick ◄──► Recovering ──► Probing ──► OnTrial ──► Healthy
//	             ▲                          │           │
//	             └──────────────────────────┴───────────┘
type State uint8

// The states. In Sick, Recovering and Probing the verdict is in force, and the relay is the last choice for every job.
const (
	// Healthy is the first state.
	Healthy State = iota
	// Sick: its symptoms last.
	Sick
	// Recovering: it has no symptoms, though perhaps only because it has no work. It waits for its back-off to end.
	Recovering
	// Probing: it is sent padding at the rate that its rows would come. So a relay that is still
	// sick is found out without any job having moved, and without any row having waited.
	Probing
	// OnTrial: it has its jobs again. If it falls sick now, the next back-off is longer.
	OnTrial
)

func (s State) String() string {
	return [...]string{"healthy", "sick", "recovering", "probing", "on trial"}[s]
}

func (s State) verdictInForce() bool { return s == Sick || s == Recovering || s == Probing }

// noticeable is the level from which a symptom is more than noise, though it does not last yet.
const noticeable = 0.25

// Judge is a sender's view of the relays of other sites. It is not safe for concurrent use.
type Judge struct {
	target, symptomTimeout time.Duration
	log                    *slog.Logger
	relays                 map[string]*record
	// Nobody is found sick before excusedUntil.
	excusedUntil time.Duration
	// stepped is the time of the last Step, or zero.
	stepped time.Duration
}

// record is what a judge knows of one relay. It outlives the relay's connections.
type record struct {
	name, site  string
	incarnation uint64
	// connection is nil while there is none. Then lastSeen says since when.
	connection *Peer
	lastSeen   time.Duration
	// lastSilent is when it was last dead, paused or out of reach, as far as this sender could tell.
	lastSilent time.Duration
	// absences has the times at which it has lately fallen silent, and absent says that the last of those silences goes on.
	absences []time.Duration
	absent   bool

	state    State
	evidence Evidence
	// firstVerdict is when it was last found sick other than in a relapse.
	firstVerdict time.Duration
	// failedToReceive: that has been a symptom since the verdict, whatever the evidence is now. So a probe must be passed.
	failedToReceive bool
	// until is the end of the back-off, of the probe or of the trial.
	until                        time.Duration
	betweenTrials, betweenProbes Backoff

	// tenure is from when it last took over a sibling's work while it was not ready; see tenure.go.
	tenure tenure
	// moved is for move_back.go.
	moved handedOver

	// failing and carrying follow the connection, and accused follows the reports.
	failing, carrying, accused Symptom
	// accusedOf is the cause of the last accusation.
	accusedOf Cause
	// starved is failing at its worst: nearly all the time, under a quarter gets through or a quarter is lost.
	// longStarved is the same, but must go on for as long as a trial.
	starved, longStarved Symptom
	// longCut adds up the accusations of a cut since its last verdict. Unlike accused, it is not emptied by a gap of seconds.
	longCut Symptom
	// lastWell is when it last had no trace of failing or accused. lastReady is when it last may have been ready, by its own word.
	lastWell, lastReady time.Duration
	// lastAiling is when it last showed a symptom, lasting or not. lastSound is when failing last did not last.
	lastAiling, lastSound time.Duration
	// lastLoss is when its connection last lost more than a stray packet.
	lastLoss time.Duration
	// lastHeavyLoss is when it last lost enough for that to count against it by itself.
	lastHeavyLoss time.Duration
	// lastUnsteady is when it last said that its process was.
	lastUnsteady time.Duration
	// lastShort is when it last said that rows were waiting for its cores.
	lastShort time.Duration

	// A relay that has no load is probed when a sibling fails, to see whether it would do better.
	comparedWith             string
	comparisonEnd            time.Duration
	nextComparison           time.Duration
	betweenFailedComparisons Backoff
}

// NewJudge returns a judge that takes every relay to be healthy.
func NewJudge(target time.Duration, log *slog.Logger) *Judge {
	return &Judge{target: target, symptomTimeout: SymptomTimeout(target), log: log, relays: map[string]*record{}}
}

// firstBackoff is 2 minutes at the default target.
func (j *Judge) firstBackoff() time.Duration { return max(j.target/5, 3*j.symptomTimeout) }

func (j *Judge) trialLength() time.Duration { return 5 * j.firstBackoff() }

// probeLength leaves time for a meter to settle, and for its reading to last.
func (j *Judge) probeLength() time.Duration { return 3*window + j.symptomTimeout }

// Excuse has nobody found sick until some time, because connections are known to be disturbed.
func (j *Judge) Excuse(until time.Duration) { j.excusedUntil = max(j.excusedUntil, until) }

// Step takes the node's connections to the relays of other sites, and moves each relay to its next state. Call it several times a second.
func (j *Judge) Step(now time.Duration, connections []Peer) {
	if j.stepped != 0 && now-j.stepped > longestObservation {
		j.Excuse(now + 2*j.symptomTimeout) // a sender that was held up itself is a poor judge
	}
	j.stepped = now
	for _, connection := range connections {
		if j.relays[connection.Name] == nil {
			j.relays[connection.Name] = j.newRecord(now, connection)
		}
	}
	records := j.inOrder()
	for _, r := range records {
		j.observe(now, r, find(connections, r.name))
	}
	for _, r := range records {
		if r.connection != nil {
			j.step(now, r)
		} else if now-r.lastSeen > 3*j.firstBackoff() {
			delete(j.relays, r.name) // it is dead or removed, rather than too sick to connect
		}
	}
}

func (j *Judge) newRecord(now time.Duration, connection Peer) *record {
	first := j.firstBackoff()
	return &record{
		name: connection.Name, site: connection.Site, incarnation: connection.Incarnation,
		lastSilent: now, lastSound: now, lastAiling: now - first, lastLoss: now - first,
		lastHeavyLoss: now - first, lastUnsteady: now - j.trialLength(), lastShort: now - first,

		failing:  NewSymptom(j.symptomTimeout),
		starved:  NewSymptom(6 * j.symptomTimeout),
		carrying: NewSymptom(window),
		accused:  NewSymptom(window),

		longStarved: NewSymptom(j.trialLength()),
		longCut:     NewSymptom(j.trialLength()),

		betweenTrials:            Backoff{First: first, Longest: 16 * first},
		betweenProbes:            Backoff{First: first, Longest: 2 * first},
		betweenFailedComparisons: Backoff{First: first, Longest: 2 * first},
	}
}

func (j *Judge) inOrder() []*record {
	records := make([]*record, 0, len(j.relays))
	for _, name := range slices.Sorted(maps.Keys(j.relays)) {
		records = append(records, j.relays[name])
	}
	return records
}

func (j *Judge) observe(now time.Duration, r *record, connection *Peer) {
	if connection != nil && connection.Report == nil {
		connection = nil
	}
	r.connection = connection
	if connection != nil {
		r.lastSeen = now
	}
	if connection != nil && connection.Incarnation != r.incarnation {
		// A restart is an operator's usual remedy, so it ends the back-off.
		r.incarnation = connection.Incarnation
		r.until, r.lastSilent = min(r.until, now), now
	}
	j.noteAbsence(now, r)
	switch {
	case connection == nil || connection.Reading.Silent: // a dead relay is not a sick one
		r.lastSilent = now
		r.failing.Observe(now, Unclear)
	case connection.failing() && connection.Reading.ofRemote().Share() >= failingShare:
		r.failing.Observe(now, Present/5) // a small shortfall takes long to do harm
	case connection.failing():
		r.failing.Observe(now, Present)
	case connection.Reading.New:
		r.failing.Observe(now, Unclear)
	default:
		r.failing.Observe(now, Absent)
	}
	r.starved.Observe(now, starvation(connection, r.starved.Level()))
	r.longStarved.Observe(now, starvation(connection, r.longStarved.Level()))
	if r.failing.Level() == 0 && r.accused.Level() == 0 {
		r.lastWell = now
	}
	if connection != nil && connection.Report.Ready {
		r.lastReady = now
	}
	if r.failing.Level() > noticeable || r.accused.Level() > noticeable {
		r.lastAiling = now
	}
	if connection != nil && connection.Reading.Retransmitted > strayLoss*connection.Reading.Sent {
		r.lastLoss = now
	}
	if connection != nil && connection.Reading.Retransmitted > HeavyLoss*connection.Reading.Sent {
		r.lastHeavyLoss = now
	}
	if connection != nil && connection.Report.Process.Unsteady {
		r.lastUnsteady = now
	}
	if connection != nil && r.supply().Short {
		r.lastShort = now
	}
	if !r.failing.Lasts() {
		r.lastSound = now
	}
	if connection != nil && connection.carrying() {
		r.carrying.Observe(now, Present)
	} else {
		r.carrying.Observe(now, -Present)
	}
}

// siblings returns the connected relays that could take over from one.
func (j *Judge) siblings(r *record) (siblings []*record) {
	for _, name := range r.connection.Report.Siblings {
		other := j.relays[name]
		if other != nil && other != r && other.site == r.site && other.connection != nil && !other.connection.Reading.Silent {
			siblings = append(siblings, other)
		}
	}
	return siblings
}

func (j *Judge) step(now time.Duration, r *record) {
	evidence, found := j.accusation(now, r)
	if r.state.verdictInForce() {
		r.longCut = NewSymptom(j.trialLength())
	}
	r.longCut.Observe(now, severityOf(found && evidence.Cause == CutFromRegion))
	switch {
	case found:
		r.accusedOf = evidence.Cause
		r.accused.Observe(now, float64(window)/float64(j.mustLast(now, r, evidence)))
	case r.accusedOf == Starved:
		r.accused.Observe(now, -Present) // a robbed relay that is on time more often than not is keeping up
	default:
		r.accused.Observe(now, Absent)
	}
	if !found || !r.accused.Lasts() {
		evidence, found = j.shortfall(now, r)
	}
	if !found {
		evidence, found = j.comesAndGoes(now, r)
	}
	j.compareWithIdleSiblings(now, r)

	switch r.state {
	case Healthy, OnTrial:
		if found && now >= j.excusedUntil {
			j.condemn(now, r, evidence)
		} else if r.state == OnTrial && now >= r.until {
			j.move(r, Healthy)
		}
		j.moveBackIfNoBetter(now, r)
	case Sick:
		if j.staysStarved(r) {
			r.until = max(r.until, now+j.firstBackoff()) // it has to catch up from its sibling before it can import
		} else if !j.hasSymptoms(now, r) {
			j.move(r, Recovering)
		}
	case Recovering:
		j.stepRecovering(now, r)
	case Probing:
		j.stepProbing(now, r)
	}
	if found && r.state.verdictInForce() && evidence.Cause != r.evidence.Cause {
		r.evidence = evidence
	}
	if r.state.verdictInForce() && (r.failing.Lasts() || r.evidence.Cause == SlowToReceive) {
		r.failedToReceive = true
	}
}

func (j *Judge) stepRecovering(now time.Duration, r *record) {
	switch {
	case j.hasSymptoms(now, r):
		j.move(r, Sick)
	case now < r.until:
	case r.failedToReceive:
		r.until = now + j.probeLength()
		j.move(r, Probing)
	default:
		j.beginTrial(now, r)
	}
}

func (j *Judge) stepProbing(now time.Duration, r *record) {
	switch {
	case j.hasSymptoms(now, r) || r.failing.Level() > noticeable || j.losesPacketsAlone(now, r) || now >= r.until && !r.carrying.Lasts():
		r.until = now + r.betweenProbes.Next()
		j.move(r, Sick)
	case now >= r.until:
		j.beginTrial(now, r)
	}
}

// losesPacketsAlone reports whether a relay is losing many packets, and no sibling has lately lost any to show that the link is the cause.
// A probe may be a few packets a second, so a lossy card has too many lucky moments for its loss to last.
func (j *Judge) losesPacketsAlone(now time.Duration, r *record) bool {
	lossy := func(sibling *record) bool { return now-sibling.lastLoss < j.firstBackoff() }
	return r.lastHeavyLoss == now && !slices.ContainsFunc(j.siblings(r), lossy)
}

// condemn puts a verdict in force. The witness is acquitted, so that a partition always has a relay without one.
func (j *Judge) condemn(now time.Duration, r *record, evidence Evidence) {
	// One fault can show in several ways, so early in a trial any verdict is a relapse.
	early := r.until-now > j.trialLength()/2
	if relapse := r.state == OnTrial && (early || r.evidence.Cause == evidence.Cause); !relapse {
		r.betweenTrials.Reset()
		r.firstVerdict = now
	}
	wait := r.betweenTrials.Next()
	switch evidence.Cause {
	case CutFromRegion:
		wait *= 3 // it may show only under load, and no probe can look for that
	case SlowToSend:
		// Only real work shows it, so each trial moves jobs twice, and the first must not come soon. After that the
		// relay waits for as long as it has been sick, so that the verdict outlasts the fault by no more than the fault lasted.
		wait = min(max(now-r.firstVerdict, j.trialLength()), 3*r.betweenTrials.Longest)
	}
	r.evidence, r.until = evidence, now+wait
	r.betweenProbes.Reset()
	j.move(r, Sick)
	witness := j.relays[evidence.Witness]
	if evidence.Cause == CutFromRegion && !witness.connection.Report.Ready {
		witness.tenure = r.tenure.next(now, j.trialLength())
	}
	if evidence.concernsIntake() {
		j.noteMove(now, r, witness)
	}
	if witness.state.verdictInForce() {
		j.beginTrial(now, witness)
	}
}

func (j *Judge) beginTrial(now time.Duration, r *record) {
	r.until, r.failedToReceive = now+j.trialLength(), false
	j.move(r, OnTrial)
}

func (j *Judge) move(r *record, to State) {
	switch {
	case to == Sick && !r.state.verdictInForce():
		j.log.Warn("a relay is sick", "relay", r.name, "evidence", r.evidence.String())
	case to == OnTrial:
		j.log.Info("a relay that was sick gets its work back", "relay", r.name)
	}
	r.state = to
}

// Verdict says that a relay is sick.
type Verdict struct {
	Relay    string
	State    State
	Evidence Evidence
	// Replaceable: the sender can reach a sibling that has no verdict.
	Replaceable bool
}

func (v Verdict) String() string { return fmt.Sprintf("%s (%v) %v", v.Relay, v.State, v.Evidence) }

// Verdicts lists those in force, in order of name.
func (j *Judge) Verdicts() (verdicts []Verdict) {
	for _, r := range j.inOrder() {
		if !r.state.verdictInForce() {
			continue
		}
		well := func(sibling *record) bool { return !sibling.state.verdictInForce() }
		replaceable := r.connection == nil || slices.ContainsFunc(j.siblings(r), well)
		verdicts = append(verdicts, Verdict{Relay: r.name, State: r.state, Evidence: r.evidence, Replaceable: replaceable})
	}
	return verdicts
}
