package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/seating"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// problem is a kind of warning. Its code is stable, and listed in docs/runbook.md.
type problem struct {
	code     string
	severity freshetv1.Severity
}

const (
	warning  = freshetv1.Severity_SEVERITY_WARNING
	critical = freshetv1.Severity_SEVERITY_CRITICAL
)

var (
	originDown      = problem{"origin_down", warning}
	originCutOff    = problem{"origin_cut_off", warning}
	originEmpty     = problem{"origin_empty", warning}
	memberWaiting   = problem{"member_waiting", warning}
	memberBehind    = problem{"member_behind", warning}
	fewVoters       = problem{"few_voters", warning}
	memberOutvoted  = problem{"member_outvoted", warning}
	membersDiffer   = problem{"members_differ", critical}
	originRowsAside = problem{"origin_rows_aside", warning}
	noLeader        = problem{"no_leader", critical}
	publishesWait   = problem{"publishes_wait", critical}
	nodeTrouble     = problem{"node_trouble", warning}
	nodeSick        = problem{"node_sick", warning}
	budgetsDiffer   = problem{"budgets_differ", warning}
	relaySilent     = problem{"relay_silent", warning}
	regionSilent    = problem{"region_silent", critical}
	ageUnknown      = problem{"age_unknown", critical}
	targetMissed    = problem{"target_missed", warning}
	boundNear       = problem{"bound_near", critical}
	boundPassed     = problem{"bound_passed", critical}
	hostsNotReady   = problem{"hosts_not_ready", warning}
	hostsLost       = problem{"hosts_lost", warning}
	rowsUnserved    = problem{"rows_unserved", critical}
)

func (m *merger) warn(p problem, subject, format string, arguments ...any) {
	m.status.Warnings = append(m.status.Warnings,
		&freshetv1.Warning{Code: p.code, Severity: p.severity, Subject: subject, Text: fmt.Sprintf(format, arguments...)})
}

func sortWarnings(warnings []*freshetv1.Warning) {
	slices.SortStableFunc(warnings, func(a, b *freshetv1.Warning) int { return cmp.Compare(b.Severity, a.Severity) })
}

func (m *merger) warnOfGroup(group *freshetv1.GroupStatus, waiting, behind []string) {
	subject := fmt.Sprintf("group %d", group.Group)
	isDown := func(node *freshetv1.OriginStatus) bool { return !node.Up }
	switch {
	case group.Leader == "":
		m.warn(noLeader, subject, "%s", strings.Join(append([]string{"has no leader, so its rows cannot be published"}, waiting...), "; "))
	case len(waiting) > 0:
		m.warn(memberWaiting, subject, "has a member that does not count yet; %s", strings.Join(waiting, "; "))
	case len(group.Members) < seating.Size && !slices.ContainsFunc(m.status.Origins, isDown): // or else originDown says so
		m.warn(fewVoters, subject, "has only %d voters, so it cannot lose another: start the node that has its third seat, or run `freshet replace` on it", len(group.Members))
	case len(behind) == 1:
		m.warn(memberBehind, subject, "has only two current copies, since %s is over 10 s behind. If another member stops, publishes wait until it has caught up: check its disk, cores and network", behind[0])
	case len(behind) > 1:
		m.warn(memberBehind, subject, "has %s over 10 s behind: check their disks, cores and network", strings.Join(behind, " and "))
	}
}

// longestPublish is longer than a change of leader takes.
const longestPublish = 15 * time.Second

// warnOfPublishes judges a group by what its trainers get, whatever the cause: some have kept asking, and no member has acknowledged any.
func (m *merger) warnOfPublishes(group *freshetv1.GroupStatus, members []*report.Group) {
	var waitedMs int64
	for _, member := range members {
		waitedMs = max(waitedMs, member.TrainersWaitedMs)
	}
	for _, member := range members {
		if member.AcknowledgedAgoMs != nil {
			waitedMs = min(waitedMs, *member.AcknowledgedAgoMs)
		}
	}
	if waited := time.Duration(waitedMs) * time.Millisecond; waited >= longestPublish && group.Leader != "" { // or else noLeader says so
		m.warn(publishesWait, fmt.Sprintf("group %d", group.Group), "has acknowledged no publish for %s, though trainers keep asking. "+
			"Unless another warning says why, read the trainers' errors and the log of %s, and then restart that node", roughly(waited), group.Leader)
	}
}

// warnOfEmptyOrigins follows the groups. While one of those lacks a member, an empty node may be on its way back.
func (m *merger) warnOfEmptyOrigins() {
	var seated []string
	for _, group := range m.status.Groups {
		if len(group.Members) < seating.Size {
			return
		}
		seated = append(seated, group.Members...)
	}
	for _, node := range m.status.Origins {
		if node.Up && !slices.Contains(seated, node.Name) && len(seated) >= len(m.status.Origins) {
			m.warn(originEmpty, node.Name, "holds no group: if it is new, run `freshet rebalance`. If it was drained or replaced, stop it and remove it from origin.nodes")
		}
	}
}

func (m *merger) warnOfDivergence(node string, member *report.Group) {
	for _, folder := range member.Quarantined {
		m.warn(originRowsAside, node, "%s", folder)
	}
	switch {
	case member.Disputed:
		m.warn(membersDiffer, node, "in group %d, %s", member.Group, member.Divergence)
	case member.Divergence != "":
		m.warn(memberOutvoted, node, "in group %d, %s", member.Group, member.Divergence)
	}
}

func (m *merger) warnOfRelays(region *freshetv1.RegionStatus, silent []string) {
	if region.RelaysUp > 0 {
		for _, name := range silent {
			m.warn(relaySilent, name, "is not reporting: start it, or check its link to the origin")
		}
		return
	}
	text := "no relay is reporting: start them, or check the link"
	switch bound, age := m.cluster.Staleness.Bound, region.Silence.GetWorstAge().AsDuration(); {
	case bound == 0:
	case age == 0:
		text += fmt.Sprintf(". Without new rows its hosts refuse lookups within %s: be ready to move its traffic", roughly(bound))
	case age < bound:
		text += fmt.Sprintf(". Its hosts could begin to refuse lookups in %s: be ready to move its traffic", roughly(bound-age))
	default:
		text += ". Unless rows reach it by another link, its hosts are refusing lookups: move its traffic"
	}
	m.warn(regionSilent, region.Name, "%s", text)
}

// warnOfAge warns as soon as the target is missed, and gravely from halfway to the bound.
func (m *merger) warnOfAge(region *freshetv1.RegionStatus, atRelays time.Duration, unfed int) {
	age, target, bound := region.FrontierAge.AsDuration(), m.cluster.Staleness.Target, m.cluster.Staleness.Bound
	advice := "Raise the budget, or publish less"
	if atRelays <= target && age-atRelays > staleReport {
		advice = fmt.Sprintf("Its relays are only %s behind: check its hosts' CPU, and their network to the relays", roughly(atRelays))
	} else if remaining := region.CatchUp.GetRemaining(); remaining != nil {
		advice = fmt.Sprintf("It is catching up, with about %s to go", Age(remaining))
	} else if unfed > 0 {
		advice = fmt.Sprintf("%d of its %d partitions are not being fed yet: if that lasts, check the origin and the relays", unfed, m.cluster.Partitions)
	} else if region.BacklogRows == 0 {
		advice = "No rows are waiting for the link: check the origin and the relays"
	}
	switch {
	case region.FrontierAge == nil && bound > 0:
		m.warn(ageUnknown, region.Name, "cannot yet prove how fresh all of its rows are. %s", advice)
	case age <= target:
	case bound > 0 && age > bound:
		m.warn(boundPassed, region.Name, "is %s behind, past the bound of %s, so hosts refuse lookups. %s", roughly(age), roughly(bound), advice)
	case bound > 0 && age > (target+bound)/2:
		m.warn(boundNear, region.Name, "is %s behind, and hosts could begin to refuse lookups in %s. %s", roughly(age), roughly(bound-age), advice)
	default:
		m.warn(targetMissed, region.Name, "is %s behind, over the target of %s. %s", roughly(age), roughly(target), advice)
	}
}

func (m *merger) warnOfHosts(region *freshetv1.RegionStatus, unserved int, hosts *report.HostCounts) {
	notReady, lost, troubled := notReady(hosts), hosts.Lost, hosts.Troubled
	if unserved > 0 {
		text := "lookups of their rows fail. Run `freshet hosts` in the region to see why"
		if region.Hosts == 0 {
			text = "start a host for each shard"
		}
		m.warn(rowsUnserved, region.Name, "no ready host holds %d of the %d partitions: %s", unserved, m.cluster.Partitions, text)
	}
	if notReady.Count > 0 {
		m.warn(hostsNotReady, region.Name, "%d of %d hosts not ready, such as %s. `freshet hosts` lists them", notReady.Count, region.Hosts, notReady.Example)
	}
	if troubled.Count > 0 {
		m.warn(nodeTrouble, region.Name, "%d of %d hosts in trouble, such as %s", troubled.Count, region.Hosts, troubled.Example)
	}
	if lost.Count > 0 {
		m.warn(hostsLost, region.Name, "%d of %d hosts gone in the last %s, such as %s: start them again, unless they were removed", lost.Count, region.Hosts, roughly(rememberLost), lost.Example)
	}
}
