package page

import (
	"cmp"
	"encoding/json"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/status"
)

// The charts have at most maxSamples steps, and the card of writers at most maxWriters lines.
const maxSamples, maxWriters = 360, 50

// maxTables is the most lines in the card of the tables' activity.
const maxTables = 100

// record is the latest status and the recent staleness. It is safe for concurrent use.
type record struct {
	// span is how far the charts look back.
	span time.Duration

	mu       sync.Mutex
	status   *freshetv1.StatusResponse // the last that came
	answered time.Time
	failure  error // of the last attempt
	samples  []sample
}

// sample is each region's staleness in seconds. A region is left out while nothing is known of it.
type sample struct {
	at      time.Time
	regions map[string]point
}

type point struct {
	Age float64 `json:"age"`
	// Silent: Age is the worst case for a region that is not reporting.
	Silent bool `json:"silent,omitempty"`
}

// view is what the browser gets. Times are seconds before now, so the browser's clock does not matter.
type view struct {
	Status   json.RawMessage       `json:"status,omitempty"`
	Ago      float64               `json:"ago"`
	Failure  string                `json:"failure,omitempty"`
	Span     float64               `json:"span"`
	History  []moment              `json:"history"`
	Writers  status.WritersDigest  `json:"writers"`
	Activity status.ActivityDigest `json:"activity"`
	Script   string                `json:"script,omitempty"`
}

type moment struct {
	Ago     float64          `json:"ago"`
	Regions map[string]point `json:"regions"`
}

// add takes the outcome of one attempt. A failure leaves a gap in the charts.
func (r *record) add(now time.Time, status *freshetv1.StatusResponse, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure = err
	if err == nil {
		r.status, r.answered = status, now
	}
	for len(r.samples) > 0 && now.Sub(r.samples[0].at) > r.span {
		r.samples = r.samples[1:]
	}
	if n := len(r.samples); n > 0 && now.Sub(r.samples[n-1].at) < r.span/maxSamples {
		return
	}
	next := sample{at: now, regions: map[string]point{}}
	for _, region := range status.GetRegions() {
		if age := cmp.Or(region.FrontierAge, region.Silence.GetWorstAge()); age != nil {
			next.regions[region.Name] = point{Age: age.AsDuration().Seconds(), Silent: region.Silence != nil}
		}
	}
	r.samples = append(r.samples, next)
}

func (r *record) view(now time.Time) (v view, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failure != nil {
		v.Failure = r.failure.Error()
	}
	if r.status == nil {
		return v, nil
	}
	v.Ago, v.Span = now.Sub(r.answered).Seconds(), r.span.Seconds()
	for _, s := range r.samples {
		v.History = append(v.History, moment{Ago: now.Sub(s.at).Round(100 * time.Millisecond).Seconds(), Regions: s.regions})
	}
	v.Writers = status.DigestWriters(r.status.Writers, maxWriters)
	v.Activity = status.DigestActivity(r.status.Activity, maxTables)
	v.Status, err = protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(r.status)
	return v, err
}
