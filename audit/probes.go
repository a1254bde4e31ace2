//go:build linux

package main

import (
	"context"
	"slices"
	"strings"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// probeReadiness asks a host whether it is ready, by /readyz and then by gRPC, just after it has refused a partition of base.
// askBase repeats that lookup. A host is ready while any of its models is, so the others are asked before and after each probe.
func (r *run) probeReadiness(n *node, l *line, askBase func() error, refusesOtherModels func() bool) {
	for _, byGRPC := range []bool{false, true} {
		othersRefused := refusesOtherModels()
		if notReady(askBase()) == nil {
			return
		}
		probe := Probe{Host: n.host, Sent: r.now(), ByGRPC: byGRPC}
		if byGRPC {
			probe.Ready = l.healthy()
		} else {
			probe.Ready = readyz(n) == ""
		}
		isYoung := time.Since(l.process.started) < r.layout.target
		refusal := notReady(askBase())
		probe.Refused = refusal != nil
		probe.Starting = isYoung && strings.HasSuffix(refusal.GetReason(), "is catching up after a start")
		probe.OtherModel = !othersRefused || !refusesOtherModels()
		r.update(func(record *Record) { record.Probes = append(record.Probes, probe) })
	}
}

// refusesOperatedModels says whether a host refuses some partition of each of package lifecycle's models that it knows.
func (r *run) refusesOperatedModels(n *node, l *line) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	known, err := freshetv1.NewDirectoryServiceClient(l).Describe(ctx, &freshetv1.DescribeRequest{WithoutHosts: true})
	if err != nil {
		return ctx.Err() == nil // It knows no tables yet.
	}
	// Every host of that scenario has all partitions, and so many ids fall in each.
	ids := make([]uint64, 20*partitions)
	for i := range ids {
		ids[i] = uint64(i)
	}
	refused := map[string]bool{}
	for _, release := range known.Releases {
		if !slices.Contains(operatedModels[:], release.Model) {
			continue
		}
		i := slices.IndexFunc(known.Tables, func(t *freshetv1.Table) bool { return t.Dimension > 0 && strings.HasSuffix(t.Name, "@"+release.Name) })
		if i < 0 || refused[release.Model] {
			continue
		}
		_, err := freshetv1.NewLookupServiceClient(l).Lookup(ctx, &freshetv1.LookupRequest{Table: known.Tables[i].Name, Ids: ids, ReleasesRevision: firstRevision})
		refused[release.Model] = isOfAPartition(notReady(err))
		if err == nil {
			r.observef("%s answers for all of %s", n, known.Tables[i].Name)
			return false
		}
	}
	for _, is := range refused {
		if !is {
			return false
		}
	}
	return true
}

// isOfAPartition tells a refusal of rows that may be stale from others, such as that of a release which is loading.
func isOfAPartition(refusal *freshetv1.NotReady) bool {
	return strings.HasPrefix(refusal.GetReason(), "partition ")
}
