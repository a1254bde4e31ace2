package port

// Any answer to a caller of another site puts bytes on a link, most of them the kernel's, and nothing bounds the number of
// such callers. So they get none: the kernel drops the SYNs that the listener's filter does not pass. Feeds are the only connections that may cross
// a link, and they are known by their source ports. Those pass from any address, so that a relay which is not listed is still counted.

import (
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/larkfeed/freshet/internal/network/sites"
)

// firstFeedPort begins the ports that feeds are dialled from, which are the odd ones. Linux gives a connection
// a port below that by default, and an even one for as long as it has any, also where its range has been widened.
const firstFeedPort = 61001

// FeedPort returns a source port for a feed, at random.
func FeedPort() int { return firstFeedPort + 2*rand.IntN((1<<16-firstFeedPort)/2+1) }

// filter says whose SYNs a listener answers.
type filter struct {
	// zones are tried in order, and a caller that is in none is ignored.
	zones []sites.Zone
	// feeds passes feeds from anywhere.
	feeds bool
	// neighbours passes a packet that has come through at most one router. A link between sites has one at each end.
	// That is how a node which has yet to learn where the sites are can answer the probes of its own machine.
	neighbours bool
}

// filterCallers has the kernel ignore the callers that a map does not place in this site.
func (p *Port) filterCallers(placing *sites.Map, feeds bool) {
	own, err := ownAddresses(p.listener)
	if err == nil {
		err = p.listener.setFilter(filter{zones: placing.Zones(own), feeds: feeds, neighbours: !placing.Known()})
	} else {
		p.listener.removeFilter(err)
	}
	if err != nil && p.guard.Log != nil {
		p.guard.Log.Warn("cannot have the kernel ignore callers of other sites, so refusing them takes bytes that no budget may count", "error", err)
	}
}

// ownAddresses returns those at which a listener can be called.
func ownAddresses(listener net.Listener) ([]netip.Addr, error) {
	if bound := addressOf(listener.Addr()); !bound.IsUnspecified() {
		return []netip.Addr{bound}, nil
	}
	all, err := net.InterfaceAddrs()
	var own []netip.Addr
	for _, each := range all {
		if network, err := netip.ParsePrefix(each.String()); err == nil {
			own = append(own, network.Addr())
		}
	}
	return own, err
}
