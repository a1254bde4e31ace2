package traffic

import (
	"context"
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
	reader   Reader
	audience *workload.Audience
}

// AddRegion gives a region its readers.
func (t *Traffic) AddRegion(name string, reader Reader) {
	r := &region{name: name, reader: reader, audience: t.model.NewAudience(name)}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.regions = append(t.regions, r)
	// A region that is never heard from must still show, so that it fails the run.
	t.result.Regions[name] = new(tally.Track)
}

// read starts a region's lookups as a Poisson stream.
func (t *Traffic) read(ctx context.Context, r *region, length time.Duration) {
	rate := t.options.ReadRate * r.audience.Share() / workload.LookupRows
	if rate == 0 {
		return
	}
	lookups := newWorkers()
	defer lookups.wait()
	for due := r.audience.Gap(rate); due < length; due += r.audience.Gap(rate) {
		lag, ok := t.sleepUntil(ctx, due)
		if !ok {
			return
		}
		t.readerLag.note(lag)
		rows := r.audience.Lookup(due)
		lookups.start(func() { t.lookUp(ctx, asker{source: tally.Reader, region: r.name, reader: r.reader}, rows) })
	}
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
	var failed []int
	for i, answer := range answers {
		if answer.Failed {
			failed = append(failed, rows[i])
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
			for _, row := range failed {
				r.Observe(tally.Observation{Source: who.source, Region: who.region, Population: t.model.Population(row), At: sent, Failed: true})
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
				At: v.Received, Staleness: v.Staleness, Errors: v.Errors, Unjudged: int64(t.options.JudgeOneIn - 1),
			})
			for _, breach := range v.Broken {
				r.Violate(breach.Promise, v.Received, from.name+" answered "+t.describe(v.Row)+" with "+breach.Text)
			}
		}
	})
}
