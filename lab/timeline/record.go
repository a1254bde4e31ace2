// Package timeline records where the time of a run on separate machines goes, and makes a table of it.
//
// Each node and each slice writes a file from its first moment to its last. Recording never fails a run or holds one up.
package timeline

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"
)

// Suffix ends the name of a timeline. It is text, and any whole lines from its beginning are valid:
//
//	# KEY VALUE      a fact, such as the role
//	! TIME EVENT     something happened, at that Unix millisecond
//	= NAME           one more column
//	STEP,A,,C        so many milliseconds after the last such line, the columns had changed by so much
const Suffix = ".timeline"

const (
	sampleEvery = time.Second
	// Most columns are written only in every detailEvery-th line, which keeps the file small.
	detailEvery = 5
)

// Values are readings by name. Times are in milliseconds, and sizes in KiB.
type Values map[string]int64

// Source adds its readings, and must not wait. If detail is false, it adds only the few that are needed every second.
type Source func(into Values, detail bool)

// Recorder writes one timeline. A nil one does nothing.
type Recorder struct {
	mutex   sync.Mutex
	file    *os.File
	columns []string
	last    Values
	at      int64

	stop  context.CancelFunc
	ended chan struct{}
}

// Start records the machine and the sources until Close. If it cannot, it logs why and returns nil.
func Start(folder, name, role, site string, sources ...Source) *Recorder {
	file, err := os.Create(filepath.Join(folder, fmt.Sprintf("%s-%d%s", name, time.Now().UnixMilli(), Suffix)))
	if err != nil {
		slog.Warn("this run will have no timeline", "cause", err)
		return nil
	}
	ctx, stop := context.WithCancel(context.Background())
	r := &Recorder{file: file, last: Values{}, stop: stop, ended: make(chan struct{})}
	machine, processor, cores := identify()
	r.write(fmt.Appendf(nil, "# name %s\n# role %s\n# site %s\n# machine %s\n# processor %s\n# cores %d\n", name, role, site, machine, processor, cores))
	r.Note(Began, time.Now())
	go r.run(ctx, append(sources, readMachine))
	return r
}

// Event is a moment in the life of a node or a slice.
type Event string

// A slice passes these in order. A node has only Began and Started.
const (
	Began     Event = "began"
	Inited    Event = "inited"    // the origin has answered
	Connected Event = "connected" // to the origin and to every host
	Published Event = "published" // its part of the model
	Loaded    Event = "loaded"    // every host has that part
	Started   Event = "started"   // the run's common start
	Warm      Event = "warm"      // the end of the warm-up
	Played    Event = "played"    // it makes no more writes
	Done      Event = "done"      // the origin and every host have passed the last checks
)

// Note records an event.
func (r *Recorder) Note(event Event, at time.Time) {
	if r != nil {
		r.write(fmt.Appendf(nil, "! %d %s\n", at.UnixMilli(), event))
	}
}

// Close takes a last reading.
func (r *Recorder) Close() {
	if r != nil {
		r.stop()
		<-r.ended
		r.file.Close()
	}
}

func (r *Recorder) run(ctx context.Context, sources []Source) {
	defer close(r.ended)
	ticks := time.Tick(sampleEvery)
	for count := 0; ; count++ {
		isLast, now := ctx.Err() != nil, time.Now()
		detail := isLast || count%detailEvery == 0
		values := Values{}
		if detail {
			values[detailColumn] = r.last[detailColumn] + 1
		}
		for _, source := range sources {
			source(values, detail)
		}
		r.write(r.encode(now, values))
		if isLast {
			return
		}
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
}

// detailColumn counts the lines that have all columns.
const detailColumn = "details"

// encode returns the lines for one reading. A column that is not among the values is unchanged, and one that has always been zero does not exist.
func (r *Recorder) encode(now time.Time, values Values) (text []byte) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if _, exists := r.last[name]; !exists && values[name] != 0 {
			r.columns, r.last[name] = append(r.columns, name), 0
			text = fmt.Appendf(text, "= %s\n", name)
		}
	}
	text, r.at = strconv.AppendInt(text, now.UnixMilli()-r.at, 10), now.UnixMilli()
	for _, name := range r.columns {
		text = append(text, ',')
		if value, read := values[name]; read && value != r.last[name] {
			text, r.last[name] = strconv.AppendInt(text, value-r.last[name], 10), value
		}
	}
	return append(bytes.TrimRight(text, ","), '\n')
}

// write gives up at the first failure, since later lines would build on the lost one.
func (r *Recorder) write(text []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, err := r.file.Write(text); err != nil && r.file.Close() == nil {
		slog.Warn("the timeline ends here", "cause", err)
	}
}
