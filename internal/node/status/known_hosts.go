package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// rememberLost is how long a host that has gone counts as missing. Hosts are
// listed nowhere, so after that it is taken to have been retired.
const rememberLost = 10 * time.Minute

// maxKnownHosts bounds knownHosts, since a host may go by any number of names. It is more than can be connected at once.
const maxKnownHosts = 2 * link.MaxHosts

// knownHosts is a relay's hosts, by name.
type knownHosts map[string]*member

type member struct {
	address string
	report  *report.Host
	heard   time.Duration
	// namesake says that it gives the name of another that is connected, and is listed under a number.
	namesake bool
}

func (m *member) lost(now time.Duration) bool { return now-m.heard > staleReport }

func (m *member) shard() partition.Shard {
	return partition.Shard{Index: int(m.report.ShardIndex), Count: int(m.report.ShardCount)}
}

// hearAll takes the reports of the hosts that are connected to a relay. Hosts choose their own names, so none may replace
// another's report, or the relay's. Of several under one name the first keeps it, and the rest are listed only while they are connected.
func (r knownHosts) hearAll(now time.Duration, relay string, peers []replica.PeerStatus) {
	maps.DeleteFunc(r, func(_ string, m *member) bool { return m.namesake })
	taken := map[string]bool{relay: true}
	for i, peer := range peers {
		said := &report.Host{}
		if !receive(peer, replica.Host, said) {
			continue
		}
		name := peer.Name
		for taken[name] {
			name = fmt.Sprintf("%s (%d)", name, i)
		}
		taken[name] = true
		r.hear(now-peer.ReportAge, name, peer.Address, said)
		if listed := r[name]; listed != nil {
			listed.namesake = name != peer.Name
		}
	}
}

// hear takes a host's report, unless its shard makes no sense.
func (r knownHosts) hear(at time.Duration, name, address string, said *report.Host) {
	// A host writes its first report before it has a relay. It must not drop out of the count for that.
	if old := r[name]; old != nil && said.CountedBy == "" {
		said.CountedBy = old.report.CountedBy
	}
	if said.ShardIndex < said.ShardCount {
		said.UnreadyModels = soundModelNames(said.UnreadyModels)
		said.Refusal, said.Trouble = abridge(said.Refusal), abridge(said.Trouble)
		r[name] = &member{address: address, report: said, heard: at}
	}
}

// forgetLost forgets the hosts that have long been gone, and those that have been silent longest if there are too many.
func (r knownHosts) forgetLost(now time.Duration) {
	maps.DeleteFunc(r, func(_ string, m *member) bool { return now-m.heard > rememberLost })
	if len(r) <= maxKnownHosts {
		return
	}
	names := slices.SortedFunc(maps.Keys(r), func(a, b string) int { return cmp.Compare(r[b].heard, r[a].heard) })
	for _, name := range names[maxKnownHosts:] {
		delete(r, name)
	}
}

// list returns the hosts that are reporting, for clients to find.
func (r knownHosts) list(now time.Duration) (hosts []*freshetv1.Host) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if m := r[name]; !m.lost(now) {
			hosts = append(hosts, &freshetv1.Host{
				Name: name, Address: m.address, ShardIndex: m.report.ShardIndex, ShardCount: m.report.ShardCount,
				Ready: m.report.Refusal == "", Reason: m.report.Refusal, UnreadyModels: m.report.UnreadyModels,
				Software: abridge(m.report.Software),
			})
		}
	}
	return hosts
}

// count sums up the hosts that have chosen this relay to count them.
func (r knownHosts) count(now time.Duration, relay string) *report.HostCounts {
	counts := newHostCounts()
	for _, name := range slices.Sorted(maps.Keys(r)) {
		m := r[name]
		if m.report.CountedBy != relay {
			continue
		}
		one := func(why string) *report.Trouble { return &report.Trouble{Count: 1, Example: abridge(name + why)} }
		if m.lost(now) {
			addTrouble(counts.Lost, one(""))
			continue
		}
		if m.report.Refusal == "" {
			counts.Ready++
		} else {
			addTrouble(ofCause(counts, m.report.Cause), one(": "+m.report.Refusal))
		}
		if m.report.Trouble != "" {
			addTrouble(counts.Troubled, one(": "+m.report.Trouble))
		}
		addAudits(counts.Audits, m.report.Audits, now-m.heard)
	}
	return counts
}

// keeping counts the hosts that have gone too, since one may have been killed while it saved.
func (r knownHosts) keeping() (highest report.Keeping) {
	for _, m := range r {
		highest = max(highest, m.report.Keeping)
	}
	return highest
}

// served has each partition that some host holds which is ready for a model, with the age of the freshest such host.
func (r knownHosts) served(now time.Duration, partitions int, model partition.Model) map[partition.ID]uint32 {
	shards := map[partition.Shard]uint32{}
	for _, m := range r {
		if !m.lost(now) && serves(m.report, model) {
			keepLowest(shards, m.shard(), uint32(max(m.report.Ages[model.String()], 0)))
		}
	}
	served := map[partition.ID]uint32{}
	for shard, age := range shards {
		for _, p := range shard.Partitions(partitions) {
			keepLowest(served, p, age)
		}
	}
	return served
}

func keepLowest[Key comparable](ages map[Key]uint32, key Key, age uint32) {
	if old, found := ages[key]; !found || age < old {
		ages[key] = age
	}
}

func newHostCounts() *report.HostCounts {
	return &report.HostCounts{Lost: &report.Trouble{}, Troubled: &report.Trouble{}, Audits: &report.Audits{}}
}

// ofCause finds or adds the entry for a cause. Unknown causes share one, so that no host can make the report grow.
func ofCause(counts *report.HostCounts, cause freshetv1.UnreadyCause) *report.Trouble {
	if _, known := freshetv1.UnreadyCause_name[int32(cause)]; !known {
		cause = freshetv1.UnreadyCause_UNREADY_CAUSE_UNSPECIFIED
	}
	for _, entry := range counts.NotReady {
		if entry.Cause == cause {
			return entry
		}
	}
	entry := &report.Trouble{Cause: cause}
	counts.NotReady = append(counts.NotReady, entry)
	return entry
}

// notReady sums over the causes.
func notReady(counts *report.HostCounts) *report.Trouble {
	sum := &report.Trouble{}
	for _, entry := range counts.GetNotReady() {
		addTrouble(sum, entry)
	}
	return sum
}

func addHostCounts(sum, more *report.HostCounts) {
	sum.Ready += more.GetReady()
	for _, some := range more.GetNotReady() {
		addTrouble(ofCause(sum, some.Cause), some)
	}
	addTrouble(sum.Lost, more.GetLost())
	addTrouble(sum.Troubled, more.GetTroubled())
}

func addTrouble(sum, more *report.Trouble) {
	if sum.Count == 0 {
		sum.Example = more.GetExample()
	}
	sum.Count += more.GetCount()
}
