package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// relayMachines is how many of a region's machines can be relays, in a world where relays change.
	relayMachines = 4
	// reportLasts is how long a relay's report shows that it is up.
	reportLasts = 600 * time.Millisecond
)

// membership is the origin's part in changes of relays. The simulated log is that of a group other than group 0,
// so a catalog is first decided, then learned by some origin nodes, and only then logged ahead of rows.
type membership struct {
	// file is what the origin nodes' files propose.
	file    *catalog.Catalog
	decided *catalog.Catalog
	logged  placement.Logged
	stages  catalog.StageTimer
	reports map[string]relayReport
	// restored is what checkRestored last saw, by incarnation and partition.
	restored map[[2]uint64]bool
	// described says that hosts have been told of every relay.
	described bool
	// drainedFor has each session across sites that began while its relay was an importer, and for how long that has run on without being one.
	drainedFor map[*replica.Inbound]time.Duration
}

type relayReport struct {
	placement.Report
	first, last time.Duration
}

// catalogWithoutRelays has the world's tables and its bound.
func (w *world) catalogWithoutRelays() *catalog.Catalog {
	c := &catalog.Catalog{Tables: map[string]row.Table{}, Settings: catalog.Settings{Bound: w.options.Bound, Relays: map[string]placement.List{}}}
	for _, name := range []string{"items", "users", "layers"} {
		c.Tables[name] = w.rows[slices.IndexFunc(w.rows, func(h *history) bool { return h.table.Named(name) })].table
	}
	return c
}

// recordRelays gives the world a catalog, and spare machines that are not running yet.
func (w *world) recordRelays() {
	w.membership = &membership{file: w.catalogWithoutRelays(), reports: map[string]relayReport{}, restored: map[[2]uint64]bool{}}
	for _, region := range w.regions {
		for i := 2; i < relayMachines; i++ {
			w.add(replica.Relay, region, i)
			w.stop(w.relay(region, i))
		}
		w.listRelays(region, 0, 1)
	}
}

func (w *world) relay(region string, index int) *node {
	return w.named(fmt.Sprintf("%s-relay-%d", region, index))
}

// listRelays is an operator's edit of the files.
func (w *world) listRelays(region string, indexes ...int) {
	var list placement.List
	for _, index := range indexes {
		list = append(list, placement.Relay{Name: w.relay(region, index).Name, Shard: partition.Shard{Count: 1}, Serves: true})
	}
	w.logf("the files list %v", list.Names())
	w.membership.file.Relays[region] = list
}

func (w *world) recorded(region string) placement.Membership {
	recorded, _ := w.membership.decided.Membership(region)
	return recorded
}

// stepMembership does what package origin does, and what a process does with its catalog.
func (w *world) stepMembership() {
	m := w.membership
	if m == nil {
		return
	}
	w.hearReports()
	if w.leader != nil && w.chance(0.3) {
		w.amendCatalog()
	}
	for _, n := range w.withRole(replica.Origin) {
		if n.following() && w.chance(0.3) {
			n.replica.Learn(m.decided)
		}
	}
	if w.leader != nil && w.leader.following() && w.chance(0.3) {
		if known := w.leader.replica.Catalog(); known != nil && known.Revision > m.logged.Revision {
			w.log = append(w.log, entry{catalog: known})
			m.logged = placement.Logged{Revision: known.Revision}
		}
	}
	w.countSenders()
}

func (w *world) hearReports() {
	reports := w.membership.reports
	for _, c := range w.connections {
		relay, origin := c.ends[0], c.ends[1]
		if origin.node.Role != replica.Origin || relay.peer == nil || origin.peer == nil ||
			!relay.node.running() || !origin.node.running() || w.blocked(relay.node, origin.node) {
			continue
		}
		n := relay.node
		report := relayReport{first: w.now, last: w.now}
		if old, heard := reports[n.Name]; heard && w.now-old.last < reportLasts {
			report.first = old.first
		}
		report.Revision = n.replica.ConfirmedRevision()
		report.HasBases = n.replica.HasBasesToHandOver(slices.Collect(maps.Keys(w.membership.file.Relays)))
		report.Ready = slices.DeleteFunc(partition.All(partitions), func(p partition.ID) bool {
			return n.serving.Copy(partition.BaseModel.Copy(p)).Ready(w.clock(n)) != nil
		})
		reports[n.Name] = report
	}
}

func (w *world) amendCatalog() {
	m := w.membership
	evidence := placement.Evidence{
		Shape: partition.Shape{Partitions: partitions, Groups: 1}, Groups: []placement.Logged{m.logged}, Reports: map[string]placement.Report{},
	}
	for name, report := range m.reports {
		report.Current = w.now-report.last < reportLasts
		report.Steady = report.Current && report.last-report.first >= reportLasts
		evidence.Reports[name] = report.Report
	}
	poll := catalog.Poll{Nodes: 1, Files: []*catalog.Catalog{m.file}, Evidence: evidence, StageLasted: m.stages.Observe(w.now, m.decided)}
	if amended := m.decided.Amend(poll); amended != m.decided {
		m.decided = amended
		w.logf("revision %d has %v and %v", amended.Revision, amended.Relays, amended.Changes)
	}
}

// countSenders has each node leave room for the relays in its catalog, and for those in its file.
// A relay's file is the one with which it was started, and always lists it.
func (w *world) countSenders() {
	for _, n := range w.withRole(replica.Origin, replica.Relay) {
		if !n.running() {
			continue
		}
		senders := map[string][]string{}
		for _, region := range w.regions {
			recorded, _ := n.replica.Catalog().Membership(region)
			senders[region] = recorded.Everyone().With(w.membership.file.Relays[region]).Names()
		}
		if n.Role == replica.Origin {
			n.exporter.Senders.Set(senders)
			continue
		}
		if !slices.Contains(senders[n.Site], n.Name) {
			senders[n.Site] = append(senders[n.Site], n.Name)
		}
		n.importer.Senders.Set(senders)
	}
}

// checkLoans is the check of stepLoans for relays that change. It counts those that can reach another region.
func (w *world) checkLoans() {
	for _, region := range w.regions {
		for _, to := range append(slices.Clone(w.regions), home) {
			w.checkLink(region, to)
		}
	}
}

func (w *world) checkLink(region, to string) {
	spent, holdings := 0.0, map[string]budget.Share{}
	for i := range relayMachines {
		if n := w.relay(region, i); n.replica != nil && n.replica.Reach() > 0 && w.clock(n) < n.holding.Until {
			spent += n.holding.Kept + n.holding.On(to).Fraction
			holdings[n.Name] = n.holding
		}
	}
	if spent > 1.001 {
		w.fatalf("the relays of %s may spend %.2f of its budget to %s: %v", region, spent, to, holdings)
	}
}

// hostDials says whether a host calls a relay: one in its catalog, or now and then one that another relay has described.
func (w *world) hostDials(host, relay *node) bool {
	if w.membership == nil || !host.running() {
		return true
	}
	return slices.Contains(host.serving.Copy(partition.BaseModel.Copy(0)).Holders().All, relay.Name) || w.chance(0.1) || w.membership.described
}

// checkImports fails if a relay takes rows from another site though its own catalog does not let it. The one exception is
// rows that were in flight: for a second, in a session that it had before, and ahead of the sender's own word of the change.
func (w *world) checkImports() {
	drainedFor := map[*replica.Inbound]time.Duration{}
	for _, n := range w.withRole(replica.Relay) {
		if n.replica == nil {
			continue
		}
		for held := range n.replica.Copies {
			in := held.RemoteInbound()
			holders, known := n.replica.Holders(held.ID.Partition)
			if in == nil || !known || slices.Contains(holders.Importers, n.Name) {
				drainedFor[in] = 0
				continue
			}
			lasted, hadIt := w.membership.drainedFor[in]
			if n.running() {
				lasted += step
			}
			drainedFor[in] = lasted
			senders, _ := in.Peer.Catalog().Membership(n.Site)
			inFlight := senders.Relays.Holders(held.Options.Shape())[held.ID.Partition].Has(n.Name)
			if !hadIt || !inFlight || lasted > time.Second+2*step {
				w.fatalf("%s imports partition %v, whose importers are %v", n.Name, held.ID, holders.Importers)
			}
		}
	}
	w.membership.drainedFor = drainedFor
}

// checkRestored looks for a step backward before a lookup can show it: as soon as
// a copy calls itself restored, it must hold all that it has served. Relays serve too.
func (w *world) checkRestored() {
	for _, n := range w.withRole(replica.Relay, replica.Host) {
		if !n.running() {
			continue
		}
		for _, p := range partition.All(partitions) {
			key := [2]uint64{n.Incarnation, uint64(p)}
			if n.serving.Copy(partition.BaseModel.Copy(p)).Restored() && !w.membership.restored[key] {
				w.membership.restored[key] = true
				w.expectAllThatWasServed(n, p)
			}
		}
		w.checkServed(n, pick(w.random, w.rows...))
	}
}

func (w *world) expectAllThatWasServed(n *node, p partition.ID) {
	for _, h := range w.rows {
		if held, _ := w.read(n, h); h.partition == p && held.Version < h.served[n] {
			w.fatalf("%s calls itself restored with version %d of %v, but has served %d", n.Name, held.Version, h, h.served[n])
		}
	}
}
