package origin

// The leader of group 0 finds the mirrors that are missing. Package expiry has the rule, and ttl.go tells the other nodes.

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/expiry"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

const rollCallEvery = 250 * time.Millisecond

// callRolls keeps the tables' rosters for as long as this node leads group 0 in one term.
// It goes by the logged ttls, whatever this node's file says.
func (e *expirer) callRolls(ctx context.Context, term uint64) {
	o, calls := e.origin, map[row.Table]*expiry.RollCall{}
	for clock.Sleep(ctx, rollCallEvery) && (*o.terms.Load())[0] == term {
		missing, changes := map[row.Table][]string{}, [][]byte{}
		clocks := o.ledgers[0].ExpiryClocks()
		trainedAt := map[row.Table]time.Duration{}
		for _, table := range *e.agreed.Load() {
			trainedAt[table.id] = table.trainedAt
		}
		reports := e.reportsByTable(clocks)
		for table, logged := range clocks {
			if calls[table] == nil {
				calls[table] = expiry.NewRollCall(clock.Now())
			}
			var next expiry.Roster
			if missing[table], next = calls[table].Take(clock.Now(), trainedAt[table], logged, reports[table]); next.Revision != logged.Roster.Revision {
				changes = append(changes, ledger.RosterEntry(table, next))
			}
		}
		e.missing.Store(&missing)
		for _, change := range changes {
			if err := e.commit(ctx, 0, change); err != nil {
				o.log.Debug("a change to a table's mirrors will be tried again", "error", err)
				break
			}
		}
	}
}

// reportsByTable returns the last report of each writer that trains a table with a clock, or is on its roster.
func (e *expirer) reportsByTable(clocks map[row.Table]expiry.Clock) map[row.Table]map[string]expiry.Report {
	heard, known := e.origin.writers.MirrorReports(), e.origin.ledgers[0].Catalog()
	reports := map[row.Table]map[string]expiry.Report{}
	for table, logged := range clocks {
		reports[table] = map[string]expiry.Report{}
		for _, mirror := range logged.Roster.Mirrors {
			if report, wasHeard := heard[mirror.Writer]; wasHeard {
				reports[table][mirror.Writer] = expiry.Report{Epoch: report.Epoch, At: report.At}
			}
		}
	}
	for writer, report := range heard {
		for _, name := range report.Tables {
			if table, recorded := known.Table(catalog.Recorded(name)); recorded && reports[table] != nil {
				reports[table][writer] = expiry.Report{Epoch: report.Epoch, At: report.At, Trains: true}
			}
		}
	}
	return reports
}

// isOnARoster goes by the entries of group 0 that this node has applied. A closed mirror does not count.
func (o *origin) isOnARoster(writer string, epoch uint64) bool {
	for _, logged := range o.ledgers[0].ExpiryClocks() {
		if slices.ContainsFunc(logged.Roster.Mirrors, func(m expiry.Mirror) bool {
			return m.Writer == writer && m.Epoch == epoch && m.State != expiry.Closed
		}) {
			return true
		}
	}
	return false
}

// missingMirrors returns a table's, if this node leads group 0.
func (e *expirer) missingMirrors(table row.Table) []string {
	if _, leads := (*e.origin.terms.Load())[0]; !leads {
		return nil
	}
	return (*e.missing.Load())[table]
}

// dismiss takes an operator's word that some mirrors will not return.
func (e *expirer) dismiss(ctx context.Context, table row.Table, writers []string) error {
	groupLedger := e.origin.ledgers[0]
	if err := e.commit(ctx, 0, ledger.RosterEntry(table, groupLedger.ExpiryClock(table).Roster.Without(writers))); err != nil {
		return asStatus(err)
	}
	if slices.ContainsFunc(groupLedger.ExpiryClock(table).Roster.Mirrors, func(m expiry.Mirror) bool { return slices.Contains(writers, m.Writer) }) {
		return grpcstatus.Error(codes.Unavailable, "the table's mirrors have changed meanwhile: try again")
	}
	return nil
}
