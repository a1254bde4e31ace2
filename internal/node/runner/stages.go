package runner

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// Stage is a part of a publish's way through an origin node. Each is timed once for a message or an entry, and never for a row.
type Stage int

// A publish passes Window, Turn, Check, Epoch, Commit and Answer in turn. The rest are parts of Commit, which followers have too.
const (
	Window    Stage = iota // waiting until the node takes more
	Turn                   // waiting for a core
	Check                  // checking a message, and making its entries
	Epoch                  // gathering with other requests
	Commit                 // from joining the log until applied
	Answer                 // waiting for the rest of the message
	LogWait                // waiting for the log's last write
	Log                    // writing and syncing the log
	ApplyWait              // waiting for the group's earlier work, or for a core
	Apply                  // the group's work, which is mostly applying entries
	stageCount
)

var stageNames = [stageCount]string{"window", "turn", "check", "epoch", "commit", "answer", "log_wait", "log", "apply_wait", "apply"}

// Stages has a histogram for each stage. A nil one records nothing.
type Stages struct {
	prometheus.Collector
	each [stageCount]prometheus.Observer
}

// NewStages returns empty histograms.
func NewStages() *Stages {
	all := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "freshet_publish_stage_seconds", Help: "Time that a message or a log entry spent in each stage of a publish.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 18),
	}, []string{"stage"})
	s := &Stages{Collector: all}
	for stage, name := range stageNames {
		s.each[stage] = all.WithLabelValues(name)
	}
	return s
}

// Note records one passage. It is safe for concurrent use.
func (s *Stages) Note(stage Stage, took time.Duration) {
	if s != nil {
		s.each[stage].Observe(took.Seconds())
	}
}

// timed returns work that records how long it waited in its lane, and how long it ran.
func (s *Stages) timed(lane group.Lane, work func(now time.Duration)) func(now time.Duration) {
	waiting, running := ApplyWait, Apply
	if lane == group.LogLane {
		waiting, running = LogWait, Log
	}
	added := clock.Now()
	return func(now time.Duration) {
		work(now)
		s.Note(waiting, now-added)
		s.Note(running, clock.Now()-now)
	}
}
