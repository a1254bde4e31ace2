package stage

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/scenario"
)

// These are real times.
const (
	sendsEvery = 2 * time.Second
	// sendsTimeout keeps a paused node from holding up the monitor. What a node has not told, it tells the next time.
	sendsTimeout = 200 * time.Millisecond
	// sharingWindow is for how long a region must be back on shared blocks.
	sharingWindow = 10 * time.Second
)

// sends follows how the origin sends its rows.
type sends struct {
	next time.Time
	// totals is each origin node's last answer.
	totals map[string]map[cluster.Route]float64
	steps  []sendStep
}

// sendStep is the rows that were sent by one route, in the time up to a model time.
type sendStep struct {
	cluster.Route
	at   time.Duration
	rows float64
}

// watchSends asks the origin nodes, if that is due.
func (s *stage) watchSends(ctx context.Context) {
	if time.Now().Before(s.sends.next) {
		return
	}
	s.sends.next = time.Now().Add(sendsEvery)
	for _, node := range s.cluster.Members() {
		if node.Role != scenario.Origin {
			continue
		}
		brief, cancel := context.WithTimeout(ctx, sendsTimeout)
		totals, err := s.cluster.Certs.SentRows(brief, node.Machine)
		cancel()
		if err == nil {
			s.sends.add(s.now(), node.Name, totals)
		}
	}
}

func (s *sends) add(at time.Duration, node string, totals map[cluster.Route]float64) {
	for route, rows := range totals {
		// A count that has fallen is from a new process.
		if before := s.totals[node][route]; before <= rows {
			rows -= before
		}
		s.steps = append(s.steps, sendStep{Route: route, at: at, rows: rows})
	}
	if s.totals == nil {
		s.totals = map[string]map[cluster.Route]float64{}
	}
	s.totals[node] = totals
}

// sharedShare returns the part of some regions' rows that went in shared blocks between two model times, or NaN if none was sent.
func (s *sends) sharedShare(regions []string, from, to time.Duration) float64 {
	var shared, all float64
	for _, step := range s.steps {
		if step.at <= from || step.at > to || !slices.Contains(regions, step.Region) {
			continue
		}
		all += step.rows
		if step.Shared {
			shared += step.rows
		}
	}
	return shared / all
}

// sharingAgain returns the first model time, from one to another, from which every region has nine tenths of a usual share for a window.
func (s *sends) sharingAgain(regions []string, usual float64, from, to, window time.Duration) (at time.Duration, found bool) {
	for at := from; at+window <= to; at += window / 10 {
		back := 0
		for _, region := range regions {
			if s.sharedShare([]string{region}, at, at+window) >= 0.9*usual {
				back++
			}
		}
		if back == len(regions) {
			return at, true
		}
	}
	return 0, false
}

func (r *review) reviewSharing() {
	regions := r.RegionNames()
	r.set("shared_share", r.sends.sharedShare(regions, r.from, r.to))
	if len(r.events) == 0 {
		return
	}
	var ended time.Duration
	for _, e := range r.events {
		ended = max(ended, e.ended)
	}
	usual := r.sends.sharedShare(regions, r.from, r.events[0].began)
	r.set("calm_shared_share", usual)
	if at, found := r.sends.sharingAgain(regions, usual, ended, r.to, r.Model(sharingWindow)); found {
		r.set("sharing_after_real_s", r.Real(at-ended).Seconds())
	}
}
