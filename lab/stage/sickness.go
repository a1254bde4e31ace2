package stage

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
)

// Status may call a node sick for this long after its fault has ended, in model time or in real time.
const (
	lingering     = scenario.Target
	lingeringReal = time.Minute
)

// importCount is how many partitions a relay imported at some model time.
type importCount struct {
	at         time.Duration
	partitions float64
}

// watchImports follows what each relay imports, if the scenario has a sick node.
func (s *stage) watchImports(ctx context.Context) {
	if !slices.ContainsFunc(s.timeline, func(f scenario.Fault) bool { return f.Sick }) {
		return
	}
	s.imports = map[*cluster.Node][]importCount{}
	var watchers sync.WaitGroup
	for _, node := range s.cluster.Nodes {
		if node.Role != scenario.Relay {
			continue
		}
		watchers.Go(func() {
			var counts []importCount
			for sleep(ctx, snapshotEvery) {
				if partitions, err := s.cluster.Imported(ctx, node); err == nil {
					counts = append(counts, importCount{at: s.now(), partitions: partitions})
				}
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.imports[node] = counts
		})
	}
	watchers.Wait()
}

// reviewSickness judges what status said of the nodes' health, and how often their jobs moved.
// Each sick node has figures of its own, and those named sick_ are the worst of them.
func (r *review) reviewSickness() {
	if r.cluster == nil {
		return
	}
	r.set("false_sickness", float64(len(r.falselySick())))
	var all []report.Figures
	for i, e := range r.events {
		if !e.fault.Sick {
			continue
		}
		until := r.to
		if next := slices.IndexFunc(r.events[i+1:], func(later *event) bool { return later.began >= e.ended }); next >= 0 {
			until = r.events[i+1+next].began
		}
		figures := r.sicknessFigures(e, until)
		r.setOfFault(e.fault, figures)
		all = append(all, figures)
	}
	r.setWorst("sick_", all, "named_share", slices.Min)
	for _, name := range []string{"named_after_s", "quiet_after_s", "others_named_share", "leader_changes", "importer_changes"} {
		r.setWorst("sick_", all, name, slices.Max)
	}
}

// setOfFault records a fault's own figures under its name, if it has one.
func (r *review) setOfFault(fault scenario.Fault, figures report.Figures) {
	if fault.Name == "" {
		return
	}
	for name, value := range figures {
		r.set(strings.ReplaceAll(fault.Name, "-", "_")+"_"+name, value)
	}
}

// setWorst leaves the figure out unless every fault has it.
func (r *review) setWorst(prefix string, all []report.Figures, name string, worst func([]float64) float64) {
	var values []float64
	for _, figures := range all {
		value, measured := figures[name]
		if !measured {
			return
		}
		values = append(values, value)
	}
	if len(values) > 0 {
		r.set(prefix+name, worst(values))
	}
}

// sicknessFigures describes one fault, and the calm that follows it until some model time.
func (r *review) sicknessFigures(e *event, until time.Duration) report.Figures {
	sick := e.nodes[0].Name
	var others []string
	for _, node := range r.cluster.Nodes {
		if node.Name != sick {
			others = append(others, node.Name)
		}
	}
	whole, during := r.snapshotsBetween(e.began, until), r.snapshotsBetween(e.began, e.ended)
	figures := report.Figures{
		"rows_failed":        float64(r.result.Numbers(e.began, until).RowsFailed),
		"leader_changes":     float64(leaderChanges(whole)),
		"others_named_share": namedShare(during, others...),
	}
	if first := slices.IndexFunc(during, func(s snapshot) bool { return s.names(sick) }); first >= 0 {
		figures["named_after_s"] = (during[first].at - e.began).Seconds()
		figures["named_share"] = namedShare(during[first:], sick)
	}
	if since, quiet := quietSince(r.snapshotsBetween(e.ended, until), append(others, sick)); quiet {
		figures["quiet_after_s"] = (since - e.ended).Seconds()
	}
	for _, counts := range r.imports {
		if len(counts) > 0 {
			figures["importer_changes"] = max(figures["importer_changes"], float64(importChanges(counts, e.began, until)))
		}
	}
	return figures
}

// names reports whether status had a warning about one of some nodes.
func (s snapshot) names(nodes ...string) bool {
	return slices.ContainsFunc(s.status.GetWarnings(), func(w *freshetv1.Warning) bool { return slices.Contains(nodes, w.Subject) })
}

// namedShare returns the share of the time in which status named one of some nodes.
// The wait for each answer counts, so a status that fails slowly weighs as much as it lasts.
func namedShare(snapshots []snapshot, nodes ...string) float64 {
	if len(snapshots) < 2 {
		return 0
	}
	var named time.Duration
	for i, s := range snapshots[1:] {
		if s.names(nodes...) {
			named += s.at - snapshots[i].at
		}
	}
	return float64(named) / float64(snapshots[len(snapshots)-1].at-snapshots[0].at)
}

// quietSince returns the time from which every status that was given named none of some nodes.
func quietSince(snapshots []snapshot, nodes []string) (since time.Duration, quiet bool) {
	for _, s := range slices.Backward(snapshots) {
		if s.names(nodes...) {
			break
		}
		if s.status != nil {
			since, quiet = s.at, true
		}
	}
	return since, quiet
}

// leaderChanges returns the most times that any one group passed to another node.
func leaderChanges(snapshots []snapshot) int {
	leaders, changes := map[uint32]string{}, map[uint32]int{}
	most := 0
	for _, s := range snapshots {
		for _, group := range s.status.GetGroups() {
			if group.Leader == "" {
				continue
			}
			if last, known := leaders[group.Group]; known && last != group.Leader {
				changes[group.Group]++
				most = max(most, changes[group.Group])
			}
			leaders[group.Group] = group.Leader
		}
	}
	return most
}

// importChanges returns how often a relay began to gain or to lose partitions, from one model time to another.
// Partitions may move one by one, so the counts 6, 3, 0, 6 are two changes.
func importChanges(counts []importCount, from, to time.Duration) int {
	changes := 0
	var lastStep float64
	for i, count := range counts[1:] {
		step := count.partitions - counts[i].partitions
		if step == 0 || count.at < from || count.at > to {
			continue
		}
		if lastStep == 0 || (step > 0) != (lastStep > 0) {
			changes++
		}
		lastStep = step
	}
	return changes
}

// falselySick lists the nodes that status called sick while no fault had struck them.
func (r *review) falselySick() []string {
	found := map[string]bool{}
	for _, s := range r.snapshots {
		for _, warning := range s.status.GetWarnings() {
			if strings.Contains(warning.Code, "sick") && !found[warning.Subject] && !r.wasStruck(warning.Subject, s.at) {
				found[warning.Subject] = true
				r.note("status called %s sick at %v, with no fault on it: %s", warning.Subject, s.at.Round(time.Second), warning.Text)
			}
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// wasStruck reports whether a fault was on a node at some model time, or had lately been.
func (r *review) wasStruck(name string, at time.Duration) bool {
	return slices.ContainsFunc(r.events, func(e *event) bool {
		return e.strikes(r.node(name)) && e.began <= at && at <= e.ended+max(lingering, r.Model(lingeringReal))
	})
}

// strikes reports whether the fault was on a node. Of a run on separate machines only the scenario tells.
func (e *event) strikes(node scenario.Node) bool {
	return e.fault.Nodes.MatchNode(node) || slices.ContainsFunc(e.nodes, func(struck *cluster.Node) bool { return struck.Name == node.Name })
}
