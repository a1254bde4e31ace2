package origin

import (
	"context"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// A change of a region's relays goes through stages, each recorded in the catalog. Package
// placement has the rules. This file gathers what the leader of group 0 needs to apply them.

// loggedCatalogs tells what this node's members have in their logs.
func (o *origin) loggedCatalogs() (all []*report.LoggedCatalog) {
	for number, l := range o.ledgers {
		if logged := l.Logged(); logged.Revision > 0 {
			all = append(all, &report.LoggedCatalog{Group: uint32(number), Revision: logged.Revision})
		}
	}
	return all
}

// addLogged keeps, for each group, the newest revision that any member has applied.
func addLogged(groups []placement.Logged, told []*report.LoggedCatalog) {
	for _, logged := range told {
		if int(logged.Group) < len(groups) && logged.Revision > groups[logged.Group].Revision {
			groups[logged.Group] = placement.Logged{Revision: logged.Revision}
		}
	}
}

// changeObserver completes a poll with what bears on the changes of relays that are under way.
type changeObserver struct {
	monitor *status.Origin
	stages  catalog.StageTimer
}

func (c *changeObserver) addTo(ctx context.Context, poll *catalog.Poll, known *catalog.Catalog) {
	poll.StageLasted = c.stages.Observe(clock.Now(), known)
	if known.Changing() || known != nil && known.LongestBound != 0 {
		poll.Evidence.Reports = c.monitor.RelayEvidence(ctx)
	}
}

// withAllRelays returns the node's file, with the relays that are recorded.
func (o *origin) withAllRelays() *config.Config {
	return o.watcher.Current().WithAllRelays(o.replica.Catalog())
}
