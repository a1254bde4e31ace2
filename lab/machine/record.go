package machine

import (
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/window"
)

// Suffix ends the name of a node's record. Each start of the command makes one:
// a header and then a page every second, so that a loss of power costs only the last page.
const Suffix = ".record"

// tick is the precision of recorded moments. A coarser one keeps hours of them small.
const tick = 100 * time.Microsecond

// Describe returns what the parts of a run must agree on. How long the run is
// measured is not among it, so that one can be reviewed in part.
func Describe(s scenario.Setting) string {
	s.WarmUp, s.Measure = scenario.Span{}, scenario.Span{}
	text, _ := json.Marshal(s) // every field of a setting has a form in JSON
	return string(text)
}

type header struct {
	Node, Run string
	Start     time.Time
	Sites     []string
	MTU       int
}

type page struct {
	// Readings has, for each, the ticks to its Before from the last one's, those
	// to its After, and the growth of each site's counter.
	Readings []int64
	Usage    Usage
	Dropped  uint64
	Deaths   int64
}

// Usage is what a server or a slice had used, some real time after the start.
type Usage struct {
	At time.Duration
	process.Usage
	// Machine counts the other processes of its machine too.
	Machine process.Load
	// SentRows is what an origin node last said of them.
	SentRows map[cluster.Route]float64 `json:"-"`
}

type recorder struct {
	file    *os.File
	encoder *gob.Encoder

	mutex   sync.Mutex
	page    page
	before  int64
	offered []uint64
}

func create(folder string, h header) (*recorder, error) {
	file, err := os.Create(filepath.Join(folder, fmt.Sprintf("%s-%d%s", h.Node, time.Now().UnixMilli(), Suffix)))
	if err != nil {
		return nil, err
	}
	r := &recorder{file: file, encoder: gob.NewEncoder(file), offered: make([]uint64, len(h.Sites))}
	if err := r.encoder.Encode(h); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

func (r *recorder) add(before, after time.Duration, offered []uint64, dropped uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	from, to := int64(before/tick)-1, int64(after/tick)+1 // outward, on either side of zero
	r.page.Readings, r.before = append(r.page.Readings, from-r.before, to-from), from
	for site, bytes := range offered {
		r.page.Readings, r.offered[site] = append(r.page.Readings, int64(bytes-r.offered[site])), bytes
	}
	r.page.Dropped = dropped
}

func (r *recorder) flush(usage Usage, deaths int64) error {
	r.mutex.Lock()
	full := r.page
	r.page.Readings = nil
	r.mutex.Unlock()
	full.Usage, full.Deaths = usage, deaths
	if err := r.encoder.Encode(full); err != nil || len(r.offered) == 0 {
		return err // a machine may have hundreds of records without bytes
	}
	return r.file.Sync()
}

func (r *recorder) close() error { return r.file.Close() }

// Life is the record of one start of the command.
type Life struct {
	Node, Run string
	Start     time.Time
	MTU       int
	// Sent has the bytes offered to each site, in real time from the start.
	Sent map[string][]window.Sample
	// Usage is empty if the life was shorter than a page.
	Usage   []Usage
	Dropped uint64
	// Deaths counts the times that the server ended by itself.
	Deaths int64
}

// ReadLife reads a record, which may still be growing or have been cut short.
func ReadLife(file io.Reader) (*Life, error) {
	decoder := gob.NewDecoder(file)
	var h header
	if err := decoder.Decode(&h); err != nil {
		return nil, err
	}
	life := &Life{Node: h.Node, Run: h.Run, Start: h.Start, MTU: h.MTU, Sent: map[string][]window.Sample{}}
	var before time.Duration
	offered := make([]uint64, len(h.Sites))
	for {
		var p page
		if err := decoder.Decode(&p); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return life, nil
		} else if err != nil {
			return nil, err
		}
		for rest := p.Readings; len(rest) >= 2+len(offered); rest = rest[2+len(offered):] {
			before += time.Duration(rest[0]) * tick
			for i, site := range h.Sites {
				offered[i] += uint64(rest[2+i])
				life.Sent[site] = append(life.Sent[site], window.Sample{Before: before, After: before + time.Duration(rest[1])*tick, Bytes: offered[i]})
			}
		}
		life.Usage, life.Dropped, life.Deaths = append(life.Usage, p.Usage), p.Dropped, p.Deaths
	}
}
