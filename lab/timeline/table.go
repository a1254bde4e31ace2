package timeline

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Table is the command that shows where the time of a run went.
type Table struct {
	Folder string `arg:"" type:"existingdir" help:"Holds the timelines that nodes and slices wrote, at any depth. Any may be missing or cut short."`
}

// Run prints the table as Markdown.
func (t *Table) Run() error { return t.write(os.Stdout) }

const heading = `| what | machines | half, or typical | 90% | last, or slowest 1% | computing | sending | on disk | stolen | idle | queued for a core | the last ones, and why |
|---|---|---|---|---|---|---|---|---|---|---|---|
`

const legend = `
Phases count from their beginning, to about a second. Shares are of the cores' time, until 90%% of the phase's machines had finished.
Computing is the user time of Freshet or the slices, and sending is the kernel and all other processes. The lab's recording on the nodes took %.1f%%.
Queued is the time that threads waited for a core, as a share of the same.
`

var allRoles = slices.Concat(trainers, origins, regional)

// table gathers the rows.
type table struct {
	strings.Builder
	fleet
}

func (t *Table) write(out io.Writer) error {
	all, err := readFolder(t.Folder)
	if err != nil {
		return err
	}
	if len(all) == 0 {
		return fmt.Errorf("%s has no %s file with a reading: copy the records of the nodes and slices there", t.Folder, Suffix)
	}
	rows := &table{fleet: newFleet(all)}
	rows.WriteString(heading)
	calm, fault := rows.spans()
	before, after := rows.phases(calm, fault)
	for _, p := range before {
		rows.addPhase(p)
	}
	if calm.to.After(calm.from) {
		length := calm.to.Sub(calm.from).Seconds()
		rate := rows.of(Trainer).parts().growth("acknowledged_rows", calm) / length
		published := rows.of("origin").parts().growth("published_rows_total", calm) / length
		const what = "**The %.0f s before any fault:** %.0f rows a second acknowledged, %.0f in calls that ended"
		rows.addSteady(fmt.Sprintf(what, length, published, rate), calm)
	} else {
		rows.addSteady("The whole record", span{all[0].at[0], lives(all).end()})
	}
	for _, p := range after {
		rows.addPhase(p)
	}
	nodes := slices.Concat(rows.of("origin"), rows.of("relay"), rows.of("host")).use(always)
	fmt.Fprintf(rows, legend, 100*nodes.recording/max(nodes.all, 1))
	_, err = io.WriteString(out, rows.String())
	return err
}

func (t *table) add(what, machines string, times, shares []string, why string) {
	cells := make([]string, 12)
	cells[0], cells[1], cells[11] = what, machines, why
	copy(cells[2:], times)
	copy(cells[5:], shares)
	fmt.Fprintf(t, "| %s |\n", strings.Join(cells, " | "))
}

// addPhase has a row for each role that finishes the phase. The roles that serve them get one too if the phase is long enough to be measured.
func (t *table) addPhase(p phase) {
	if p.from.IsZero() {
		return
	}
	for _, role := range p.roles {
		peers := t.of(role)
		if len(peers) == 0 {
			continue
		}
		took := func(m *machine) float64 {
			if at := p.finished(m); !at.IsZero() {
				return float64(max(at.Sub(p.from).Milliseconds(), 0))
			}
			return math.Inf(1)
		}
		until := func(milliseconds float64) span {
			if math.IsInf(milliseconds, 0) {
				return span{p.from, peers.parts().end()}
			}
			return span{p.from, p.from.Add(time.Duration(milliseconds) * time.Millisecond)}
		}
		order, times := peers.worstFirst(took)
		most := until(rank(times, 0.9))
		t.add(p.name, peers.describe(), spread(times), peers.shares(most), peers.blame(order, times, show, until))
		if role == Trainer && most.to.Sub(most.from) >= 2*detailEvery*sampleEvery {
			for _, other := range allRoles[1:] {
				if others := t.of(other); len(others) > 0 {
					t.add("meanwhile", others.describe(), nil, others.shares(most), others.busiest(most))
				}
			}
		}
	}
}

// addSteady has rows for a time that no machine finishes, and for the requests in it.
func (t *table) addSteady(what string, calm span) {
	for _, role := range allRoles {
		if peers := t.of(role); len(peers) > 0 {
			t.add(what, peers.describe(), nil, peers.shares(calm), peers.busiest(calm))
			what = "meanwhile"
		}
	}
	t.addRequests(calm)
}

// requests are in the order in which a publish passes them. A node's buckets double, and four of a slice's do.
var requests = []struct{ what, role, histogram string }{
	{"A batch waits for its trainer", Trainer, "due_seconds_bucket"},
	{"A batch's publish, to its last group's answer", Trainer, "call_seconds_bucket"},
	{"· waits for a node's window", "origin", stages + "window"},
	{"· waits for a turn on a core", "origin", stages + "turn"},
	{"· is checked", "origin", stages + "check"},
	{"· waits for the epoch's end", "origin", stages + "epoch"},
	{"· is committed and applied", "origin", stages + "commit"},
	{"· · waits for the log", "origin", stages + "log_wait"},
	{"· · is written and synced", "origin", stages + "log"},
	{"· · waits to be applied", "origin", stages + "apply_wait"},
	{"· · is applied", "origin", stages + "apply"},
	{"· waits for the node's other groups", "origin", stages + "answer"},
	{"A lookup, without the network", "host", "lookup_seconds_bucket"},
}

const stages = "publish_stage_seconds_bucket/"

func (t *table) addRequests(calm span) {
	add := func(what string, peers fleet, of func(lives) func(share float64) float64) {
		all := of(peers.parts())
		if math.IsNaN(all(0.5)) {
			return
		}
		order, times := peers.worstFirst(func(m *machine) float64 { return of(m.parts)(0.99) })
		cells := []string{showRequest(all(0.5)), showRequest(all(0.9)), showRequest(all(0.99))}
		t.add(what, peers.describe(), cells, nil, peers.blame(order, times, showRequest, func(float64) span { return calm }))
	}
	for _, r := range requests {
		width := map[string]float64{Trainer: math.Pow(2, 0.25), "origin": 2, "host": 4}[r.role]
		add(r.what, t.of(r.role), func(all lives) func(float64) float64 {
			h := all.histogram(r.histogram, calm)
			return func(share float64) float64 { return h.rank(share, width) }
		})
	}
	for _, role := range allRoles[1:] {
		add("Delivery: the age of a node's oldest frontier", t.of(role), func(all lives) func(float64) float64 {
			ages := valuesOf(all.readings(ageColumn, calm))
			return func(share float64) float64 { return rank(ages, share) }
		})
	}
}

// worstFirst returns the machines that have a figure, and the figure of each.
func (f fleet) worstFirst(figure func(*machine) float64) (order fleet, figures []float64) {
	of := map[*machine]float64{}
	for _, m := range f {
		if of[m] = figure(m); !math.IsNaN(of[m]) {
			order = append(order, m)
		}
	}
	slices.SortStableFunc(order, func(a, b *machine) int { return cmp.Compare(of[b], of[a]) })
	for _, m := range order {
		figures = append(figures, of[m])
	}
	return order, figures
}

// blame names the last two machines, if they were behind the median. during gives the span that explains a figure.
func (f fleet) blame(order fleet, figures []float64, show func(float64) string, during func(float64) span) string {
	var named []string
	for i, m := range order[:min(len(order), 2)] {
		if figures[i] > rank(figures, 0.5) || math.IsInf(figures[i], 0) {
			named = append(named, fmt.Sprintf("%s, %s (%s)", m.name, show(figures[i]), f.cause(m, during(figures[i]))))
		}
	}
	return strings.Join(named, "; ")
}

func (f fleet) busiest(s span) string {
	order, _ := f.worstFirst(func(m *machine) float64 { return fleet{m}.use(s).busy() })
	if len(order) < 2 {
		return ""
	}
	return fmt.Sprintf("the busiest is %s (%s)", order[0].name, f.cause(order[0], s))
}

func (f fleet) describe() string {
	total := 0
	for _, m := range f {
		cores, _ := strconv.Atoi(m.whole[0].facts["cores"])
		total += cores
	}
	return fmt.Sprintf("%d %s, %d cores", len(f), f[0].role, total)
}

func (f fleet) shares(s span) (cells []string) {
	if u := f.use(s); u.all > 0 {
		for _, part := range []float64{u.computing, u.sending, u.disk, u.stolen, u.idle, u.queued} {
			cells = append(cells, fmt.Sprintf("%.0f%%", 100*part/u.all))
		}
	}
	return cells
}

func spread(milliseconds []float64) []string {
	return []string{show(rank(milliseconds, 0.5)), show(rank(milliseconds, 0.9)), show(rank(milliseconds, 1))}
}

// showRequest is for a time that may be beyond a histogram's last bound, or an age that has no proof.
func showRequest(milliseconds float64) string {
	if math.IsInf(milliseconds, 0) {
		return "off the scale"
	}
	return show(milliseconds)
}

func show(milliseconds float64) string {
	switch {
	case math.IsInf(milliseconds, 0):
		return "never"
	case milliseconds >= 1000:
		return fmt.Sprintf("%.1f s", milliseconds/1000)
	case milliseconds >= 10:
		return fmt.Sprintf("%.0f ms", milliseconds)
	}
	return fmt.Sprintf("%.2g ms", milliseconds)
}
