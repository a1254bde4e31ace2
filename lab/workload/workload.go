// Package workload makes up a model, its training stream and its lookups from
// a file and a seed. It has no clock: callers ask what happens in a given
// second of model time, and the same seed gives the same answer.
package workload

import (
	"bytes"
	"cmp"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/larkfeed/freshet/client"
)

//go:embed files/*.yaml
var files embed.FS

// Workload is the content of a workload file.
type Workload struct {
	Tables      []Table
	Populations []Population
}

// Table is a table that the cluster must be configured with.
type Table struct {
	Name      string
	Format    string
	Dimension int
	Dense     bool
	// sizedAs is the format that the file gave, if ServeAs has changed it.
	sizedAs string
}

// Population is a set of rows of one table that follow the same laws. Its rows
// are ranked, and rank has nothing to do with id.
type Population struct {
	Name  string
	Table string
	// Share is the part of the model's bytes.
	Share float64
	// Layers is how many rows a dense table's share is cut into.
	Layers int
	// Absent is the part of the rows that do not exist until first written.
	Absent float64
	// Scale multiplies the rows' weights and steps. Zero means one.
	Scale  float64
	Writes Writes
	Steps  Steps
	Reads  Reads
}

// Writes says that the row of rank i out of N is written at a Poisson rate
// proportional to (i/N + 0.00005)^-Skew, such that the part Changed of all rows
// is written within the time Within.
type Writes struct {
	Changed float64
	Within  time.Duration
	Skew    float64
	Move    Move
	// Deletes is the chance that a write deletes its row. The next write that
	// is not a delete creates the row again.
	Deletes float64
}

// Steps says that a write adds Gaussian noise to each weight, with a standard
// deviation of Size times that of the initial weights.
type Steps struct {
	Size float64
	// Spread scales a row's steps by exp(Spread·z), z drawn once for the row.
	Spread float64
	// Adagrad divides the steps of a row with write rate w by sqrt(1 + 86400·w).
	Adagrad bool
	// Creep draws a row's step once and repeats it, so that steps add up.
	Creep bool
}

// Reads says that the row of rank i is read at a rate proportional to
// (i/N + 0.00005)^-Skew · exp(Spread·z), z drawn once for the rank and region.
// With the Skew and Move of the writes, reads follow writes.
type Reads struct {
	// Share is the part of all lookups.
	Share  float64
	Skew   float64
	Spread float64
	Move   Move
}

// Move rotates ranks over the rows: rank zero starts at the part From of the
// rows, and goes on by the part By at each multiple of Every.
type Move struct {
	From  float64
	Every time.Duration
	By    float64
}

// shift returns by how many of its rows a population has turned.
func (m Move) shift(now time.Duration, rows int) int {
	turned := m.From
	if m.Every > 0 {
		turned += m.By * float64(now/m.Every)
	}
	return int(turned*float64(rows)) % rows
}

// Names lists the built-in workloads.
func Names() []string {
	entries, _ := files.ReadDir("files") // The folder is embedded.
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = strings.TrimSuffix(entry.Name(), ".yaml")
	}
	return names
}

// Load reads the built-in workload of that name, or else the file at that path.
func Load(name string) (*Workload, error) {
	text, err := files.ReadFile("files/" + name + ".yaml")
	if err != nil {
		text, err = os.ReadFile(name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no workload %q: give a file, or one of %s", name, strings.Join(Names(), ", "))
	}
	if err != nil {
		return nil, err
	}
	workload, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", name, err)
	}
	return workload, nil
}

// Parse reads and checks the text of a workload file.
func Parse(text []byte) (*Workload, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	var w Workload
	if err := decoder.Decode(&w); err != nil {
		return nil, err
	}
	for _, table := range w.Tables {
		if _, err := client.ParseFormat(table.Format); err != nil {
			return nil, fmt.Errorf("table %s: %w", table.Name, err)
		}
		if table.Dimension < 0 || table.Dense == (table.Dimension > 0) {
			return nil, fmt.Errorf("table %s: give either a positive dimension or dense: true", table.Name)
		}
	}
	var size, reads float64
	for _, population := range w.Populations {
		if err := w.check(population); err != nil {
			return nil, fmt.Errorf("population %s: %w", population.Name, err)
		}
		size += population.Share
		reads += population.Reads.Share
	}
	if !nearOne(size) || !nearOne(reads) {
		return nil, fmt.Errorf("populations: share adds up to %g and reads.share to %g: make both 1", size, reads)
	}
	return &w, nil
}

// ServeAs publishes every table but the dense ones in another format. A model of a
// given size keeps its rows and their training, so it takes more bytes or fewer.
func (w *Workload) ServeAs(format client.Format) {
	for i, table := range w.Tables {
		if !table.Dense {
			w.Tables[i].sizedAs = cmp.Or(table.sizedAs, table.Format)
			w.Tables[i].Format = format.String()
		}
	}
}

// ServedBytes returns about how many bytes a model of the given size takes as it is served.
func (w *Workload) ServedBytes(size int64) (served float64) {
	for _, population := range w.Populations {
		table, _ := w.table(population.Table)
		bytes := population.Share * float64(size)
		if table.sizedAs != "" {
			now, _ := client.ParseFormat(table.Format) // Parse has checked both
			before, _ := client.ParseFormat(table.sizedAs)
			bytes *= float64(width(now, table.Dimension)) / float64(width(before, table.Dimension))
		}
		served += bytes
	}
	return served
}

func nearOne(x float64) bool { return x > 0.9999 && x < 1.0001 }

func (w *Workload) check(p Population) error {
	table, ok := w.table(p.Table)
	switch {
	case !ok:
		return fmt.Errorf("table %q is not listed under tables", p.Table)
	case p.Layers < 0 || table.Dense != (p.Layers > 0):
		return errors.New("layers: give a positive count for a dense table, and none for others")
	case p.Share <= 0 || p.Reads.Share < 0:
		return errors.New("share must be above 0, and reads.share at least 0")
	case p.Scale < 0:
		return errors.New("scale must be above 0")
	case p.Writes.Changed < 0 || p.Writes.Changed >= 1:
		return errors.New("writes.changed must be at least 0 and below 1")
	case p.Writes.Changed > 0 && p.Writes.Within <= 0:
		return errors.New("writes.within is missing: give a time such as 1m")
	case min(p.Writes.Move.From, p.Writes.Move.By, p.Reads.Move.From, p.Reads.Move.By) < 0:
		return errors.New("move.from and move.by must be at least 0")
	}
	return nil
}

func (w *Workload) table(name string) (Table, bool) {
	i := slices.IndexFunc(w.Tables, func(t Table) bool { return t.Name == name })
	if i < 0 {
		return Table{}, false
	}
	return w.Tables[i], true
}
