package stage

import (
	"cmp"
	"context"
	"time"

	"github.com/larkfeed/freshet/lab/capacity"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

// These are real times.
const (
	// publishLimit is how long a write may take at a rate that is sustained, as in the scenario cost.
	publishLimit = time.Second
	// tuneEvery is the time over which the cores' use is measured, while the usual rate is sought.
	tuneEvery = 2 * time.Second
)

// searched is what a scenario's search has found. Its rates are requests in a real second.
type searched struct {
	capacity.Result
	// done is closed once the usual rate has been set. The other fields may be read from then on.
	done      chan struct{}
	usualRate float64
	// usualBusy is the share of the confined cores that the usual rate took.
	usualBusy float64
}

// load is the one that the scenario's search varies.
type load struct{ *stage }

func (l load) Offer(rate float64) {
	if l.Search.Load == scenario.Writes {
		l.traffic.SetWriteRate(rate)
	} else {
		l.traffic.SetLookupRate(rate / float64(l.Regions))
	}
}

func (l load) Between(from, to time.Time) (span tally.Span) {
	l.traffic.Peek(func(result *tally.Result) { span = l.flowIn(result).Between(from.Sub(l.start), to.Sub(l.start)) })
	return span
}

func (l load) flowIn(result *tally.Result) *tally.Flow {
	if l.Search.Load == scenario.Writes {
		return &result.Writes
	}
	return &result.Lookups
}

func (l load) search() capacity.Search {
	search := capacity.Search{Load: l, Limit: l.LookupDeadline, Settle: 2 * tally.Tick, Trial: l.Search.Trial.Real(l.Setting)}
	if l.Search.Load == scenario.Writes {
		search.Limit, search.Settle = publishLimit, l.PublishEvery.Real(l.Setting)+tally.Tick
	}
	search.Tried = func(offered float64, sustained bool) {
		verdict := "sustained"
		if !sustained {
			verdict = "not sustained"
		}
		l.say("%9s  search: %.0f %s a second were %s", report.Clock(l.now().Seconds()), offered, l.Search.Load, verdict)
	}
	return search
}

// playSearch finds the highest rate, and then sets the usual one. It ends with the warm-up at the latest.
func (s *stage) playSearch(ctx context.Context) error {
	if s.Search == nil {
		return nil
	}
	defer close(s.searched.done)
	ctx, cancel := context.WithDeadline(ctx, s.start.Add(s.WarmUp.Real(s.Setting)))
	defer cancel()
	searching, stop := context.WithDeadline(ctx, s.start.Add(s.Search.For.Real(s.Setting)))
	defer stop()

	// The search begins at the rate that the setting gives.
	search := load{s}.search()
	from := s.start.Add(search.Settle)
	sleep(searching, time.Until(from.Add(time.Second+search.Limit+tally.Tick)))
	s.searched.Result = search.Run(searching, load{s}.Between(from, from.Add(time.Second)).OfferedRate())
	if s.searched.Sustained == 0 {
		s.note("no rate of %s was sustained, so there was no burst", s.Search.Load)
		return nil
	}

	s.searched.usualRate = s.searched.Sustained * cmp.Or(s.Search.UsualShare, s.Search.UsualBusy/2)
	search.Rest(ctx, s.searched.usualRate/4)
	load{s}.Offer(s.searched.usualRate)
	if s.Search.UsualBusy > 0 {
		s.tuneUsualRate(ctx)
	}
	s.say("%9s  the usual rate is %.0f %s a second", report.Clock(s.now().Seconds()), s.searched.usualRate, s.Search.Load)
	return nil
}

// tuneUsualRate moves the usual rate toward the one that keeps the confined cores as busy as the scenario says, until the context ends.
func (s *stage) tuneUsualRate(ctx context.Context) {
	for used := watchCPU(s.confinedNodes()...); sleep(ctx, tuneEvery); used = watchCPU(s.confinedNodes()...) {
		s.searched.usualBusy = used() / float64(s.Confine.Cores)
		s.searched.usualRate *= min(s.Search.UsualBusy/s.searched.usualBusy, 2)
		load{s}.Offer(s.searched.usualRate)
	}
}

// burst multiplies the usual rate for a while.
func (s *stage) burst(ctx context.Context, fault scenario.Fault) {
	<-s.searched.done
	if s.searched.usualRate == 0 {
		return
	}
	defer s.begin(fault, nil)()
	load{s}.Offer(fault.Scale * s.searched.usualRate)
	sleep(ctx, fault.For.Real(s.Setting))
	load{s}.Offer(s.searched.usualRate)
}
