package status

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// A relay reports only over its own link to the origin. Without that link its region serves on through a neighbour,
// whose report tells the pacer how far behind it is. But that neighbour may have lost its link too.
//
// So a relay that reaches no origin node describes its feeds to the relays that feed it, and they add that to their own reports.
// Only the pacer uses it. It proves nothing to a change of relays or a cold start.

// mostUnheardHops is how many of a route's senders can be unheard: all but the origin and the first relay.
// Passing on no more also ends the loop between two unheard regions that feed each other.
const mostUnheardHops = route.MaxHops - 2

// detourReport returns what a relay tells those that feed it, or nil if it reaches the origin or feeds no region.
func detourReport(self *report.Sender, peers []replica.PeerStatus) []byte {
	if slices.ContainsFunc(peers, func(peer replica.PeerStatus) bool { return peer.Role == replica.Origin }) {
		return nil
	}
	feeds := feedsOf(self, mostUnheardHops)
	if len(feeds.Links) == 0 {
		return nil
	}
	encoded, _ := proto.Marshal(feeds) // as in Node.send
	return encoded
}

// feedsOf returns a sender with only the links on which it feeds some partition, and the same of the unheard, for so many hops in all.
func feedsOf(sender *report.Sender, hops int) *report.Sender {
	feeds := &report.Sender{Name: sender.Name}
	for _, link := range sender.Links {
		fed := link.PartitionsFed
		for _, ofModel := range link.Models {
			fed += ofModel.GetPartitionsFed()
		}
		if fed > 0 {
			feeds.Links = append(feeds.Links, link)
		}
	}
	if hops > 1 {
		for _, unheard := range sender.Unheard {
			feeds.Unheard = append(feeds.Unheard, feedsOf(unheard, hops-1))
		}
	}
	return feeds
}

// mostUnheardBytes keeps what others say from making a relay's own report too large for the origin.
const mostUnheardBytes = 8 << 10

// unheardSenders returns the detour reports that a relay has lately been sent.
func unheardSenders(peers []replica.PeerStatus) (senders []*report.Sender) {
	room := mostUnheardBytes
	for _, peer := range peers {
		said := &report.Sender{}
		if !receive(peer, replica.Relay, said) || said.Name != peer.Name {
			continue
		}
		addLag(said, observeEvery+peer.ReportAge)
		if size := proto.Size(said); size <= room {
			senders, room = append(senders, said), room-size
		}
	}
	return senders
}

// addLag adds to a report's ages the time for which it has been under way.
func addLag(sender *report.Sender, lag time.Duration) {
	for _, link := range sender.Links {
		link.SentAge += inAgeUnits(lag)
		for _, ofModel := range link.Models {
			ofModel.SentAge += inAgeUnits(lag)
		}
	}
	for _, unheard := range sender.Unheard {
		addLag(unheard, lag)
	}
}

// addUnheardSenders counts each silent relay once among its region's senders, by the report that has come the shortest way.
func (m *merger) addUnheardSenders() {
	var passedOn []*report.Sender
	for _, region := range m.cluster.Regions {
		for _, heard := range m.senders[region.Name] {
			passedOn = append(passedOn, heard.GetUnheard()...)
		}
	}
	for i := 0; i < len(passedOn); i++ {
		passedOn = append(passedOn, passedOn[i].Unheard...)
	}
	for _, region := range m.cluster.Regions {
		for _, node := range region.Relays {
			i := slices.IndexFunc(passedOn, func(sender *report.Sender) bool { return sender.Name == node.Name })
			if i >= 0 && m.relays[node.Name] == nil {
				m.addSender(region.Name, passedOn[i])
			}
		}
	}
}
