package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strconv"
	"strings"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Funcs(template.FuncMap{"clock": Clock}).Parse(pageText))

// Chart is some lines over the run's time.
type Chart struct {
	Title string
	Lines []Line
	Limit float64 // drawn as a dashed line, unless zero
}

// Line is a named series. A value of NaN leaves a gap.
type Line struct {
	Name   string
	Points []Point
}

// Point is a value at some seconds of model time.
type Point struct{ At, Value float64 }

// The plotting area, in the units of the page's SVG.
const (
	plotWidth  = 1000
	plotHeight = 170
)

var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#7f3c8d", "#555555"}

// plot is a Chart in the page's coordinates.
type plot struct {
	Title          string
	Paths          []path
	XTicks, YTicks []tick
	Bands          []band
	Limit          float64 // below zero for none
	WarmUp         float64
}

type path struct{ Name, Colour, Data string }

type tick struct {
	Position float64
	Label    string
}

type band struct {
	X, Width float64
	What     string
}

// WritePage writes one HTML page that needs no other file, and no script.
func (r *Report) WritePage(w io.Writer) error {
	plots := make([]plot, len(r.Charts))
	for i, chart := range r.Charts {
		plots[i] = r.plot(chart)
	}
	return page.Execute(w, struct {
		*Report
		Plots []plot
	}{r, plots})
}

func (r *Report) plot(chart Chart) plot {
	length := r.Setting.Length().Seconds()
	step := roundStep(chart.highest() / 4)
	top := step * math.Floor(chart.highest()/step+1)
	x := func(seconds float64) float64 { return math.Round(10*plotWidth*min(seconds/length, 1)) / 10 }
	y := func(value float64) float64 { return math.Round(10*plotHeight*(1-value/top)) / 10 }

	p := plot{Title: chart.Title, Limit: -1, WarmUp: x(r.Setting.WarmUp.Model(r.Setting).Seconds())}
	if chart.Limit > 0 {
		p.Limit = y(chart.Limit)
	}
	for value := 0.0; value < top+step/2; value += step {
		p.YTicks = append(p.YTicks, tick{y(value), strconv.FormatFloat(value, 'g', 4, 64)})
	}
	for minute := 0.0; minute <= length/60; minute += roundStep(length / 60 / 12) {
		p.XTicks = append(p.XTicks, tick{x(60 * minute), fmt.Sprintf("%.4g min", minute)})
	}
	for _, fault := range r.Faults {
		p.Bands = append(p.Bands, band{X: x(fault.Began), Width: max(x(fault.Ended)-x(fault.Began), 2), What: fault.What})
	}
	for i, line := range chart.Lines {
		p.Paths = append(p.Paths, path{Name: line.Name, Colour: colours[i%len(colours)], Data: line.trace(x, y)})
	}
	return p
}

func (c Chart) highest() float64 {
	highest := max(c.Limit, 1e-3)
	for _, line := range c.Lines {
		for _, point := range line.Points {
			if point.Value > highest {
				highest = point.Value
			}
		}
	}
	return highest
}

func (l Line) trace(x, y func(float64) float64) string {
	var data strings.Builder
	pen := 'M'
	for _, point := range l.Points {
		if math.IsNaN(point.Value) {
			pen = 'M'
			continue
		}
		fmt.Fprintf(&data, "%c%g %g", pen, x(point.At), y(point.Value))
		pen = 'L'
	}
	return data.String()
}

// roundStep returns the least of 1, 2 or 5 times a power of ten that is at least rough.
func roundStep(rough float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(rough)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= rough {
			return factor * power
		}
	}
	return 10 * power
}
