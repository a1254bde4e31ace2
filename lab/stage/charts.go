package stage

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/window"
)

// chartPoints is about how many points a line has.
const chartPoints = 400

func (r *review) charts() []report.Chart {
	series := slices.DeleteFunc(r.result.Series(r.to/chartPoints), func(p tally.Point) bool { return p.At >= r.to })
	staleness := func(pick func(tally.Figures) float64) []report.Line {
		return r.regionLines(func(region string) (points []report.Point) {
			for _, point := range series {
				points = append(points, report.Point{At: point.At.Seconds(), Value: pick(point.Regions[region])})
			}
			return points
		})
	}
	charts := []report.Chart{
		{Title: "Mean staleness of the rows looked up, in seconds (a refused row counts as 900)", Lines: staleness(func(f tally.Figures) float64 { return f.MeanStaleness })},
		{Title: "Total error of the rows looked up, in millionths", Lines: staleness(func(f tally.Figures) float64 { return 1e6 * f.TotalError })},
		{Title: "Stalest row served, in seconds, against the bound", Limit: r.Bound.Model(r.Setting).Seconds(), Lines: staleness(func(f tally.Figures) float64 { return f.WorstStaleness })},
		{Title: "Hosts ready", Lines: r.regionLines(r.readyPoints)},
	}
	if len(r.result.Steps) > 0 {
		charts = append(charts, report.Chart{Title: "The step to which rows were rounded, in thousandths", Lines: r.stepLines()})
	}
	if r.cluster != nil {
		charts = append(charts, report.Chart{Title: "Backlog in thousands of rows, as Freshet reports it", Lines: r.regionLines(r.backlogPoints)})
	}
	if r.shaped {
		charts = append(charts, report.Chart{Title: "Wire bytes in the last 10 real seconds, over the budget", Limit: 1, Lines: r.wireLines()})
	}
	return append(charts, report.Chart{Title: "Resident memory of the mean node, in MB", Lines: r.memoryLines()})
}

func (r *review) regionLines(points func(region string) []report.Point) (lines []report.Line) {
	for _, region := range r.RegionNames() {
		lines = append(lines, report.Line{Name: region, Points: points(region)})
	}
	return lines
}

func (r *review) stepLines() (lines []report.Line) {
	span := max(r.to/chartPoints, tally.Resolution)
	for _, table := range slices.Sorted(maps.Keys(r.result.Steps)) {
		points := r.trace(func(at time.Duration) float64 { return 1000 * r.result.Steps[table].Mean(at, at+span) })
		lines = append(lines, report.Line{Name: table, Points: points})
	}
	return lines
}

// trace samples a function of model time.
func (r *review) trace(value func(at time.Duration) float64) (points []report.Point) {
	for at := time.Duration(0); at <= r.to; at += r.to / chartPoints {
		points = append(points, report.Point{At: at.Seconds(), Value: value(at)})
	}
	return points
}

func (r *review) readyPoints(region string) []report.Point {
	return r.trace(func(at time.Duration) (ready float64) {
		for _, host := range r.result.Readiness {
			if host.Region == region && host.ReadyAt(at) {
				ready++
			}
		}
		return ready
	})
}

func (r *review) backlogPoints(region string) (points []report.Point) {
	for _, s := range r.snapshotsBetween(0, r.to) {
		point := report.Point{At: s.at.Seconds(), Value: math.NaN()}
		for _, status := range s.status.GetRegions() {
			if status.Name == region {
				point.Value = float64(status.BacklogRows) / 1000
			}
		}
		points = append(points, point)
	}
	return points
}

// wireLines has a line for each link from the training site, and one for the busiest of the rest.
func (r *review) wireLines() []report.Line {
	busiest := func(links ...network.Link) []report.Point {
		return r.trace(func(at time.Duration) (load float64) {
			for _, link := range links {
				load = max(load, r.meter.load(link, r.Real(at)-window.Length, r.Real(at)))
			}
			return load
		})
	}
	var lines []report.Line
	var rest []network.Link
	for _, link := range r.meter.links() {
		if link.From == scenario.TrainingSite {
			lines = append(lines, report.Line{Name: link.String(), Points: busiest(link)})
		} else {
			rest = append(rest, link)
		}
	}
	return append(lines, report.Line{Name: "the busiest link out of a region", Points: busiest(rest...)})
}

func (r *review) memoryLines() (lines []report.Line) {
	for _, role := range []scenario.Role{scenario.Origin, scenario.Relay, scenario.Host} {
		if r.count(role) == 0 {
			continue
		}
		line := report.Line{Name: string(role)}
		for _, s := range r.snapshotsBetween(0, r.to) {
			line.Points = append(line.Points, report.Point{At: s.at.Seconds(), Value: float64(s.total(role).Resident) / 1e6 / float64(r.count(role))})
		}
		lines = append(lines, line)
	}
	return lines
}
