package status

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/headroom"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// observeReleases returns what a node reports of its own copies.
func (n Node) observeReleases(now time.Duration, copies []replica.CopyStatus) *report.Releases {
	known := n.Replica.Catalog()
	said := &report.Releases{Read: n.Replica.ReleasesRead(now), ReadUnnamed: n.Replica.WasRead(now, replica.UnnamedRelease)}
	if known.HasReleases() {
		said.Revision = known.Revision
	}
	for _, name := range known.ReleaseNames() {
		release := known.Releases[name]
		lacks := func(c replica.CopyStatus) bool { return !release.ReadyAt(c.Group, c.Frontier) }
		own := copiesOf(release.Model, copies)
		if release.State == catalog.Complete && len(own) > 0 && !slices.ContainsFunc(own, lacks) {
			said.Held = append(said.Held, name)
		}
	}
	spareBytes := n.SpareBytes
	if spareBytes == nil {
		spareBytes = headroom.SpareBytes
	}
	if spare, known := spareBytes(); known && len(copies) > 0 {
		shareOfRows := float64(len(copiesOf(partition.BaseModel, copies))) / float64(n.Replica.Options().Partitions)
		said.RoomMib = new(uint64(spare/shareOfRows) >> 20)
	}
	return said
}

// sumReleases returns what a relay reports of itself and its hosts. It lists only names that its own catalog has.
// It passes over the hosts that are lost or unready, since they refuse by themselves; see catalog/switches.go.
func (r knownHosts) sumReleases(now time.Duration, known *catalog.Catalog, own *report.Releases) *report.Releases {
	sum := &report.Releases{RoomMib: own.RoomMib, Revision: own.Revision}
	var reporting []*report.Host
	for _, m := range r {
		if !m.lost(now) {
			reporting = append(reporting, m.report)
		}
		// A lost host's rankers have not learned to name a release by its being cut off.
		sum.ReadUnnamed = sum.ReadUnnamed || m.report.Releases.GetReadUnnamed() && (!m.lost(now) || m.report.Refusal == "")
	}
	for _, host := range reporting {
		if hasLessRoom(host.Releases, sum) {
			sum.RoomMib = host.Releases.RoomMib
		}
		if host.Refusal == "" {
			sum.Revision = min(sum.Revision, host.Releases.GetRevision())
		}
	}
	for _, name := range known.ReleaseNames() {
		if known.Releases[name].State != catalog.Complete {
			continue
		}
		lacks := func(h *report.Host) bool {
			return serves(h, known.ModelOfRelease(name)) && !slices.Contains(h.Releases.GetHeld(), name)
		}
		if !slices.ContainsFunc(reporting, lacks) {
			sum.Held = append(sum.Held, name)
		}
		if slices.ContainsFunc(reporting, func(h *report.Host) bool { return slices.Contains(h.Releases.GetRead(), name) }) {
			sum.Read = append(sum.Read, name)
		}
	}
	return sum
}

// observeReleases must follow observe, which has listed the relay among its hosts if it serves.
func (r *Relay) observeReleases(now time.Duration, state replica.Status) *report.Releases {
	own := r.node.observeReleases(now, state.Copies)
	r.mu.Lock()
	defer r.mu.Unlock()
	if self := r.hosts[r.node.Self.Name]; self != nil {
		self.report.Releases = own
	}
	return r.hosts.sumReleases(now, r.node.Replica.Catalog(), own)
}

// hasLessRoom takes a node that cannot tell to have no limit. Only the first report may be nil.
func hasLessRoom(said, other *report.Releases) bool {
	if said == nil || said.RoomMib == nil {
		return false
	}
	return other.RoomMib == nil || *said.RoomMib < *other.RoomMib
}

// Room is the largest further release that every node's memory can hold.
type Room struct {
	Bytes uint64
	// Site has a node with no more room than that. It is "" if no node can tell.
	Site string
}

// Room asks the origin nodes what they and the relays have to spare.
func (o *Origin) Room(ctx context.Context) Room {
	return newMerger(o.options.Config(), o.gather(ctx)).room()
}

func (m *merger) room() (room Room) {
	least := &report.Releases{}
	consider := func(site string, said *report.Releases) {
		if hasLessRoom(said, least) {
			least, room = said, Room{Bytes: said.GetRoomMib() << 20, Site: site}
		}
	}
	for _, origin := range m.origins {
		consider(m.cluster.Origin.Site, origin.Releases)
	}
	for _, region := range m.cluster.Regions {
		for _, node := range region.Relays {
			consider(region.Name, m.relays[node.Name].GetReleases())
		}
	}
	return room
}

// describeReleases lists those that hold rows.
func describeReleases(cluster *config.Config, known *catalog.Catalog, reports []*report.ReportResponse) (all []*freshetv1.ReleaseStatus) {
	for _, name := range known.ReleaseNames() {
		state := known.Releases[name].State
		if state == catalog.Retired {
			continue
		}
		release := &freshetv1.ReleaseStatus{Name: name, State: freshetv1.ReleaseState(state)}
		model := known.ModelOfRelease(name)
		if len(known.Models) > 0 {
			release.Model = model.String()
		}
		m := newMerger(cluster, reportsOf(model, reports))
		for _, region := range cluster.Regions {
			there := m.releaseIn(region, name)
			there.Ready = there.Ready && there.Revision >= known.Releases[name].Changed && !known.LoadsHoldBack(name, region.Name)
			there.Live = known.SwitchOf(model, region.Name).Live == name
			there.Next = known.SwitchOf(model, region.Name).Next == name
			release.Regions = append(release.Regions, there)
		}
		all = append(all, release)
	}
	return all
}

func (m *merger) releaseIn(region config.Region, name string) *freshetv1.RegionRelease {
	there := &freshetv1.RegionRelease{Region: region.Name, Silent: true}
	held, lacked := newHoldings(m.cluster.Partitions), false
	for _, node := range region.Relays {
		relay := m.relays[node.Name]
		if relay == nil {
			continue
		}
		held.add(relay, 0)
		if there.Silent || relay.Releases.GetRevision() < there.Revision {
			there.Revision = relay.Releases.GetRevision()
		}
		there.Silent = false
		there.ReadUnnamed = there.ReadUnnamed || name == catalog.BaseRelease && relay.Releases.GetReadUnnamed()
		there.Read = there.Read || slices.Contains(relay.Releases.GetRead(), name)
		lacked = lacked || !slices.Contains(relay.Releases.GetHeld(), name)
	}
	there.Ready = !lacked && held.unserved() == 0
	return there
}

// PrintReleases writes how far each release is in each region, and the loads that are running.
func PrintReleases(w io.Writer, s *freshetv1.StatusResponse) {
	if len(s.Releases) > 0 {
		header := "RELEASE\tSTATE"
		if len(s.Models) > 0 {
			header = "MODEL\t" + header
		}
		for _, there := range s.Releases[0].Regions {
			header += "\t" + strings.ToUpper(there.Region)
		}
		printTable(w, header, s.Releases, func(release *freshetv1.ReleaseStatus) string {
			line := fmt.Sprintf("%s\t%s", release.Name, strings.ToLower(strings.TrimPrefix(release.State.String(), "RELEASE_STATE_")))
			if len(s.Models) > 0 {
				line = release.Model + "\t" + line
			}
			for _, there := range release.Regions {
				line += "\t" + releaseText(release.State, there)
				if there.Next && there.Ready && leavesUnnamedLookups(s, release, there.Region) {
					line += ", waits for lookups that name no release to stop"
				}
			}
			return line
		})
	}
	printLoads(w, s)
}

// leavesUnnamedLookups reports whether a region's switch to a release would fail lookups that name none.
func leavesUnnamedLookups(s *freshetv1.StatusResponse, next *freshetv1.ReleaseStatus, region string) bool {
	fails := func(there *freshetv1.RegionRelease) bool {
		return there.Region == region && there.Live && there.ReadUnnamed
	}
	return slices.ContainsFunc(s.Releases, func(live *freshetv1.ReleaseStatus) bool {
		return live.Model == next.Model && slices.ContainsFunc(live.Regions, fails)
	})
}

func releaseText(state freshetv1.ReleaseState, there *freshetv1.RegionRelease) string {
	var words []string
	switch {
	case there.Live:
		words = append(words, "live")
	case there.Ready:
		words = append(words, "ready")
	case state == freshetv1.ReleaseState_RELEASE_STATE_COMPLETE && !there.Silent:
		words = append(words, "not ready")
	}
	if there.Silent {
		words = append(words, "silent")
	}
	if there.Next {
		words = append(words, "next")
	}
	if there.Read {
		words = append(words, "in use")
	}
	return cmp.Or(strings.Join(words, ", "), "-")
}
