package traffic

import (
	"context"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

// scanInTurn scans a region's hosts one after another, evenly spread in time.
func (t *Traffic) scanInTurn(ctx context.Context, r *region, length time.Duration) {
	var due time.Duration
	for turn := 0; ; turn++ {
		members := t.members(r)
		due = max(due+max(scanEvery, t.options.Bound)/time.Duration(max(len(members), 1)), t.now())
		if due >= length {
			return
		}
		if _, ok := t.sleepUntil(ctx, due); !ok {
			return
		}
		members = t.members(r)
		if len(members) > 0 {
			t.sampleWhole(ctx, members[turn%len(members)])
		}
	}
}

// sampleWhole judges every row of a host that has a history. A scan cannot show that a row is
// missing, nor since when, so the rows that it left out are looked up.
func (t *Traffic) sampleWhole(ctx context.Context, m member) {
	found, err := t.scan(ctx, m, tally.Sample, t.options.judgedPart())
	if err != nil {
		return // The host is down or refuses, which its probes record.
	}
	for _, rows := range t.batches(found.missing, workload.LookupRows) {
		if answers := t.lookUp(ctx, m.asker(tally.Sample), rows); answers[0].Failed {
			return
		}
	}
}

// findings say how a host differs from the last that was sent.
type findings struct {
	// missing has the rows that exist, belong on the host, and were not there.
	missing []int
	// behind counts the rows that were there in an earlier state, such as example.
	behind, example int
}

// scan has the rows that a host streams judged and counted. An audit also compares those that are not judged.
func (t *Traffic) scan(ctx context.Context, m member, source tally.Source, part client.Part) (findings, error) {
	var found findings
	seen := make([]bool, t.model.Rows())
	for _, table := range t.options.Workload.Tables {
		err := t.scanTable(ctx, m, table.Name, part, func(rows []int, answers []Answer, sent time.Duration) {
			t.judge(m.asker(source), rows, answers, sent)
			for i, row := range rows {
				seen[row] = true
				if !t.record.IsLast(row, answers[i].Version, answers[i].Value) {
					found.behind, found.example = found.behind+1, row
				}
			}
		})
		if err != nil {
			return found, fmt.Errorf("scan %s: %w", table.Name, err)
		}
	}
	for row := range seen {
		expected := source == tally.Audit || t.record.Judges(row)
		if seen[row] || !expected {
			continue
		}
		if m.Holds(t.model.Name(row)) && t.record.Exists(row) {
			found.missing = append(found.missing, row)
		}
	}
	return found, nil
}

// scanTable passes on the rows of this slice.
func (t *Traffic) scanTable(ctx context.Context, m member, table string, part client.Part, batch func(rows []int, answers []Answer, sent time.Duration)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(scanSilence, cancel)
	defer silence.Stop()
	sent, end := t.begin()
	defer end()
	var rows []int
	var own []Answer
	return m.Scan(ctx, table, part, func(answers []Answer) {
		rows, own = rows[:0], own[:0]
		for _, answer := range answers {
			switch row, ownership := t.model.Find(table, answer.ID); ownership {
			case workload.Own:
				rows, own = append(rows, row), append(own, answer)
			case workload.Unknown:
				t.violate(tally.Published, "%s holds row %d of %s, which was never published", m.name, answer.ID, table)
			}
		}
		batch(rows, own, sent)
		silence.Reset(scanSilence)
	})
}
