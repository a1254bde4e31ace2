package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

var (
	relaysChanging = problem{"relays_changing", warning}
	relayUnlisted  = problem{"relay_unlisted", warning}
)

// relayEvidence returns what the relays have last said, as a change of relays needs it.
func relayEvidence(reports []*report.ReportResponse) map[string]placement.Report {
	evidence := map[string]placement.Report{}
	for name, said := range newestOf(reports, (*report.ReportResponse).GetSilentRelays) {
		evidence[name] = placement.Report{Revision: said.CatalogRevision}
	}
	for name, said := range newestRelays(reports) {
		current := placement.Report{Revision: said.CatalogRevision, HasBases: said.HasBases, Current: true, Steady: said.HeardFor >= inAgeUnits(staleReport)}
		for i, ready := range said.Ready[:min(len(said.Ready), len(said.Partitions))] {
			if ready && readyInOtherModels(said, said.Partitions[i]) {
				current.Ready = append(current.Ready, partition.ID(said.Partitions[i]))
			}
		}
		for _, p := range stoppedInAnyModel(said) {
			current.Stopped = append(current.Stopped, partition.ID(p))
		}
		evidence[name] = current
	}
	return evidence
}

func stoppedInAnyModel(said *report.Relay) []uint32 {
	stopped := slices.Clone(said.Stopped)
	for _, copies := range said.Models {
		stopped = append(stopped, copies.GetStopped()...)
	}
	return stopped
}

func readyInOtherModels(said *report.Relay, p uint32) bool {
	for _, copies := range said.Models {
		i := slices.Index(copies.GetPartitions(), p)
		if i < 0 || i >= len(copies.Ready) || !copies.Ready[i] {
			return false
		}
	}
	return true
}

// warnOfChanges adds to a status how far each change of relays has come, and which relays may be stopped.
func warnOfChanges(status *freshetv1.StatusResponse, cluster *config.Config, recorded *catalog.Catalog, reports []*report.ReportResponse) {
	if recorded == nil {
		return
	}
	_, reports = withoutForeign(reports)
	m := &merger{cluster: cluster, relays: newestRelays(reports), status: status}
	evidence := placement.Evidence{Shape: cluster.Shape(), Reports: relayEvidence(reports)}
	unlisted := maps.Clone(m.relays)
	for _, region := range cluster.RegionNames() {
		membership := cluster.Membership(recorded, region)
		for _, relay := range membership.Everyone() {
			delete(unlisted, relay.Name)
		}
		if change, _ := recorded.Membership(region); change.Stage != placement.Settled { // with the recorded addresses
			m.warn(relaysChanging, region, "is changing its relays, so stop none yet: %s", m.describeChange(change, evidence))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(unlisted)) {
		if membership := cluster.Membership(recorded, unlisted[name].Region); !m.canSpare(unlisted[name], membership, evidence) {
			m.warn(relaysChanging, name, "is running, but is not one of its region's relays. If you removed it, do not stop it yet: "+
				"some of its partitions lack two listed relays that are ready and well. If it is new, add it to every origin node's file")
			continue
		}
		if slices.ContainsFunc(status.Warnings, mayNeedWitnesses) {
			m.warn(relaysChanging, name, "is running, but is not one of its region's relays. If you removed it, do not stop it yet: "+
				"the origin may need its word to end a cold start")
			continue
		}
		m.warn(relayUnlisted, name, "is running, but is not one of its region's relays. If you removed it, it is now safe to stop. If it is new, add it to every origin node's file")
	}
	sortWarnings(status.Warnings)
}

// mayNeedWitnesses reports whether a warning shows a group that cannot strike a removed relay from its register.
func mayNeedWitnesses(w *freshetv1.Warning) bool {
	return w.Code == originUnchecked.code || w.Code == originBehind.code || w.Code == noLeader.code
}

// canSpare reports whether each partition of an unlisted relay has two listed ones that are reporting, ready and not sick.
func (m *merger) canSpare(unlisted *report.Relay, membership placement.Membership, evidence placement.Evidence) bool {
	holders := membership.Relays.Holders(evidence.Shape)
	for _, p := range partition.All(evidence.Shape.Partitions) {
		well := slices.DeleteFunc(holders[p].Names(), func(name string) bool {
			return isSick(m.status, name) || !slices.Contains(evidence.Reports[name].Ready, p)
		})
		if len(well) < 2 && slices.Contains(unlisted.Partitions, uint32(p)) {
			return false
		}
	}
	return true
}

func (m *merger) describeChange(membership placement.Membership, evidence placement.Evidence) string {
	switch membership.Stage {
	case placement.Announced:
		return "every group of the origin must first record the new list"
	case placement.Leaving:
		for _, relay := range membership.Everyone() {
			if evidence.Reports[relay.Name].HasBases {
				return fmt.Sprintf("the new list is taking over, and %s has yet to hand over its record of what another region holds", relay.Name)
			}
		}
		return "the new list is taking over"
	}
	awaited := membership.Awaited(evidence)
	switch {
	case len(awaited.Unready) > 0:
		return m.describeProgress(awaited.Unready[0].Name, membership.Relays) + andMore(len(awaited.Unready)-1)
	case len(awaited.Unconfirmed) > 0:
		return fmt.Sprintf("the new relays wait out the staleness bound, since the old have not confirmed the change (%s). "+
			"To skip that, start an old one, or let a new relay stand in for one that is gone for good: see docs/relays.md", strings.Join(awaited.Unconfirmed.Names(), ", "))
	}
	return "the new list is about to take over"
}

// describeProgress compares a relay that is not ready with those that it copies from.
func (m *merger) describeProgress(name string, old placement.List) string {
	said := m.relays[name]
	if said == nil {
		return fmt.Sprintf("start %s, or take it out of the files", name)
	}
	most := map[uint32]uint64{}
	for _, relay := range old {
		for p, rows := range rowsByPartition(m.relays[relay.Name]) {
			most[p] = max(most[p], rows)
		}
	}
	var has, all uint64
	for p, rows := range rowsByPartition(said) {
		has, all = has+rows, all+max(rows, most[p])
	}
	return fmt.Sprintf("%s has %d of %d rows, and is not ready yet", name, has, all)
}

func rowsByPartition(said *report.Relay) map[uint32]uint64 {
	rows := map[uint32]uint64{}
	for i, p := range said.GetPartitions()[:min(len(said.GetPartitions()), len(said.GetRows()))] {
		rows[p] = said.Rows[i]
	}
	return rows
}

func andMore(relays int) string {
	if relays == 0 {
		return ""
	}
	return fmt.Sprintf("; %d more relays are awaited", relays)
}
