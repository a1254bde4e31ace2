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

// Judge is a sender's view of the relays of other sites. It is not safe for concurrent use.
type Judge struct {
	target, patience time.Duration
	log              *slog.Logger
	relays           map[string]*record
	// Nobody is found sick before excusedUntil.
	excusedUntil time.Duration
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

	state    State
	evidence Evidence
	// failedToReceive: that has been a symptom since the verdict, whatever the evidence is now. So a probe must be passed.
	failedToReceive bool
	// until is the end of the back-off, of the probe or of the trial.
	until                        time.Duration
	betweenTrials, betweenProbes Backoff

	// failing and carrying follow the connection, and accused follows the reports.
	failing, carrying, accused Symptom
	// lastAiling is when it last showed a symptom, lasting or not. lastSound is when failing last did not last.
	lastAiling, lastSound time.Duration
	// cut is for [Judge.Cuts], and cutFrom names the sibling.
	cut     Symptom
	cutFrom string

	// A relay that has no load is probed when a sibling fails, to see whether it would do better.
	comparedWith             string
	comparisonEnd            time.Duration
	nextComparison           time.Duration
	betweenFailedComparisons Backoff
}

// NewJudge returns a judge that takes every relay to be healthy.
func NewJudge(target time.Duration, log *slog.Logger) *Judge {
	return &Judge{target: target, patience: Patience(target), log: log, relays: map[string]*record{}}
}

// firstBackoff is 2 minutes at the default target.
func (j *Judge) firstBackoff() time.Duration { return max(j.target/5, 3*j.patience) }

func (j *Judge) trialLength() time.Duration { return 5 * j.firstBackoff() }

// probeLength leaves time for a meter to settle, and for its reading to last.
func (j *Judge) probeLength() time.Duration { return 3*window + j.patience }

// Excuse has nobody found sick until some time, because connections are known to be disturbed.
func (j *Judge) Excuse(until time.Duration) { j.excusedUntil = until }

// Step takes the node's connections to the relays of other sites, and moves each relay to its next state. Call it several times a second.
func (j *Judge) Step(now time.Duration, connections []Peer) {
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
		name: connection.Name, site: connection.Site, incarnation: connection.Incarnation, lastSilent: now, lastAiling: now - first, lastSound: now,
		failing: NewSymptom(j.patience), carrying: NewSymptom(window), accused: NewSymptom(window), cut: NewSymptom(2 * j.patience),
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
	switch {
	case connection == nil || connection.Reading.Silent: // a dead relay is not a sick one
		r.lastSilent = now
		r.failing.Observe(now, Unclear)
	case connection.failing():
		r.failing.Observe(now, Present)
	case connection.Reading.New:
		r.failing.Observe(now, Unclear)
	default:
		r.failing.Observe(now, Absent)
	}
	if r.failing.Level() > 0.25 || r.accused.Level() > 0.25 {
		r.lastAiling = now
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
	if found {
		r.accused.Observe(now, float64(window)/float64(j.mustLast(now, evidence)))
	} else {
		r.accused.Observe(now, Absent)
	}
	if !found || !r.accused.Lasts() {
		evidence, found = j.shortfall(now, r)
	}
	j.compareWithIdleSiblings(now, r)
	j.observeCut(now, r)

	switch r.state {
	case Healthy, OnTrial:
		if found && now >= j.excusedUntil {
			j.condemn(now, r, evidence)
		} else if r.state == OnTrial && now >= r.until {
			j.move(r, Healthy)
		}
	case Sick:
		if !j.hasSymptoms(r) {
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
	case j.hasSymptoms(r):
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
	case j.hasSymptoms(r) || r.failing.Level() > 0.25 || now >= r.until && !r.carrying.Lasts():
		r.until = now + r.betweenProbes.Next()
		j.move(r, Sick)
	case now >= r.until:
		j.beginTrial(now, r)
	}
}

// condemn puts a verdict in force. The witness is acquitted, so that a partition always has a relay without one.
func (j *Judge) condemn(now time.Duration, r *record, evidence Evidence) {
	// One fault can show in several ways, so early in a trial any verdict is a relapse.
	early := r.until-now > j.trialLength()/2
	if relapse := r.state == OnTrial && (early || r.evidence.Cause == evidence.Cause); !relapse {
		r.betweenTrials.Reset()
	}
	wait := r.betweenTrials.Next()
	if evidence.Cause == CutFromRegion || evidence.Cause == SlowToSend {
		wait *= 3 // these may show only under load, and no probe can look for them
	}
	r.evidence, r.until = evidence, now+wait
	r.betweenProbes.Reset()
	j.move(r, Sick)
	if witness := j.relays[evidence.Witness]; witness.state.verdictInForce() {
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

// accusation returns what the relays' reports hold against one.
func (j *Judge) accusation(now time.Duration, r *record) (Evidence, bool) {
	for _, witness := range j.siblings(r) {
		if evidence, found := regionEvidence(r.connection, witness.connection); found && j.settled(now, r, witness) && witness.mayAccuse(now, r) {
			return evidence, true
		}
		trouble := r.connection.Report.Trouble
		if trouble != Well && !r.connection.Reading.Silent && witness.connection.Report.Trouble == Well && witness.state != Sick {
			return Evidence{Cause: trouble, Witness: witness.name}, true
		}
	}
	return Evidence{}, false
}

// mustLast returns for how long an accusation must stand before it is a verdict.
func (j *Judge) mustLast(now time.Duration, evidence Evidence) time.Duration {
	witness := j.relays[evidence.Witness]
	switch {
	case evidence.Cause == SlowToSend && !witness.connection.Report.SendsWell:
		// The witness may only have less to send. A budget can be more than any machine could fill.
		return 6 * j.patience
	case j.shaky(now, witness):
		return 3 * j.patience
	case evidence.Cause != CutFromRegion:
		// Siblings that share a trouble may not notice it at the same moment.
		return j.patience
	}
	return window
}

// shaky reports whether a witness has lately had symptoms of its own. Then the evidence must last three times as long.
// When both relays struggle, as on overloaded machines, each is the better one now and then, and a move only adds to the load.
func (j *Judge) shaky(now time.Duration, witness *record) bool {
	return now-witness.lastAiling < j.firstBackoff()
}

// settled reports whether two relays' complaints about each other can be believed. After
// one has been dead, or cut off from everything, those take a while to be withdrawn.
func (j *Judge) settled(now time.Duration, a, b *record) bool {
	return now-max(a.lastSilent, b.lastSilent) >= 2*longestDelay+2*j.patience
}

// mayAccuse keeps two relays that cannot talk from taking turns. The one that lost has been stale ever since, so
// it gets the work back only if most hosts need that, and only after a back-off, in case they lie.
func (r *record) mayAccuse(now time.Duration, suspect *record) bool {
	return r.state != Sick || now >= r.until && r.connection.Report.About(suspect.name).MostHosts
}

// shortfall returns the evidence that rows do not get from this sender to a relay, though they get to its sibling.
func (j *Judge) shortfall(now time.Duration, r *record) (Evidence, bool) {
	if !r.failing.Lasts() || !r.connection.failing() || r.connection.Reading.Silent {
		return Evidence{}, false
	}
	for _, witness := range j.siblings(r) {
		if j.shaky(now, witness) && min(now-r.lastSound, now-witness.lastAiling) < 2*j.patience {
			continue
		}
		own, other := r.connection.Reading, witness.connection.Reading
		if witness.state != Sick && witness.carrying.Lasts() && witness.connection.carrying() && linkIsSound(own, other) {
			return Evidence{Cause: SlowToReceive, Witness: witness.name, Share: own.Share(), WitnessShare: other.Share()}, true
		}
	}
	return Evidence{}, false
}

// hasSymptoms reports whether a relay under a verdict still shows why. One that cannot
// exchange rows with a sibling that has taken over is stale, whatever the hosts say by now.
func (j *Judge) hasSymptoms(r *record) bool {
	if r.failing.Lasts() || r.accused.Lasts() {
		return true
	}
	return slices.ContainsFunc(j.siblings(r), func(sibling *record) bool {
		return sibling.connection.Report.About(r.name).Own || r.connection.Report.About(sibling.name).Own
	})
}

// compareWithIdleSiblings has padding sent to the siblings of a failing relay, if they have no load that could show them to do better.
// Without it, a slow link would look sound from every relay that is idle, and the work would go back and forth.
func (j *Judge) compareWithIdleSiblings(now time.Duration, r *record) {
	suspected := r.failing.Level() > 0.25 && !r.state.verdictInForce()
	for _, other := range j.siblings(r) {
		switch comparing := other.comparedWith == r.name; {
		case comparing && !suspected:
			other.comparedWith = ""
			other.betweenFailedComparisons.Reset()
		case comparing && (now >= other.comparisonEnd || other.failing.Level() > 0.5):
			other.comparedWith = ""
			other.nextComparison = now + other.betweenFailedComparisons.Next()
		case !comparing && suspected && other.state != Sick && !other.connection.Reading.Backlogged && now >= max(other.nextComparison, other.comparisonEnd):
			other.comparedWith, other.comparisonEnd = r.name, now+j.probeLength()
		}
	}
}

// Probes reports whether a relay should be sent padding, whenever it has no rows to take.
func (j *Judge) Probes(now time.Duration, relay string) bool {
	r := j.relays[relay]
	return r != nil && (r.state == Probing || r.comparedWith != "" && now < r.comparisonEnd)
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

// Cuts names one of each two siblings that cannot talk, though both get rows to their hosts.
// Neither loses a job, but each goes stale on the other's partitions, so an operator should know.
func (j *Judge) Cuts() (cuts []Verdict) {
	for _, r := range j.inOrder() {
		if r.cut.Lasts() && !r.state.verdictInForce() {
			cuts = append(cuts, Verdict{Relay: r.name, State: r.state, Evidence: Evidence{Cause: CutFromRegion, Witness: r.cutFrom}})
		}
	}
	return cuts
}

// observeCut waits for the hosts to have their say, since they may notice a fault later than the relays do.
func (j *Judge) observeCut(now time.Duration, r *record) {
	severity := -Present
	for _, other := range j.siblings(r) {
		if other.name < r.name && !other.state.verdictInForce() && j.settled(now, r, other) && evenlyCut(r.connection, other.connection) {
			severity, r.cutFrom = Present, other.name
		}
	}
	r.cut.Observe(now, severity)
}
