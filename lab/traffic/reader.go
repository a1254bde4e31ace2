package traffic

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/record"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

// lookupTimeout is the real time after which a lookup has failed. With the
// fixed rate of lookups, it bounds how many are under way.
const lookupTimeout = 2 * time.Second

type region struct {
	name     string
	readers  []Reader
	audience *workload.Audience
}

// AddRegion gives a region its readers, which take its lookups in turn.
func (t *Traffic) AddRegion(name string, readers ...Reader) {
	r := &region{name: name, readers: readers, audience: t.model.NewAudience(name)}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.regions = append(t.regions, r)
	// A region that is never heard from must still show, so that it fails the run.
	t.result.Regions[name] = new(tally.Track)
}

// SetLookupRate has each region make so many lookups in a real second from now on, in all slices together.
func (t *Traffic) SetLookupRate(lookups float64) {
	t.readRate.Store(math.Float64bits(lookups * workload.LookupRows / t.options.Speed))
}

// read starts a region's lookups as a Poisson stream.
func (t *Traffic) read(ctx context.Context, r *region, length time.Duration) {
	if r.audience.Share() == 0 {
		return
	}
	gap := func() time.Duration {
		return r.audience.Gap(math.Float64frombits(t.readRate.Load()) * r.audience.Share() / workload.LookupRows)
	}
	lookups := newWorkers()
	defer lookups.wait()
	for turn, due := 0, gap(); due < length; turn, due = turn+1, due+gap() {
		lag, ok := t.sleepUntil(ctx, due)
		if !ok {
			return
		}
		t.readerLag.note(lag)
		rows := r.audience.Lookup(due)
		who := asker{source: tally.Reader, region: r.name, reader: r.readers[turn%len(r.readers)]}
		if t.options.LookupDeadline > 0 {
			lookups.start(func() { t.lookUpInTime(ctx, who, rows, t.real(due)) })
		} else {
			lookups.start(func() { t.lookUp(ctx, who, rows) })
		}
	}
}

// lookUpInTime is lookUp for a reader with a deadline. The lookup is served only if all its rows
// have come within that time of when it was due, which is a real time. Rows that come later are still judged.
func (t *Traffic) lookUpInTime(ctx context.Context, who asker, rows []int, due time.Duration) {
	sent, end := t.begin()
	defer end()
	answers := t.ask(ctx, who.reader, rows, t.options.LookupDeadline)
	done := t.real(t.now())
	if ctx.Err() != nil {
		return
	}
	served := done-due <= t.options.LookupDeadline && !slices.ContainsFunc(answers, func(a Answer) bool { return a.Failed })
	t.update(func(r *tally.Result) {
		r.Lookups.Offer(due, 1)
		if served {
			r.Lookups.Finish(due, done, 1)
			r.Lookups.Serve(done, 1, nil)
		}
	})
	t.judge(who, rows, answers, sent)
}

// asker says who is asked for rows, and why.
type asker struct {
	source tally.Source
	region string
	reader Reader
	// host is nil if the reader chooses among the region's hosts.
	host *host
}

// lookUp asks for rows of one table, and has each answer judged and counted.
// It returns an answer for each row, also if the lookup failed.
func (t *Traffic) lookUp(ctx context.Context, who asker, rows []int) []Answer {
	sent, end := t.begin()
	defer end()
	answers := t.ask(ctx, who.reader, rows, lookupTimeout)
	if ctx.Err() == nil {
		t.judge(who, rows, answers, sent)
	}
	return answers
}

func (t *Traffic) ask(ctx context.Context, reader Reader, rows []int, timeout time.Duration) []Answer {
	var table string
	ids := make([]uint64, len(rows))
	for i, row := range rows {
		table, ids[i] = t.model.Name(row)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// Why a row failed changes no number, and rows that came with an error count.
	answers, _ := reader.Lookup(ctx, table, ids)
	if len(answers) != len(rows) {
		answers = make([]Answer, len(rows))
		for i := range answers {
			answers[i].Failed = true
		}
	}
	return answers
}

// judge checks answers that have just come in.
func (t *Traffic) judge(who asker, rows []int, answers []Answer, sent time.Duration) {
	received := t.now()
	findings := make([]record.Finding, 0, len(rows)/t.options.JudgeOneIn)
	var failed map[string]int64 // by population
	for i, answer := range answers {
		if answer.Failed {
			if failed == nil {
				failed = map[string]int64{}
			}
			failed[t.model.Population(rows[i])]++
			continue
		}
		if !t.record.Judges(rows[i]) {
			continue
		}
		from := who.host
		if from == nil {
			from = t.host(who.region, answer.Host)
		}
		finding, judged := t.record.Check(record.Answer{
			Row: rows[i], Host: from.number, Source: who.source,
			Version: answer.Version, Value: answer.Value, Sent: sent, Received: received,
		})
		if judged {
			findings = append(findings, finding)
		}
	}
	t.count(findings)
	if len(failed) > 0 {
		t.update(func(r *tally.Result) {
			for population, count := range failed {
				r.Observe(tally.Observation{Source: who.source, Region: who.region, Population: population, At: sent, Failed: true, Unjudged: count - 1})
			}
		})
	}
}

func (t *Traffic) count(findings []record.Finding) {
	t.update(func(r *tally.Result) {
		for _, v := range findings {
			from := t.hosts[v.Host]
			r.Observe(tally.Observation{
				Source: v.Source, Region: from.region, Population: t.model.Population(v.Row),
				At: v.Received, Staleness: v.Staleness, Undelivered: v.Undelivered, Errors: v.Errors, Unjudged: int64(t.options.JudgeOneIn - 1),
			})
			for _, breach := range v.Broken {
				r.Violate(breach.Promise, v.Received, from.name+" answered "+t.describe(v.Row)+" with "+breach.Text)
			}
		}
	})
}
