package timeline

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var zero = time.UnixMilli(1_800_000_000_000)

// played is a timeline of a machine with 4 cores, from one second of the run to another.
type played struct {
	name, role, machine string
	from, to            int
	events              map[Event]int
	// each second it adds so much to each counter, and gauges gives the others.
	each   Values
	gauges func(second int) Values
}

func (p played) text() string {
	text := fmt.Sprintf("# name %s\n# role %s\n# machine %s\n# cores 4\n", p.name, p.role, p.machine)
	at := func(second int) time.Time { return zero.Add(time.Duration(second) * time.Second) }
	text += fmt.Sprintf("! %d %s\n", at(p.from).UnixMilli(), Began)
	for event, second := range p.events {
		text += fmt.Sprintf("! %d %s\n", at(second).UnixMilli(), event)
	}
	r := &Recorder{last: Values{}}
	for second := p.from; second <= p.to; second++ {
		values := Values{detailColumn: int64(second + 1), scrapedColumn: at(second).UnixMilli()}
		for name, step := range p.each {
			values[name] = step * int64(second-p.from)
		}
		maps.Copy(values, p.gauges(second))
		text += string(r.encode(at(second), values))
	}
	return text
}

// aRun publishes its model until second 10, starts at 30, loses origin-1 from 50 to 60, and ends at 80.
// host-10 is slow, and takes 15 s for the model where the others take 5. host-9 has twice the work, and takes 8.
func aRun() (run []played) {
	steady := Values{"cpu.user": 2000, "cpu.system": 1000, "cpu.idle": 600, "cpu.iowait": 200, "cpu.stolen": 200, "node.user": 1600, "net.in": 100}
	with := func(more Values) Values { all := maps.Clone(steady); maps.Copy(all, more); return all }
	for i := 1; i <= 10; i++ {
		holds, probe, each := 15, int64(100), steady
		if i == 10 {
			holds, probe = 25, 200
		} else if i == 9 {
			holds, each = 18, with(Values{"net.in": 200})
		}
		run = append(run, played{name: fmt.Sprint("host-", i), role: "host", to: 90, each: each, gauges: func(second int) Values {
			return Values{"probe_us": probe, ageColumn: map[bool]int64{true: unknownAge, false: 300}[second < holds]}
		}})
	}
	origin := played{name: "origin-1", role: "origin", to: 50, gauges: func(int) Values { return Values{ageColumn: 200} }}
	origin.each = with(Values{stages + "log/0.002": 98, stages + "log/0.064": 2, stages + "commit/+Inf": 1, "published_rows_total": 1100})
	run = append(run, origin)
	origin.from, origin.to = 60, 90
	run = append(run, origin)
	for i := range 2 {
		run = append(run, played{
			name: fmt.Sprint("slice-", i), role: Trainer, machine: "shared", to: 80, each: with(Values{"lab.user": 800, "acknowledged_rows": 500}),
			events: map[Event]int{Connected: 2, Published: 9 + i, Loaded: 26, Started: 30, Warm: 35, Played: 80},
			gauges: func(second int) Values { return Values{"slowest_call": max(map[int]int64{53: 3000}[second], 40)} },
		})
	}
	return run
}

func tableOf(t *testing.T, files []string) (string, error) {
	folder := t.TempDir()
	for i, text := range files {
		must(t, os.WriteFile(filepath.Join(folder, fmt.Sprint(i, Suffix)), []byte(text), 0o644))
	}
	var out strings.Builder
	err := (&Table{Folder: folder}).write(&out)
	return out.String(), err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustHave(t *testing.T, text, part string) {
	t.Helper()
	if !strings.Contains(text, part) {
		t.Errorf("%q is not in:\n%s", part, text)
	}
}

func textsOf(run []played) (files []string) {
	for _, p := range run {
		files = append(files, p.text())
	}
	return files
}

func TestTheTableHasPhasesSharesAndCauses(t *testing.T) {
	files := textsOf(aRun())
	table, err := tableOf(t, append(files, files[0][:len(files[0])/2], files[len(files)-1])) // some were fetched twice
	must(t, err)
	const shares = "40% | 35% | 5% | 5% | 15% | 0%"
	for _, row := range []string{
		"| Publishing the model | 1 trainer, 4 cores | 8.0 s | 8.0 s | 8.0 s | " + shares,
		"| From then until the model is held | 10 host, 40 cores | 5.0 s | 8.0 s | 15.0 s | " + shares +
			" | host-10, 15.0 s (a slower machine: its probe takes 2.0 times as long, 80% busy); host-9, 8.0 s (more work: 2.0 times as much, 80% busy) |",
		"The 15 s before any fault:** 1100 rows a second acknowledged, 1000 in calls that ended",
		"| · is committed and applied | 1 origin, 4 cores | off the scale |",
		"| · · is written and synced | 1 origin, 4 cores | 1.4 ms | 1.9 ms | 45 ms |",
		"| After the fault, until publishes are as quick | 1 trainer, 4 cores | 4.0 s |",
		"| After the fault, until as fresh | 1 origin, 4 cores | 11.0 s |",
		"| After the fault, until as fresh | 10 host, 40 cores | 0 ms | 0 ms | 0 ms |",
		"| From then until all has been read back | 1 trainer, 4 cores | never |",
	} {
		mustHave(t, table, row)
	}
}

func TestTheTableOfAFailedRunHasWhatWasRecorded(t *testing.T) {
	files := textsOf(aRun())
	files[2] = files[2][:strings.Index(files[2], "1000,")+40] + "\x00\x00\n"
	table, err := tableOf(t, files)
	must(t, err)
	mustHave(t, table, "host-3, never (a fault: its record ends early)")

	table, err = tableOf(t, files[:10])
	must(t, err)
	mustHave(t, table, "| The whole record | 10 host, 40 cores |")

	whole := textsOf(aRun())
	for length := 200; length < len(whole[0]); length += 331 {
		var cut []string
		for _, text := range whole[8:] {
			cut = append(cut, text[:min(length, len(text))])
		}
		if table, err = tableOf(t, cut); err != nil {
			mustHave(t, err.Error(), "with a reading")
		}
		if strings.Contains(table, "NaN") {
			t.Fatalf("cut at %d:\n%s", length, table)
		}
	}
}

func TestMetricsBecomeColumns(t *testing.T) {
	want := Values{
		ageColumn: unknownAge, "group_leading": 2, "link_sent_bytes_total/asia": 2,
		stages + "log/0.001": 3, stages + "log/+Inf": 2, "publish_stage_seconds_sum/log": 250, stages + "turn/0.001": 1,
	}
	got := parseMetrics(`# HELP freshet_rows Live rows held.
freshet_frontier_age_seconds +Inf
freshet_group_leading{group="1"} 1
freshet_group_leading{group="2"} 1
freshet_group_last_index{group="2"} 77
freshet_link_sent_bytes_total{to="asia"} 2048
freshet_publish_stage_seconds_bucket{stage="log",le="0.001"} 3
freshet_publish_stage_seconds_bucket{stage="log",le="+Inf"} 5
freshet_publish_stage_seconds_sum{stage="log"} 0.25
freshet_publish_stage_seconds_count{stage="log"} 5
freshet_publish_stage_seconds_bucket{stage="turn",le="0.001"} 1
go_threads 9
`)
	if !maps.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestARecorderWritesWhatIsReadBack(t *testing.T) {
	folder, count := t.TempDir(), int64(0)
	r := Start(folder, "slice-0", Trainer, "training", func(into Values, _ bool) { count += 7; into["count"] = count })
	r.Note(Loaded, zero)
	r.Close()
	all, err := readFolder(folder)
	must(t, err)
	if len(all) != 1 || !zero.Equal(all[0].events[Loaded]) || all[0].value("count", len(all[0].at)-1) != count {
		t.Fatalf("read %+v after a count of %d", all, count)
	}

	none := Start(filepath.Join(folder, "missing"), "slice-0", Trainer, "training")
	if none != nil {
		t.Fatal("a recorder began without a folder")
	}
	none.Note(Loaded, zero)
	none.Close()
}
