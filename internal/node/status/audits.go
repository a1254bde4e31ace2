package status

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// auditLog notes when each of a node's copies last finished an audit.
// One age then stands for any number of copies and hosts.
type auditLog map[partition.CopyID]lastAudit

type lastAudit struct {
	count int
	seen  time.Duration
}

func (l auditLog) observe(now time.Duration, copies []replica.CopyStatus) *report.Audits {
	sum := &report.Audits{}
	for _, held := range copies {
		if held.Audits != l[held.ID].count {
			l[held.ID] = lastAudit{held.Audits, now}
		}
		one := &report.Audits{Age: unknownAge, RowsRepaired: uint64(held.Repaired)}
		if held.Audits > 0 {
			one.Age = inAgeUnits(now - l[held.ID].seen)
		}
		addAudits(sum, one, 0)
	}
	return sum
}

// addAudits adds a summary that was made some time ago.
func addAudits(sum, more *report.Audits, ago time.Duration) {
	sum.RowsRepaired += more.GetRowsRepaired()
	if more == nil || more.Age < 0 || sum.Age < 0 {
		sum.Age = unknownAge
	} else {
		sum.Age = max(sum.Age, inAgeUnits(time.Duration(more.Age)*ageUnit+ago))
	}
}

func auditedWithin(audits *report.Audits, span time.Duration) bool {
	return audits != nil && audits.Age >= 0 && time.Duration(audits.Age)*ageUnit <= span
}
