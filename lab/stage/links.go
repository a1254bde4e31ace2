package stage

import (
	"context"
	"errors"
	"fmt"

	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

func (s *stage) buildNetwork() (err error) {
	s.network, err = network.New(s.Links(), s.Seed)
	s.shaped = err == nil
	if errors.Is(err, network.ErrNotPermitted) {
		if s.RoundTrip > 0 || s.Loss > 0 || s.System == scenario.Redis {
			return fmt.Errorf("this run needs real links, but %w", err)
		}
		s.note("THE BUDGET WAS NOT CHECKED, and no link was shaped: the run was on loopback, because %v", err)
		s.network = network.Loopback()
		err = s.leaveOut(err.Error(), func(f scenario.Fault) bool { return f.Do.NeedsNamespaces() })
	}
	if err != nil {
		return err
	}
	s.cleanups = append(s.cleanups, s.network.Close)
	for _, site := range append([]string{scenario.TrainingSite}, s.RegionNames()...) {
		s.clients[site], err = s.network.AddClient(site)
		if err != nil {
			return err
		}
	}
	return nil
}

// throttle puts the budgets, the shapers and the links' length and loss in force.
func (s *stage) throttle(ctx context.Context) error {
	if s.cluster != nil {
		if s.Topology == scenario.SharedEgress {
			s.cluster.SetEgress(s.Budget())
		}
		if err := s.cluster.SetBudgets(s.Budgets(s.Links(), 1)); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		if err := s.cluster.AwaitBudgets(ctx, s.Budgets(s.Links(), 1)); err != nil {
			return fmt.Errorf("lower the budgets: %w", err)
		}
	}
	if s.RoundTrip > 0 || s.Loss > 0 {
		for _, link := range s.Links() {
			if _, err := s.network.Impair(link, network.Impairment{Delay: s.RoundTrip / 2, Loss: s.Loss}); err != nil {
				return err
			}
		}
	}
	return s.shape(s.Budgets(s.Links(), 1))
}

func (s *stage) shape(budgets scenario.Budgets) (err error) {
	if !s.shaped {
		return nil
	}
	for link, budget := range budgets {
		err = errors.Join(err, s.network.Shape(link, s.Shaper*budget))
	}
	return err
}

// changeBudget moves some links from one multiple of their budgets to another. Each step gives the
// system the least that the promise does: a higher budget holds from the moment it
// is asked for, and a lower one from the moment it is reported as in force.
func (s *stage) changeBudget(ctx context.Context, links []network.Link, from, to float64) error {
	budgets := s.Budgets(links, to)
	impose := func() error {
		s.meter.setBudgets(budgets)
		return s.shape(budgets)
	}
	if s.cluster == nil {
		return impose()
	}
	if to > from {
		if err := impose(); err != nil {
			return err
		}
	}
	if err := s.cluster.SetBudgets(budgets); err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := s.cluster.AwaitBudgets(limited, budgets); err != nil {
		s.violate(tally.Budget, "a new budget was not in force after %v: %v", startTimeout, err)
		return nil
	}
	if to < from {
		return impose()
	}
	return nil
}
