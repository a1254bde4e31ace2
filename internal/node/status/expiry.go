package status

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

var expiryHeld = problem{"expiry_held", warning}

// expiryStatus takes every origin node's view of one table, and warns of rows that are held. It is nil for a table with no ttl.
func (m *merger) expiryStatus(views []*report.Table) *freshetv1.ExpiryStatus {
	if views[0].Expiry == nil {
		return nil
	}
	status := &freshetv1.ExpiryStatus{}
	var trained float64
	var heldAmong uint64
	var missing []string
	for _, view := range views {
		trained = max(trained, view.Expiry.GetTrainedSeconds())
		status.DueRows += view.Expiry.GetDueRows()
		status.HeldRows += view.Expiry.GetHeldRows()
		heldAmong += view.Expiry.GetHeldAmongRows()
		missing = append(missing, view.Expiry.GetMissingMirrors()...)
	}
	status.Ttl = durationpb.New(time.Duration(views[0].Expiry.TtlSeconds * float64(time.Second)))
	status.Trained = durationpb.New(time.Duration(trained) * time.Second)
	name := views[0].Name
	if len(missing) > 0 {
		m.warn(expiryHeld, name, "the clock of its ttl is stopped unless the origin is full, since %d of its mirrors went silent while others publish, such as %q. "+
			"Restart them, or run `freshet expire %s --accept-data-loss` if they will not return", len(missing), missing[0], name)
	}
	if status.HeldRows > 0 {
		m.warn(expiryHeld, name, "%s rows have outlived the ttl at once. That is %.0f%% of their groups' rows, over max_expiry_share, so they are kept. "+
			"Check that all trainers run, and then raise the ttl, or run `freshet expire %s --accept-data-loss`",
			humanize.Comma(int64(status.HeldRows)), 100*float64(status.HeldRows)/float64(heldAmong), name)
	}
	return status
}

func printExpiry(w io.Writer, tables []*freshetv1.TableStatus) {
	expiring := slices.DeleteFunc(slices.Clone(tables), func(t *freshetv1.TableStatus) bool { return t.Expiry == nil })
	if len(expiring) == 0 {
		return
	}
	printTable(w, "EXPIRY\tTTL\tTRAINED FOR\tROWS DUE", expiring, func(t *freshetv1.TableStatus) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s", t.Name, longAge(t.Expiry.Ttl), longAge(t.Expiry.Trained), humanize.Comma(int64(t.Expiry.DueRows)))
	})
}

// longAge is Age for a time that may be days.
func longAge(age *durationpb.Duration) string {
	if days := age.AsDuration().Hours() / 24; days >= 2 {
		return humanize.FtoaWithDigits(days, 1) + "d"
	}
	return Age(age)
}

var (
	expiredRowsMetric = metric("table_expired_rows_total", "Rows that this node, as a leader, has found past the table's ttl and sent for deletion.", "table")
	heldRowsMetric    = metric("table_expiry_held_rows", "Rows past the ttl that await `freshet expire`, in the groups that this node leads.", "table")
	missingMetric     = metric("table_expiry_missing_mirrors", "Silent mirrors that stop the clock of the table's ttl, if this node leads group 0.", "table")
)

func collectExpiry(out chan<- prometheus.Metric, view *report.Table) {
	out <- prometheus.MustNewConstMetric(heldRowsMetric, prometheus.GaugeValue, float64(view.Expiry.GetHeldRows()), view.Name)
	out <- prometheus.MustNewConstMetric(missingMetric, prometheus.GaugeValue, float64(len(view.Expiry.GetMissingMirrors())), view.Name)
	if view.Expiry != nil {
		out <- prometheus.MustNewConstMetric(expiredRowsMetric, prometheus.CounterValue, float64(view.Expiry.ExpiredRows), view.Name)
	}
}
