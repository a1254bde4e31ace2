package fitness

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
)

// State says which groups a node should lead.
//
//	Healthy ──► Sick ◄──► OnTrial ──► Healthy
type State uint8

// The states. Their numbers are sent between nodes.
const (
	// Healthy: it leads its usual groups, and those of nodes that are dead or sick.
	Healthy State = iota
	// Sick: it leads only what no other node can. It stays so until its symptoms have gone and its back-off has ended.
	Sick
	// OnTrial: it leads one group, because some sicknesses show only under load.
	OnTrial
)

// Report is what a node tells the other origin nodes of itself.
type Report struct {
	State State
	// Evidence is why it is sick, or was before its trial.
	Evidence string `json:",omitempty"`
	// Yielding says that it leaves its groups to the others for a while, though it is not sick, to see whether they do better.
	Yielding bool `json:",omitempty"`
	// Shed lists the groups that it leaves to the others while it is healthy, because its machine is slow.
	Shed []int `json:",omitempty"`
	// InReserve says that its machine seems well again, and that only its record keeps it from leading more.
	InReserve bool `json:",omitempty"`
	// Depositions counts the times that it has lately lost groups which it was not handing over.
	Depositions int
	// Stuck lists the relays that it feeds and may not be getting through to; see [RelaysToProbe].
	Stuck  []string `json:",omitempty"`
	Vitals Vitals
}

// Describe tells an operator what is wrong with a node that is not healthy.
func (r *Report) Describe() string {
	if r.State == OnTrial {
		return r.Evidence + " (it is now on trial, with one group)"
	}
	return r.Evidence
}

// These are in units of a judge's symptomTimeout, which is 20 seconds at the default staleness target.
const (
	trialLength    = 4
	firstBackoff   = 10
	longestBackoff = 40
	// depositionMemory is how long a deposition counts for.
	depositionMemory = 10
)

// minSymptomTimeout outlasts a change of leader, and the age of the other nodes' reports.
const minSymptomTimeout = 3 * time.Second

// reconnection is the longest that a publisher takes to connect to a node that is back.
const reconnection = 5 * time.Second

// publishers names the symptom of [examinePublishers].
const publishers = "publishers"

// Judge is a node's judgement of itself. It is not safe for concurrent use.
type Judge struct {
	symptomTimeout time.Duration
	log            *slog.Logger

	state    State
	since    time.Duration
	evidence string
	// wait is the back-off of a Sick node, counted from since.
	wait    time.Duration
	backoff health.Backoff

	symptoms    map[string]*symptom
	depositions []time.Duration
	frontiers   frontiers
	slowPaths   slowPaths
	slowness    slowness
	shedding    shedding
	// report is the latest.
	report *Report
	// loneWitnessFrom is when one relay's evidence will count again.
	loneWitnessFrom time.Duration
}

type symptom struct {
	health.Symptom
	// evidence is from the last finding in which the symptom was present.
	evidence string
}

// NewJudge returns the judge of a healthy node, in a cluster with the given staleness target.
func NewJudge(target time.Duration, log *slog.Logger) *Judge {
	symptomTimeout := max(health.SymptomTimeout(target), minSymptomTimeout)
	// After a start or a pause, a node's publishers need time to reconnect and to become steady.
	fewPublishers := &symptom{Symptom: health.NewSymptom(symptomTimeout + SteadyPublisher + reconnection)}
	return &Judge{
		symptomTimeout: symptomTimeout, log: log, symptoms: map[string]*symptom{publishers: fewPublishers},
		frontiers: frontiers{target: target, symptomTimeout: symptomTimeout, recoveringUntil: map[string]time.Duration{}},
		slowPaths: slowPaths{symptomTimeout: symptomTimeout, paths: map[string]*slowPath{}},
		backoff:   health.Backoff{First: firstBackoff * symptomTimeout, Longest: longestBackoff * symptomTimeout},
	}
}

// Step takes the node's latest vitals, and the latest reports of the other nodes that are up. It returns the node's own report.
func (j *Judge) Step(now time.Duration, own Vitals, others map[string]*Report) *Report {
	peers := inOrder(others)
	pausedByOverload := own.Running < steady && isOverloaded(own, peers)
	j.countDepositions(now, own.Deposed && !pausedByOverload)
	j.observe(now, own, peers)

	evidence, hasSymptom := j.compareByYielding(now, own, peers)
	if !hasSymptom {
		evidence, hasSymptom = j.lastingSymptom()
	}
	switch inState := now - j.since; {
	case j.state != Sick && hasSymptom:
		j.fallSick(now, evidence, j.symptoms[slowMachine].Lasts() || len(j.shedding.groups) > 0)
	case j.state == Sick && !hasSymptom && j.backoffIsOver(inState, peers) && j.shedding.allowsTrial(now, own, peers):
		j.move(now, OnTrial)
		if j.shedding.wasSlow {
			j.shedding.probation.triedAt = now
		}
		j.log.Info("this node shows no symptoms, and takes one group on trial")
	case j.state == OnTrial && own.AwaitsGroup:
		j.since = now // a node that is too far behind to be handed its group has proved nothing
	case j.state == OnTrial && inState >= trialLength*j.symptomTimeout && j.isClear() && !j.slowPaths.yielding:
		j.evidence, j.loneWitnessFrom = "", now+j.backoff.Longest
		j.move(now, Healthy)
		j.shedding.endTrial(own)
		j.log.Info("this node has recovered, and takes its groups back")
	case j.state == Healthy && inState >= j.backoff.First:
		j.backoff.Reset()
	}
	j.takeBack(now, own, peers)
	j.report = &Report{
		State: j.state, Evidence: j.evidence, Yielding: j.slowPaths.yielding, Shed: j.shedding.groups,
		InReserve: !hasSymptom && j.shedding.isInReserve(now), Depositions: len(j.depositions), Stuck: own.stuckRelays(), Vitals: own,
	}
	return j.report
}

func (j *Judge) fallSick(now time.Duration, evidence string, isSlow bool) {
	j.evidence, j.wait = evidence, j.backoff.Next()
	if isSlow {
		j.shedding.wasSlow = true
		j.shedding.probation.begin(now)
	}
	j.move(now, Sick)
	j.log.Warn("this node is sick, and hands its groups to the others", "evidence", evidence)
}

func inOrder(reports map[string]*Report) (peers []*Report) {
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		peers = append(peers, reports[name])
	}
	return peers
}

func (j *Judge) compareByYielding(now time.Duration, own Vitals, peers []*Report) (evidence string, found bool) {
	before := j.slowPaths.yielding
	evidence, found = j.slowPaths.step(now, own, j.state, peers)
	if j.slowPaths.yielding && !before {
		j.log.Info("this node's rows are held up, and it hands its groups over for a while to see whether another does better")
	}
	return evidence, found
}

func (j *Judge) move(now time.Duration, to State) { j.state, j.since = to, now }

// countDepositions counts the loss of several groups at about the same time as one.
func (j *Judge) countDepositions(now time.Duration, deposed bool) {
	j.depositions = slices.DeleteFunc(j.depositions, func(at time.Duration) bool { return now-at > depositionMemory*j.symptomTimeout })
	if deposed && (len(j.depositions) == 0 || now-j.depositions[len(j.depositions)-1] > 2*interval) {
		j.depositions = append(j.depositions, now)
	}
}

// observe updates every symptom. Those of which there is no news, such as a link that nobody has now, fade.
func (j *Judge) observe(now time.Duration, own Vitals, peers []*Report) {
	own.Commit -= own.Excused // the others still compare themselves with all of it
	overloaded := isOverloaded(own, peers)
	findings := map[string]finding{
		"pauses":      examineRunning(own, peers, overloaded),
		"cpu":         examineCPU(own, j.state, peers),
		"contact":     examineContact(own, peers),
		publishers:    examinePublishers(own, peers),
		slowMachine:   j.examineSpeed(own, peers),
		"depositions": examineDepositions(len(j.depositions), peers),
	}
	for _, w := range waits {
		findings[w.name] = w.examine(own, peers, overloaded)
	}
	if standsIn(own, peers) {
		findings["commit"] = absent
	}
	if isOnlyBusy(own, peers) {
		findings["commit"], findings["follow"] = absent, absent
	}
	for region, found := range examineLinks(own, j.state, peers, j.loneWitnessWeight(now, peers)) {
		if overloaded && found.severity > 0 && (own.Running < steady || !deliversFarLess(region, own, peers)) {
			found = finding{severity: health.Absent / 4}
		}
		findings["link to "+region] = found
	}
	for region, found := range j.frontiers.examine(now, own, peers) {
		if !overloaded {
			findings["frontier in "+region] = found
		}
	}
	j.examineHolders(findings, own, peers, j.loneWitnessWeight(now, peers))
	for name := range findings {
		if j.symptoms[name] == nil {
			j.symptoms[name] = &symptom{Symptom: health.NewSymptom(j.symptomTimeout)}
		}
	}
	for name, s := range j.symptoms {
		found, examined := findings[name]
		if !examined {
			found = absent
		}
		s.Observe(now, found.severity)
		if found.severity > 0 {
			s.evidence = found.evidence
		}
	}
}

func (j *Judge) examineSpeed(own Vitals, peers []*Report) finding {
	hasShedAll := len(j.shedding.groups) > 0 && own.Share == 0
	if hasShedAll || j.state == Sick && j.symptoms[slowMachine].Lasts() {
		return j.slowness.examineAgain(own, peers)
	}
	return j.slowness.examine(own, peers)
}

// loneWitnessWeight weakens evidence that rests on one relay, which may be the sick one, or may be slow
// to this node on purpose. At half weight, its sibling has time to take over. And it has no weight while another node is sick,
// nor for a while after any has recovered. So however a relay picks its victims, it keeps only one from leading, and can seldom change which.
func (j *Judge) loneWitnessWeight(now time.Duration, peers []*Report) float64 {
	if slices.ContainsFunc(peers, func(peer *Report) bool { return peer.State != Healthy }) {
		j.loneWitnessFrom = now + j.backoff.Longest
	}
	if now < j.loneWitnessFrom {
		return 0
	}
	return 0.5
}

func (j *Judge) lastingSymptom() (evidence string, found bool) {
	for _, name := range slices.Sorted(maps.Keys(j.symptoms)) {
		if s := j.symptoms[name]; s.Lasts() {
			return s.evidence, true
		}
	}
	return "", false
}

// isClear reports whether no symptom is building up. A mild one takes longer than a trial to last.
func (j *Judge) isClear() bool {
	for _, s := range j.symptoms {
		if s.Level() > 0.25 {
			return false
		}
	}
	return true
}

// backoffIsOver cuts a long back-off short if no other node is doing well. This node may
// then be the best there is, and the one that leads has nobody else to compare itself with.
func (j *Judge) backoffIsOver(waited time.Duration, peers []*Report) bool {
	doesWell := func(peer *Report) bool { return peer.State == Healthy && !peer.Vitals.deliversLessThan(0.5) }
	if !slices.ContainsFunc(peers, doesWell) {
		return waited >= j.backoff.First
	}
	return waited >= j.wait
}
