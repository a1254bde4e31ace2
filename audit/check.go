//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// promises says which entries of promises.md each checker holds the record to.
var promises = map[string]string{
	"published":  "P2",
	"absent":     "P3",
	"deleted":    "P21",
	"durable":    "P1 P14",
	"forward":    "P4 P11",
	"fresh":      "P7",
	"readyz":     "P8",
	"budget":     "P5",
	"pace":       "P5",
	"order":      "P12 P16 P17",
	"killed":     "P116",
	"retry":      "P12",
	"fencing":    "P13 P93",
	"late":       "P7 P56",
	"export":     "P45",
	"rescued":    "P1 P48 P57 P59",
	"revived":    "P21 P57",
	"checksum":   "P63",
	"mixed":      "P85 P86",
	"switch":     "P87",
	"past":       "P92 P95",
	"refused":    "P97 P98",
	"expired":    "P100",
	"lifecycle":  "P4 P45-P48 P57 P59 P86-P88 P92 P94 P95 P100 P101",
	"scan":       "P22",
	"converge":   "P20",
	"failover":   "P23",
	"partial":    "P23",
	"outage":     "as named",
	"hang":       "as named",
	"status":     "P49",
	"crash":      "P44",
	"not-tested": "none: the run checked too little to count",
}

// findings is what the checkers found in one record.
type findings struct {
	*Record
	breaches map[string][]string // By checker, the first few.
	counts   map[string]int

	writes [][]write // By row.
	facts  [][]fact  // By row, in order of version.

	sighted map[Seen]bool // The values that answers had.
	ages    map[hostCell][]sweptAge

	acknowledged, checked int
	putBacks              int // Versions that only a put-back explains.
	excused               int // Lookups that lacked rows which steady hosts refused for a moment.
	readyForOthers        int // Probes that passed while base was refused and another model was not.
	stalest               time.Duration
	fullest               float64
	fullestLink           string
	furthestAhead         time.Duration
}

func check(r *Record) *findings {
	v := &findings{Record: r, breaches: map[string][]string{}, counts: map[string]int{}, ages: map[hostCell][]sweptAge{}}
	slices.SortStableFunc(r.Answers, func(a, b Answer) int { return cmp.Compare(a.Sent, b.Sent) })
	v.learnFromWriters()
	v.noteSightings()
	v.learnFromReaders()
	v.checkOrder()
	v.checkKilled()
	v.checkRepeats()
	v.checkHosts()
	v.checkProbes()
	v.checkCounts()
	v.checkRescues()
	v.checkMixing()
	v.checkSwitches()
	v.checkPasts()
	v.checkGuards()
	v.checkBudgets()
	v.checkPaces()
	v.checkFailover()
	v.checkCalms()
	v.checkStatus()
	for _, w := range r.Waits {
		if w.Missing != "" {
			v.breach("hang", "%s: from %s, waited %s in vain for: %s. %.400s", w.Promise, seconds(w.From), seconds(w.To-w.From), w.What, w.Missing)
		}
	}
	for _, m := range r.Mismatches {
		if !m.Flipped {
			v.breach("checksum", "%s's answer at %s failed its checksum, with no flipped bit", m.Node, seconds(m.Got))
		}
	}
	for _, crash := range r.Crashes {
		v.breach("crash", "%s", crash)
	}
	if r.Lifecycle != "" {
		v.breach("lifecycle", "%s", r.Lifecycle)
	}
	if v.acknowledged <= len(r.Rows) || v.checked < 20*len(r.Rows) || len(r.Samples) < 100 {
		v.breach("not-tested", "%d rows acknowledged, %d checked, %d samples of the links", v.acknowledged, v.checked, len(r.Samples))
	}
	return v
}

func (v *findings) breach(checker, format string, args ...any) {
	if v.counts[checker]++; v.counts[checker] <= 3 {
		v.breaches[checker] = append(v.breaches[checker], fmt.Sprintf(format, args...))
	}
}

// print returns the exit status.
func (v *findings) print(w io.Writer) (status int) {
	faults, kinds := 0, ""
	for _, kind := range slices.Sorted(maps.Keys(v.Faults)) {
		faults += v.Faults[kind]
		kinds += fmt.Sprintf(", %d %s", v.Faults[kind], kind)
	}
	fmt.Fprintf(w, "%s, %d faults%s\n", seconds(v.Settled), faults, kinds)
	fmt.Fprintf(w, "%d rows acknowledged, %d repeats, %d batches fenced; %d rows checked in %d answers\n",
		v.acknowledged, len(v.Repeats), count(v.Batches, func(b *Batch) bool { return b.Fenced }), v.checked, len(v.Answers))
	fmt.Fprintf(w, "stalest %s of %v; fullest window %.1f%% (%s); the Reader failed %d of %d lookups%s; the audit ran at worst %s late\n",
		seconds(v.stalest), v.Bound, 100*v.fullest, v.fullestLink, len(v.Failures), v.Lookups, v.outages(), seconds(v.Lateness))
	fmt.Fprintf(w, "status said %d times that all was well\n", len(v.AllWell))
	if len(v.Paces) > 0 {
		fmt.Fprintf(w, "the link ran at most %s ahead of its pace, of %v\n", seconds(v.furthestAhead), mostAhead)
	}
	if v.putBacks > 0 {
		fmt.Fprintf(w, "%d versions were those of put-backs\n", v.putBacks)
	}
	if v.excused > 0 {
		fmt.Fprintf(w, "%d lookups lacked rows that their hosts refused between two sweeps\n", v.excused)
	}
	if len(v.FurtherResumes) > 0 {
		fmt.Fprintf(w, "resumes that lost a leader or a member began %d further eras\n", len(v.FurtherResumes))
	}
	if v.readyForOthers > 0 {
		fmt.Fprintf(w, "%d probes of readiness passed for another model while base was refused\n", v.readyForOthers)
	}
	for _, checker := range slices.Sorted(maps.Keys(v.counts)) {
		if slices.Contains(strings.Split(known, ","), checker) {
			fmt.Fprintf(w, "known: %s (%s), %d times\n", checker, promises[checker], v.counts[checker])
			continue
		}
		fmt.Fprintf(w, "BROKEN %s (%s), %d times\n    %s\n", checker, promises[checker], v.counts[checker], strings.Join(v.breaches[checker], "\n    "))
		status = broken
	}
	if len(v.counts) == 0 {
		fmt.Fprintln(w, "all held")
	}
	return status
}

// outages lists when the Reader failed, whether or not that broke a promise.
func (v *findings) outages() (text string) {
	for _, region := range sites {
		var spans []Span
		for _, f := range v.Failures {
			if last := len(spans) - 1; f.Region == region && last >= 0 && f.Sent < spans[last].To+3*time.Second {
				spans[last].To = f.Got
			} else if f.Region == region {
				spans = append(spans, Span{f.Sent, f.Got})
			}
		}
		if len(spans) > 0 {
			text += ", " + region
		}
		for _, s := range spans {
			text += fmt.Sprintf(" %.0f-%.0fs", s.From.Seconds(), s.To.Seconds())
		}
	}
	return text
}

func count[T any](list []T, is func(T) bool) (n int) {
	for _, each := range list {
		if is(each) {
			n++
		}
	}
	return n
}

func (v *findings) name(row int32) string {
	r := v.Rows[row]
	return fmt.Sprintf("%s/%d (partition %d)", v.Tables[r.Table].Name, r.ID, r.Partition)
}

func (s Seen) String() string {
	if s.Hash == 0 {
		return fmt.Sprintf("absent@%d", s.Version)
	}
	return fmt.Sprintf("%08x@%d", s.Hash>>32, s.Version)
}

// alike says whether two answers show the same state. An absence may be given under any version at which it was true.
func alike(a, b Seen) bool { return a.Hash == b.Hash && (a.Hash == 0 || a.Version == b.Version) }

func (v *findings) checkRepeats() {
	for _, repeat := range v.Repeats {
		b := v.Batches[repeat.Batch]
		// In a rounded table a repeat may get the batch's version for a row that was left unchanged.
		if !v.Tables[v.Rows[b.Rows[0]].Table].Rounded && !v.mayBeLost(b.Sent, repeat.Done) && !slices.Equal(repeat.Versions, b.Versions) {
			v.breach("retry", "%s's batch %d got %v at %s, and its repeat %v at %s", b.Writer, b.Sequence, b.Versions, seconds(b.Done), repeat.Versions, seconds(repeat.Done))
		}
	}
}

func (v *findings) checkProbes() {
	for _, p := range v.Probes {
		// One model that is ready is enough, but a host that has just started first waits a target for each.
		if p.Ready && p.Refused && p.OtherModel && !p.Starting {
			v.readyForOthers++
		} else if p.Ready && p.Refused {
			what := map[bool]string{false: "/readyz", true: "gRPC health"}[p.ByGRPC]
			v.breach("readyz", "%s passed %s at %s, between two refusals of one partition", v.Hosts[p.Host].Name, what, seconds(p.Sent))
		}
	}
}

// checkBudgets takes the bytes between two samples that are certainly within 10 s of each other. So it never overstates a window.
func (v *findings) checkBudgets() {
	type link struct{ source, target string }
	budgets := map[link][]Budget{}
	for _, b := range v.Budgets {
		budgets[link{b.Source, b.Target}] = append(budgets[link{b.Source, b.Target}], b)
	}
	spent := func(first, last Sample, sender int) (bytes int64) {
		if sender < len(last.Bytes) {
			bytes = last.Bytes[sender]
		}
		if sender < len(first.Bytes) {
			bytes -= first.Bytes[sender]
		}
		return bytes
	}
	for l, spans := range budgets {
		var senders []int
		for i, s := range v.Senders {
			if s.From == l.source && (s.To == l.target || l.target == "*") {
				senders = append(senders, i)
			}
		}
		worst, worstText, start := 0.0, "", 0
		for _, last := range v.Samples {
			for start < len(v.Samples)-1 && last.To-v.Samples[start].From > 10*time.Second {
				start++
			}
			first, bits, bytes := v.Samples[start], 0, int64(0)
			for _, b := range spans {
				if b.From <= last.To && b.To >= first.From {
					bits = max(bits, b.Bits)
				}
			}
			for _, i := range senders {
				bytes += spent(first, last, i)
			}
			if share := float64(bytes) * 8 / 10 / float64(bits); bits > 0 && share > worst {
				worst, worstText = share, fmt.Sprintf("%s>%s carried %d bytes from %s to %s, %.1f%% of its budget:", l.source, l.target, bytes, seconds(first.From), seconds(last.To), 100*share)
				for _, i := range senders {
					worstText += fmt.Sprintf(" %s %d", v.Senders[i].Node, spent(first, last, i))
				}
			}
		}
		if worst > 1 {
			v.breach("budget", "%s", worstText)
		}
		if worst > v.fullest {
			v.fullest, v.fullestLink = worst, l.source+">"+l.target
		}
	}
}

const (
	// catchUp is how much faster than its share a sender may go, to make up for lost time.
	catchUp = 1.03
	// mostAhead is for the 40 ms of its share that a sender may spend at once, and as much again twice for a turn and a socket's queue.
	mostAhead = 120 * time.Millisecond
)

// checkPaces finds a part of a link that two senders spend at once. That may last for under a second, which
// a window of 10 s hides unless it is full from end to end. Like checkBudgets, it never overstates.
func (v *findings) checkPaces() {
	for _, pace := range v.Paces {
		samples := slices.DeleteFunc(slices.Clone(v.Samples), func(s Sample) bool { return s.From < pace.From || s.To > pace.To })
		// spent returns how long the link's budget takes to pay for what all senders sent, and for the most that one did.
		spent := func(first, last Sample) (all, most time.Duration) {
			for i, s := range v.Senders[:len(first.Bytes)] {
				if s.From == pace.Source && s.To == pace.Target {
					took := time.Duration(float64(last.Bytes[i]-first.Bytes[i]) * 8 / float64(pace.Bits) * float64(time.Second))
					all, most = all+took, max(most, took)
				}
			}
			return all, most
		}
		subleased, worst, worstSpan := false, time.Duration(0), Span{}
		for i, first := range samples {
			for _, last := range samples[i+1:] {
				length := last.To - first.From
				if length > 2*time.Second {
					break
				}
				all, most := spent(first, last)
				subleased = subleased || length > time.Second && most > length*7/10
				if ahead := all - time.Duration(catchUp*float64(length)); ahead > worst {
					worst, worstSpan = ahead, Span{first.From, last.To}
				}
			}
		}
		if v.furthestAhead = max(v.furthestAhead, worst); worst > mostAhead {
			v.breach("pace", "from %s to %s, %s>%s ran %s ahead of its budget", seconds(worstSpan.From), seconds(worstSpan.To), pace.Source, pace.Target, seconds(worst))
		}
		if !subleased {
			v.breach("not-tested", "no sender spent a sublease on %s>%s", pace.Source, pace.Target)
		}
	}
}

// checkFailover finds rows that the Reader did not get, though some host had been answering for their partition all along.
// If that goes for all the rows that it lacked, the lookup need not have failed.
func (v *findings) checkFailover() {
	const before, after, gap = 8 * time.Second, time.Second, 1500 * time.Millisecond
	answered := make([][mostPartitions][]moment, len(v.Hosts))
	refused := make([][mostPartitions][]moment, len(v.Hosts))
	swept := make([][]moment, len(v.Hosts)) // For any table and partition.
	for _, a := range v.Answers {
		if a.Kind == sweep {
			swept[a.Host] = append(swept[a.Host], a.Sent)
		}
		if a.Kind == sweep && a.Table == exactTable {
			answered[a.Host][a.Partition] = append(answered[a.Host][a.Partition], a.Sent)
		}
	}
	for _, r := range v.Refusals {
		for p := range mostPartitions {
			if p == r.Partition || !r.NotReady {
				refused[r.Host][p] = append(refused[r.Host][p], r.Sent)
			}
		}
	}
	// within says whether any of some moments is in a span.
	within := func(moments []moment, from, to moment) bool {
		i, _ := slices.BinarySearch(moments, from)
		return i < len(moments) && moments[i] < to
	}
	// unbroken says whether some moments cover a span with no gap.
	unbroken := func(moments []moment, from, to moment) bool {
		i, _ := slices.BinarySearch(moments, from)
		for _, at := range moments[i:] {
			if at-from > gap {
				return false
			} else if from = at; from > to {
				return true
			}
		}
		return false
	}
	steady := func(host, p int, from, to moment) bool {
		return !within(refused[host][p], from, to) && unbroken(answered[host][p], from, to)
	}
	// On busy cores a sweep takes longer than the gap to come round. Its host is as good as steady if it answered
	// for other partitions all the while, and for this one at each turn, both before the span and after it.
	slowlySwept := func(host, p int, from, to moment) bool {
		i, _ := slices.BinarySearch(answered[host][p], from)
		j, _ := slices.BinarySearch(answered[host][p], to)
		if i == 0 || j == len(answered[host][p]) {
			return false
		}
		from, to = answered[host][p][i-1], answered[host][p][j]
		return !within(refused[host][p], from, to) && unbroken(swept[host], from, to)
	}
	// A host can refuse for a moment between two sweeps. So one that refused the Reader counts only if such failures go on.
	streaks, denied := map[string]Span{}, map[[2]int]Span{}
	// briefly says whether the host itself denied that very partition in this lookup, and had not been doing so for long.
	// It may do so for longer if no sweep of the partition was answered meanwhile, which cannot be at a steady host.
	briefly := func(f Failure, host, p int) bool {
		if !f.denied(v.Hosts[host].Name, p) {
			return false
		}
		streak, ongoing := denied[[2]int{host, p}]
		if !ongoing || f.Sent > streak.To+500*time.Millisecond {
			streak.From = f.Sent
		}
		denied[[2]int{host, p}] = Span{streak.From, f.Got}
		return f.Sent < streak.From+gap || !within(answered[host][p], streak.From, f.Sent+1)
	}
	for _, f := range v.Failures {
		var offers, undenied []string
		refusedToo := false
		for _, p := range f.Partitions {
			offered := false
			for host, h := range v.Hosts {
				if h.Region != f.Region {
					continue
				}
				isSteady := steady(host, p, f.Sent-before, f.Got+after)
				if !isSteady && !slowlySwept(host, p, f.Sent-before, f.Got+after) {
					continue
				}
				offer := fmt.Sprintf("%d at %s", p, h.Name)
				if isSteady && !offered {
					offered, offers = true, append(offers, offer)
					refusedToo = refusedToo || f.refusedBy(h.Name)
				}
				if !briefly(f, host, p) {
					undenied = append(undenied, offer)
				}
			}
		}
		why := strings.ReplaceAll(f.Err, "\n", "; ")
		if len(offers) == len(f.Partitions) {
			streak := streaks[f.Region]
			if f.Sent > streak.To+200*time.Millisecond {
				streak.From = f.Sent
			}
			if streaks[f.Region] = (Span{streak.From, f.Got}); refusedToo && f.Sent < streak.From+gap {
				continue
			}
			v.breach("failover", "the Reader failed at %s, though each partition had been served for %v, and went on being so %v: %.400s", seconds(f.Sent), before, offers, why)
		} else if len(undenied) > 0 {
			v.breach("partial", "the Reader left out rows at %s that it could have had %v: %.400s", seconds(f.Sent), undenied, why)
		} else if len(offers) > 0 {
			v.excused++
		}
	}
}

// refusedBy says whether a Reader names a host as not ready, and has cause to. Only it can know that an answer came too late.
func (f Failure) refusedBy(host string) bool {
	named := "host " + host + " is not ready"
	heard := slices.ContainsFunc(f.Denials, func(d Denial) bool { return d.Host == host })
	return strings.Contains(f.Err, named) && (heard || !f.Overheard) || strings.Contains(f.Err, named+": its answer took so long")
}

// denied says whether a host refused a partition during the lookup. If that could not be overheard, the error's text may name one.
func (f Failure) denied(host string, p int) bool {
	if f.Denials == nil && !f.Overheard {
		return strings.Contains(f.Err, fmt.Sprintf("host %s is not ready: partition %d ", host, p))
	}
	return slices.ContainsFunc(f.Denials, func(d Denial) bool { return d.Host == host && slices.Contains(d.Partitions, p) })
}

func (v *findings) checkCalms() {
	for _, c := range v.Calms {
		for _, f := range v.Failures {
			if f.Region == c.Region && f.Sent >= c.From && f.Got <= c.To {
				v.breach("outage", "%s: %s failed a lookup at %s: %.300s", c.Promise, f.Region, seconds(f.Sent), strings.ReplaceAll(f.Err, "\n", "; "))
			}
		}
		for _, b := range v.Batches {
			if c.Region != "" || b.Impatient || b.Fenced || b.Forbidden != nil || b.Sent < c.From || b.Sent > c.To {
				continue
			}
			if took := min(b.Done, c.To) - b.Sent; took > c.Patience || b.Err != "" && b.Done < c.To && !strings.Contains(b.Err, "canceled") {
				v.breach("outage", "%s: a publish sent at %s took %s: %s", c.Promise, seconds(b.Sent), seconds(b.Done-b.Sent), b.Err)
			}
		}
	}
}
