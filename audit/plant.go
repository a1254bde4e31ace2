//go:build linux

package main

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"slices"
	"time"
)

// A plant is a false entry that a checker must catch. It is put in a copy of a record in which all held.
type plant struct {
	checker, what string
	falsify       func(r *Record, truth *findings)
}

const aHost = origin + 1

var plants = []plant{
	{"published", "a value with a wrong bit", func(r *Record, t *findings) { someRow(r, aHost, found).Hash ^= 2 }},
	{"published", "a true value under a wrong version", func(r *Record, t *findings) {
		someRow(r, aHost, func(s Seen) bool { return found(s) && !t.rounded(s.Row) }).Version++
	}},
	{"published", "a value served before it was sent", func(r *Record, t *findings) {
		f := lastFact(t, hotRow(t))
		answer(r, aHost, f.sent-time.Second, f.Seen)
	}},
	{"absent", `"not found" for a row that exists`, hideARow},
	{"forward", "the previous version, just after the last", func(r *Record, t *findings) {
		facts := t.facts[hotRow(t)]
		answer(r, aHost, r.Settled+time.Hour, facts[len(facts)-2].Seen)
	}},
	{"forward", `"not found" under a lower version`, func(r *Record, t *findings) {
		s := *someRow(r, aHost, func(s Seen) bool { return !found(s) && s.Version > 0 })
		s.Version--
		answer(r, aHost, r.Settled+time.Hour, s)
	}},
	{"fresh", "a row that is 10 ms past the bound", func(r *Record, t *findings) {
		first := t.facts[hotRow(t)][0].Seen
		for _, f := range t.facts[hotRow(t)] {
			if first = f.Seen; t.superseded(first).Hash != 0 {
				break
			}
		}
		answer(r, aHost, t.superseded(first).known+r.Bound+10*time.Millisecond, first)
	}},
	{"late", "a fresh answer that is past the bound when a Reader returns it", func(r *Record, t *findings) {
		facts := t.facts[hotRow(t)]
		answer(r, aHost, facts[len(facts)-2].known, facts[len(facts)-2].Seen)
		r.Answers[len(r.Answers)-1].Got = facts[len(facts)-1].known + r.Bound + r.Lateness + handOver + 10*time.Millisecond
	}},
	{"export", "an export that lacks rows", func(r *Record, t *findings) {
		r.Answers = append(r.Answers, Answer{Kind: export, Sent: r.Settled, Got: r.Settled, Rows: []Seen{lastFact(t, hotRow(t)).Seen}})
	}},
	{"durable", "an export with the previous version of a row", func(r *Record, t *findings) {
		facts := t.facts[hotRow(t)]
		r.Answers = append(r.Answers, Answer{Kind: export, Sent: r.Settled, Got: r.Settled, Rows: []Seen{facts[len(facts)-2].Seen}})
	}},
	{"rescued", "a rescue that leaves the previous value of a row, under a new version", func(r *Record, t *findings) {
		facts := t.facts[hotRow(t)]
		after := make([]Seen, len(r.Rows))
		after[hotRow(t)] = Seen{hotRow(t), era, facts[len(facts)-2].Hash}
		r.Losses = append(r.Losses, Span{0, never})
		r.Rescues = append(r.Rescues, Rescue{"planted", r.Settled, []Seen{facts[len(facts)-1].Seen}, after, false})
	}},
	{"revived", "a rescue that brings back a deleted row", func(r *Record, t *findings) {
		i := slices.IndexFunc(t.facts, func(f []fact) bool { return len(f) == 2 && found(f[0].Seen) && !found(f[1].Seen) })
		after := make([]Seen, len(r.Rows))
		after[i] = Seen{int32(i), era, t.facts[i][0].Hash}
		r.Rescues = append(r.Rescues, Rescue{"planted", r.Settled, []Seen{t.facts[i][1].Seen}, after, true})
	}},
	{"deleted", "a count with a deleted row", func(r *Record, t *findings) { r.Counts = append(r.Counts, Count{Host: aHost, Deleted: 1}) }},
	{"deleted", "a deleted row that returns", func(r *Record, t *findings) {
		i := slices.IndexFunc(t.facts, func(f []fact) bool { return len(f) == 2 && found(f[0].Seen) && !found(f[1].Seen) })
		answer(r, aHost, r.Settled+time.Hour, t.facts[i][0].Seen)
	}},
	{"durable", "an acknowledged write that the origin lacks", func(r *Record, t *findings) {
		f := lastFact(t, hotRow(t))
		r.Batches = append(r.Batches, &Batch{Writer: "ghost", Rows: []int32{f.Row}, Hashes: []uint64{1}, Versions: []uint64{f.Version + 1}, Sent: r.Settled, Done: r.Settled})
	}},
	{"converge", "a host that ends one version behind", func(r *Record, t *findings) {
		facts := t.facts[hotRow(t)]
		answer(r, aHost, r.Settled+time.Hour, facts[len(facts)-2].Seen)
		r.Answers[len(r.Answers)-1].Kind = sweep
	}},
	{"order", "two writes that land in the wrong order", func(r *Record, t *findings) {
		f := t.facts[hotRow(t)][0]
		r.Batches = append(r.Batches, &Batch{Writer: "ghost", Rows: []int32{f.Row}, Hashes: []uint64{1}, Versions: []uint64{f.Version - 1}, Sent: r.Settled, Done: r.Settled})
	}},
	{"killed", "a value that lands over a write which began after its trainer's death", func(r *Record, t *findings) {
		f := lastFact(t, hotRow(t))
		r.Batches = append(r.Batches, &Batch{Writer: "ghost", Rows: []int32{f.Row}, Hashes: []uint64{1}, Sent: 1, Killed: 2, Done: never})
		answer(r, aHost, r.Settled+time.Hour, Seen{f.Row, f.Version + 1000, 1})
	}},
	{"retry", "a repeat that gets a new version", func(r *Record, t *findings) {
		i := slices.IndexFunc(r.Repeats, func(repeat Repeat) bool { return !t.rounded(r.Batches[repeat.Batch].Rows[0]) })
		r.Repeats[i].Versions[0]++
	}},
	{"fencing", "a replaced writer that is acknowledged", func(r *Record, t *findings) {
		fencedBatch(r, t).Versions = []uint64{1}
	}},
	{"fencing", "a replaced writer's value that is served", func(r *Record, t *findings) {
		b := fencedBatch(r, t)
		answer(r, aHost, b.Done, Seen{b.Rows[0], 1, b.Hashes[0]})
	}},
	{"scan", "a scan with a row twice", func(r *Record, t *findings) { a := lastScan(r); a.Rows = append(a.Rows, a.Rows[0]) }},
	{"scan", "a scan that lacks rows", func(r *Record, t *findings) { a := lastScan(r); a.Rows = a.Rows[20:] }},
	{"readyz", "/readyz passing between refusals", func(r *Record, t *findings) {
		r.Probes = append(r.Probes, Probe{Host: aHost, Ready: true, Refused: true})
	}},
	{"budget", "budgets 3% lower", func(r *Record, t *findings) {
		leaveOutStandbys(r)
		for i := range r.Budgets {
			r.Budgets[i].Bits -= r.Budgets[i].Bits * 3 / 100
		}
	}},
	{"budget", "a link whose senders together are a few bytes over in 10 s", func(r *Record, t *findings) { overspend(r, r.Senders[0].To) }},
	{"budget", "the same for the egress", func(r *Record, t *findings) { overspend(r, "*") }},
	{"pace", "a link that carries a third more than its budget for half a second", func(r *Record, t *findings) {
		r.Paces = append(r.Paces, Budget{Span{r.Settled + time.Hour, never}, r.Senders[0].From, r.Senders[0].To, 12_000})
		for i := range 2 {
			at, bytes := r.Settled+time.Hour+time.Duration(i)*500*time.Millisecond, slices.Clone(r.Samples[len(r.Samples)-1].Bytes)
			bytes[0] += int64(i) * 1000
			r.Samples = append(r.Samples, Sample{Span{at, at}, bytes})
		}
	}},
	{"failover", "a Reader that fails beside a good host", func(r *Record, t *findings) {
		for at := 10 * time.Second; at < r.Settled; at += time.Second {
			r.Failures = append(r.Failures, Failure{r.Hosts[aHost].Region, at, at, []int{0}, "planted", nil, true})
		}
	}},
	{"partial", "a Reader that leaves out rows which it could have had", func(r *Record, t *findings) { leaveOut(r, 0, nil) }},
	{"partial", "the same, where each host denied only another partition", func(r *Record, t *findings) { leaveOut(r, 0, denyAll(r, 1)) }},
	{"partial", "the same, where all hosts but one denied that partition", func(r *Record, t *findings) {
		leaveOut(r, 0, slices.Delete(denyAll(r, 0, 1), aHost, aHost+1))
	}},
	{"partial", "hosts that for 2 s deny a Reader what they give to others", func(r *Record, t *findings) { leaveOut(r, 2*time.Second, denyAll(r, 0, 1)) }},
	{"outage", "a failed lookup in a calm", func(r *Record, t *findings) {
		r.Calms = append(r.Calms, Calm{Span: Span{0, never}, Region: sites[1]})
		r.Failures = append(r.Failures, Failure{Region: sites[1], Sent: 1, Got: 2})
	}},
	{"outage", "a slow publish in a calm", func(r *Record, t *findings) { r.Calms = append(r.Calms, Calm{Span: Span{0, never}}) }},
	{"status", `"All is well." while a region fails its lookups`, func(r *Record, t *findings) {
		at := allWellLater(r)
		failLookups(r, sites[1], Span{at - longestSilence, at})
	}},
	{"status", "the same while a publish waits", func(r *Record, t *findings) {
		at := allWellLater(r)
		r.Batches = append(r.Batches, &Batch{Writer: "ghost", Rows: []int32{hotRow(t)}, Hashes: []uint64{1}, Sent: at - longestSilence, Done: at + time.Second})
	}},
	{"status", "the same while the only host that answers is past the target", func(r *Record, t *findings) {
		facts := t.facts[hotRow(t)]
		answer(r, aHost, allWellLater(r), facts[len(facts)-2].Seen)
		r.Answers[len(r.Answers)-1].Kind = sweep
	}},
	{"hang", "a wait that ran out", func(r *Record, t *findings) { r.Waits[0].Missing = "planted" }},
	{"checksum", "a wrong checksum from a sound node", func(r *Record, t *findings) { r.Mismatches = append(r.Mismatches, Mismatch{Node: "planted"}) }},
	{"mixed", "a row of the base release in a request for another", func(r *Record, t *findings) {
		r.Releases = append(r.Releases, Release{"v2", map[int32]uint64{hotRow(t): 1}})
		r.Requests = append(r.Requests, Request{Release: "v2", Rows: []Seen{lastFact(t, hotRow(t)).Seen}})
	}},
	{"switch", "a live release that nobody promoted", func(r *Record, t *findings) { r.Requests = append(r.Requests, Request{Release: "v2", Live: true}) }},
	{"past", "a rollback that leaves a row as it was only later", func(r *Record, t *findings) {
		f := lastFact(t, hotRow(t))
		r.Pasts = append(r.Pasts, Past{"planted", f.sent - time.Second, []Seen{{Row: f.Row, Hash: f.Hash}}})
	}},
	{"past", "a rollback that goes too far back", func(r *Record, t *findings) {
		facts := t.facts[hotRow(t)]
		r.Pasts = append(r.Pasts, Past{"planted", r.Settled, []Seen{facts[len(facts)-2].Seen}})
	}},
	{"fencing", "writers that go on after a rollback", func(r *Record, t *findings) {
		r.Rollbacks = append(r.Rollbacks, Rollback{Done: r.Settled / 3, ResumeBegan: r.Settled / 3})
	}},
	{"refused", "a row that broke a guard, and is served", func(r *Record, t *findings) {
		b := r.Batches[slices.IndexFunc(r.Batches, func(b *Batch) bool { return len(b.Versions) > 0 && b.Err == "" })]
		b.Forbidden = b.Rows[:1]
	}},
	{"refused", "a healthy batch that a guard refuses", func(r *Record, t *findings) { r.Batches[0].Err = "over the table's max_norm" }},
	{"expired", "a row that is gone within its ttl", func(r *Record, t *findings) {
		hideARow(r, t)
		for i := range r.Tables {
			r.Tables[i].TTL = time.Hour
		}
	}},
	{"fresh", "a model whose own bound is shorter than its rows are stale", func(r *Record, t *findings) { r.Tables[exactTable].Bound = time.Second }},
	{"lifecycle", "a step that left a wrong row", func(r *Record, t *findings) { r.Lifecycle = "planted" }},
	{"crash", "a node that exited", func(r *Record, t *findings) { r.Crashes = append(r.Crashes, "planted") }},
	{"not-tested", "a record with no answers", func(r *Record, t *findings) { r.Answers = nil }},
}

// plantAll shows that each checker can fail. It returns the exit status.
func plantAll(r *Record) (status int) {
	truth := check(r)
	var saved bytes.Buffer
	must(gob.NewEncoder(&saved).Encode(r))
	for _, p := range plants {
		var copy *Record
		must(gob.NewDecoder(bytes.NewReader(saved.Bytes())).Decode(&copy))
		p.falsify(copy, truth)
		outcome := "caught"
		if check(copy).counts[p.checker] == 0 {
			outcome, status = "MISSED", unusable
		}
		fmt.Printf("planted: %-10s %s %s\n", p.checker, outcome, p.what)
	}
	return status
}

// hideARow changes a host's answer for a row that exists to "not found".
func hideARow(r *Record, t *findings) {
	excuse := func(w write) bool { return w.hash == 0 && !w.acked } // A delete with no answer may have landed.
	someRow(r, aHost, func(s Seen) bool { return found(s) && !slices.ContainsFunc(t.writes[s.Row], excuse) }).Hash = 0
}

// leaveOutStandbys drops the origin nodes that feed nobody, and the part of each budget that they keep and hardly use
// (docs/configuration.md). What is left of the budgets is what the others can fill.
func leaveOutStandbys(r *Record) {
	const keptBytesPerSecond = 4000
	last, standbys := r.Samples[len(r.Samples)-1], map[string]bool{}
	for i, sent := range last.Bytes {
		if s := r.Senders[i]; s.From == sites[0] && float64(sent) < keptBytesPerSecond*last.To.Seconds() {
			standbys[s.Node], r.Senders[i] = true, Sender{}
		}
	}
	for i, b := range r.Budgets {
		if b.Source == sites[0] {
			r.Budgets[i].Bits -= 8 * keptBytesPerSecond * len(standbys)
		}
	}
}

// overspend adds a window in which the origin's nodes together send a little more than a budget, and each much less.
func overspend(r *Record, target string) {
	const each = 1000
	at, before := r.Settled+time.Hour, r.Samples[len(r.Samples)-1].Bytes
	after, bits := slices.Clone(before), -1
	for i, s := range r.Senders {
		if s.From == sites[0] && (s.To == target || target == "*") {
			after[i], bits = after[i]+each, bits+each*8/10
		}
	}
	for i := range r.Budgets {
		if b := &r.Budgets[i]; b.Source == sites[0] && b.Target == target {
			b.To = min(b.To, at-time.Minute)
		}
	}
	r.Budgets = append(r.Budgets, Budget{Span{at, never}, sites[0], target, bits})
	r.Samples = append(r.Samples, Sample{Span{at, at}, before}, Sample{Span{at + 10*time.Second, at + 10*time.Second}, after})
}

// leaveOut has a Reader lack partitions 0 and 1 for some time, in which the sweeps were refused only the second.
func leaveOut(r *Record, length time.Duration, denials []Denial) {
	from := r.Settled - 10*time.Second
	// It begins just before a sweep of the first, so that one falls within its length however slow they are.
	from = r.Answers[slices.IndexFunc(r.Answers, func(a Answer) bool {
		return a.Kind == sweep && a.Host == aHost && a.Table == exactTable && a.Partition == 0 && a.Sent >= from
	})].Sent - 1
	for host := range r.Hosts {
		r.Refusals = append(r.Refusals, Refusal{host, 1, from, true})
	}
	for at := from; at <= from+length; at += 50 * time.Millisecond {
		r.Failures = append(r.Failures, Failure{r.Hosts[aHost].Region, at, at, []int{0, 1}, "planted", denials, true})
	}
}

// allWellLater has status say that all is well long after the run, and returns when.
func allWellLater(r *Record) moment {
	at := r.Settled + time.Hour
	r.AllWell = append(r.AllWell, Span{at, at})
	return at
}

// failLookups has a region's Reader fail once a second.
func failLookups(r *Record, region string, span Span) {
	for at := span.From; at <= span.To; at += time.Second {
		r.Failures = append(r.Failures, Failure{Region: region, Sent: at, Got: at, Err: "planted"})
	}
}

func denyAll(r *Record, denied ...int) (denials []Denial) {
	for _, h := range r.Hosts {
		denials = append(denials, Denial{h.Name, denied})
	}
	return denials
}

// fencedBatch returns a write of an exact row that was sent under a replaced epoch. A slow run may have none, and is given one.
func fencedBatch(r *Record, t *findings) *Batch {
	for _, b := range r.Batches {
		if b.Fenced && b.Writer == "by-hand" && b.Hashes[0] != 0 && !t.rounded(b.Rows[0]) {
			return b
		}
	}
	b := &Batch{Writer: "ghost", Rows: []int32{hotRow(t)}, Hashes: []uint64{1}, Sent: r.Settled, Done: r.Settled, Fenced: true}
	r.Opens, r.Batches = append(r.Opens, Open{"ghost", 1, time.Second}), append(r.Batches, b)
	return b
}

func found(s Seen) bool { return s.Hash != 0 }

// someRow returns a row from late in a host's answers.
func someRow(r *Record, host int, fits func(Seen) bool) *Seen {
	for _, a := range slices.Backward(r.Answers) {
		if i := slices.IndexFunc(a.Rows, fits); a.Host == host && a.Kind == sweep && i >= 0 {
			return &a.Rows[i]
		}
	}
	panic("the record has no such answer")
}

// hotRow returns a row of the exact table that aHost holds, that was often written, and that exists at the end.
// The origin must say so too, since a delete that had no answer leaves no fact.
func hotRow(t *findings) int32 {
	atTheEnd := make([]Seen, len(t.Rows))
	for _, a := range t.Answers {
		for _, s := range a.Rows {
			if a.Host == origin {
				atTheEnd[s.Row] = s
			}
		}
	}
	for row, facts := range t.facts {
		if n := len(facts); n > 10 && found(facts[n-1].Seen) && found(facts[n-2].Seen) && atTheEnd[row] == facts[n-1].Seen &&
			slices.Contains(t.Hosts[aHost].Partitions, t.Rows[row].Partition) {
			return int32(row)
		}
	}
	panic("the record has no such row")
}

func lastFact(t *findings, row int32) fact { return t.facts[row][len(t.facts[row])-1] }

func answer(r *Record, host int, at moment, s Seen) {
	row := r.Rows[s.Row]
	r.Answers = append(r.Answers, Answer{lookup, host, row.Table, row.Partition, at, at, []Seen{s}})
}

func lastScan(r *Record) *Answer {
	for i, a := range slices.Backward(r.Answers) {
		if a.Kind == scan && len(a.Rows) > 100 {
			return &r.Answers[i]
		}
	}
	panic("the record has no scan")
}
