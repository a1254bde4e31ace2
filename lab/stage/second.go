package stage

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/traffic"
	"github.com/larkfeed/freshet/lab/workload"
)

// secondTraffic is the trainer, readers and record of another model or release. It borrows the first one's connections for lookups.
type secondTraffic struct {
	*traffic.Traffic
	options   traffic.Options
	release   traffic.Release
	publisher traffic.FreshetPublisher
	// ran is for how much model time its readers have run.
	ran time.Duration
}

// neighbour is the name of a scenario's second model.
const neighbour = "neighbour"

// newSecondTraffic does nothing unless the scenario has a neighbour or a retrained release. options are the first traffic's.
func (s *stage) newSecondTraffic(options traffic.Options) (err error) {
	second := &secondTraffic{}
	switch {
	case s.Neighbour != nil:
		second.release = neighbour
		options.Workload, err = workload.Load(s.Neighbour.Workload)
	case s.Import != nil && s.Import.Release:
		second.release = retrained
		options.Size = int64(s.Import.Scale * float64(s.Size))
	default:
		return nil
	}
	if err != nil {
		return err
	}
	options.Trainers = 1
	options.Seed++ // so that the values are unrelated
	options.Connect = func(ctx context.Context, writer string) (traffic.Client, error) {
		origins, from := s.cluster.Addresses(scenario.Origin, scenario.TrainingSite), cluster.From(s.clients[scenario.TrainingSite])
		publisher, err := traffic.DialPublisher(ctx, origins, fmt.Sprint(second.release, "/", writer), from, s.cluster.As.Trainer)
		second.publisher = publisher
		if second.release == retrained {
			return traffic.Imported{Client: second.release.Client(publisher), Origin: second.release.Reader(s.origin)}, err
		}
		return second.release.Client(publisher), err
	}
	second.options = options
	second.Traffic, err = traffic.New(options)
	s.second = second
	s.cleanups = append(s.cleanups, second.close)
	return err
}

func (t *secondTraffic) close() error {
	if t.publisher.Publisher == nil {
		return nil
	}
	return t.publisher.Close()
}

func (t *secondTraffic) addRegion(name string, reader traffic.Reader) {
	if t != nil {
		t.AddRegion(name, t.release.Reader(reader))
	}
}

func (t *secondTraffic) addHost(region, name string, host traffic.Host) {
	if t != nil {
		t.AddHost(region, name, t.release.Host(host))
	}
}

// models returns what the configuration says of the neighbour.
func (s *stage) models() ([]cluster.Model, error) {
	if s.Neighbour == nil {
		return nil, nil
	}
	laws, err := workload.Load(s.Neighbour.Workload)
	if err != nil {
		return nil, err
	}
	return []cluster.Model{{Name: neighbour, Share: s.Neighbour.Share, Tables: cluster.Tables(laws, s.Precision)}}, nil
}

func (s *stage) loadNeighbour(ctx context.Context) error {
	if s.Neighbour == nil {
		return nil
	}
	began := time.Now()
	if err := s.second.Load(ctx); err != nil {
		return fmt.Errorf("load the neighbour: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout+20*time.Since(began))
	defer cancel()
	return s.second.AwaitHosts(ctx)
}

func (s *stage) playNeighbour(ctx context.Context) error {
	if s.Neighbour == nil {
		return nil
	}
	s.second.ran = s.Length()
	return s.second.Run(ctx, s.start, s.Length())
}

func (s *stage) finishSecondTraffic(ctx context.Context) error {
	if s.second == nil || s.second.ran == 0 {
		return nil
	}
	return s.second.Finish(ctx, s.second.release.Reader(s.origin), ConvergeWithin(s.Setting))
}

// reviewSecondTraffic adds its violations to the run's, and its figures under its release's name.
func (r *review) reviewSecondTraffic() {
	if r.second == nil || r.second.ran == 0 {
		return
	}
	result, name := r.second.Result(), string(r.second.release)
	breaches := maps.Clone(result.Breaches)
	if r.Neighbour != nil {
		delete(breaches, tally.Traffic) // a neighbour that overloads its share is rightly refused
	}
	for _, violation := range result.Violations {
		if breaches[violation.Promise] > 0 {
			breaches[violation.Promise]--
			r.result.Violate(violation.Promise, r.to-r.second.ran+violation.At, name+": "+violation.Text)
		}
	}
	for promise, unlisted := range breaches {
		r.result.Breaches[promise] += unlisted
	}
	r.result.RowsChecked += result.RowsChecked
	figures := result.Numbers(0, r.second.ran).Figures
	r.set(name+"_mean_staleness_s", figures.MeanStaleness)
	r.set(name+"_rows_failed", float64(figures.RowsFailed))
	if r.Neighbour != nil {
		rowBytes := float64(r.second.options.Size) / float64(r.second.Rows())
		published := 8 * rowBytes * float64(result.RowsPublished) / r.Real(r.second.ran).Seconds()
		r.set("neighbour_load", published/(r.Neighbour.Share*r.Budget()))
	}
}
