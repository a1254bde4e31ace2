package timeline

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// life is one timeline, as read.
type life struct {
	facts  map[string]string
	events map[Event]time.Time
	// at has the time of each line, and each column has a value for each line.
	at      []time.Time
	columns map[string][]int64
}

// parse reads up to the first line that is cut short or damaged.
func parse(text string) *life {
	l := &life{facts: map[string]string{}, events: map[Event]time.Time{}, columns: map[string][]int64{}}
	var names []string
	var sums []int64 // the time, and then the columns
	for line := range strings.Lines(text) {
		line, isWhole := strings.CutSuffix(line, "\n")
		if !isWhole {
			break
		}
		kind, rest, _ := strings.Cut(line, " ")
		first, second, _ := strings.Cut(rest, " ")
		switch kind {
		case "#":
			l.facts[first] = second
		case "!":
			if at, err := strconv.ParseInt(first, 10, 64); err == nil {
				l.events[Event(second)] = time.UnixMilli(at)
			}
		case "=":
			names, l.columns[rest] = append(names, rest), make([]int64, len(l.at))
		default:
			sums = append(sums, make([]int64, 1+len(names)-len(sums))...)
			if !addSteps(sums, line) {
				return l
			}
			l.at = append(l.at, time.UnixMilli(sums[0]))
			for i, name := range names {
				l.columns[name] = append(l.columns[name], sums[1+i])
			}
		}
	}
	return l
}

func addSteps(sums []int64, line string) bool {
	for i, field := range strings.Split(line, ",") {
		if field == "" && i > 0 {
			continue
		}
		step, err := strconv.ParseInt(field, 10, 64)
		if err != nil || i >= len(sums) {
			return false
		}
		sums[i] += step
	}
	return true
}

// readFolder returns the timelines at any depth that have a reading, oldest first.
func readFolder(folder string) (lives []*life, err error) {
	err = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != Suffix {
			return err
		}
		text, err := os.ReadFile(path)
		l := parse(string(text))
		isCopy := func(other *life) bool { return other.facts["name"] == l.facts["name"] && other.at[0].Equal(l.at[0]) }
		if len(l.at) == 0 {
			return err
		} else if i := slices.IndexFunc(lives, isCopy); i < 0 {
			lives = append(lives, l)
		} else if len(l.at) > len(lives[i].at) {
			lives[i] = l // from a later fetch
		}
		return err
	})
	slices.SortStableFunc(lives, func(a, b *life) int { return a.at[0].Compare(b.at[0]) })
	return lives, err
}

func (l *life) value(column string, line int) int64 {
	if values := l.columns[column]; values != nil {
		return values[line]
	}
	return 0
}

func (l *life) end() time.Time { return l.at[len(l.at)-1] }

// span is a stretch of the run, by the machines' wall clocks.
type span struct{ from, to time.Time }

func (s span) has(at time.Time) bool { return !at.Before(s.from) && !at.After(s.to) }

// details calls visit for each two neighbouring lines with all columns, with the part of the time between them that is in the span.
func (l *life) details(s span, visit func(before, after int, part float64)) {
	before := 0
	for after := range l.at {
		if l.value(detailColumn, after) == l.value(detailColumn, before) {
			continue
		}
		whole := l.at[after].Sub(l.at[before])
		if inside := whole - max(s.from.Sub(l.at[before]), 0) - max(l.at[after].Sub(s.to), 0); inside > 0 {
			visit(before, after, float64(inside)/float64(whole))
		}
		before = after
	}
}

// lives are the starts of one node, or any number of nodes and slices.
type lives []*life

// growth returns what a counter gained in a span. One that fell had begun again from zero.
func (all lives) growth(column string, s span) (sum float64) {
	for _, l := range all {
		values := l.columns[column]
		if values == nil {
			continue
		}
		l.details(s, func(before, after int, part float64) {
			if gain := values[after] - values[before]; gain >= 0 {
				sum += part * float64(gain)
			} else {
				sum += part * float64(values[after])
			}
		})
	}
	return sum
}

// reading is a gauge's value at a time.
type reading struct {
	at    time.Time
	value float64
}

// readings returns a gauge's values in a span, oldest first. A node's are dated by its answers, and one that gave none has none.
func (all lives) readings(column string, s span) (found []reading) {
	for _, l := range all {
		for line, at := range l.at {
			if l.facts["role"] != Trainer && slices.Contains(everySecond, column) {
				scraped := l.value(scrapedColumn, line)
				if scraped == 0 || line > 0 && scraped == l.value(scrapedColumn, line-1) {
					continue
				}
				at = time.UnixMilli(scraped)
			}
			if value := float64(l.value(column, line)); s.has(at) {
				if column == ageColumn && value <= 0 { // it is zero on a node that holds no partition yet
					value = math.Inf(1)
				}
				found = append(found, reading{at, value})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b reading) int { return a.at.Compare(b.at) })
	return found
}

func valuesOf(readings []reading) (values []float64) {
	for _, r := range readings {
		values = append(values, r.value)
	}
	return values
}

// rank returns the least value that a share of them do not exceed, or NaN if there are none.
func rank(values []float64, share float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[max(int(math.Ceil(share*float64(len(values))-1e-9))-1, 0)]
}

// histogram counts times by their upper bounds in milliseconds.
type histogram map[float64]float64

// histogram adds up the columns whose names are the prefix and a bound.
func (all lives) histogram(prefix string, s span) histogram {
	h := histogram{}
	for _, l := range all {
		for column := range l.columns {
			if bound, is := strings.CutPrefix(column, prefix+"/"); is {
				if seconds, err := strconv.ParseFloat(bound, 64); err == nil {
					h[seconds*1000] += lives{l}.growth(column, s)
				}
			}
		}
	}
	return h
}

// rank estimates the time that a share did not exceed, or is NaN. Each bucket's bound is width times the one before.
func (h histogram) rank(share, width float64) float64 {
	var bounds []float64
	var left float64
	for bound, count := range h {
		if count > 0 {
			bounds, left = append(bounds, bound), left+share*count
		}
	}
	slices.Sort(bounds)
	for i, bound := range bounds {
		if left <= h[bound] || i == len(bounds)-1 {
			return bound * math.Pow(width, left/h[bound]-1)
		}
		left -= h[bound]
	}
	return math.NaN()
}
