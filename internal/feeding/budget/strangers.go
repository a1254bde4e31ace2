package budget

import "time"

// A caller from a site that has no link gets no flow: a region that was removed and still runs, or one that has started too early.
// The kernel has answered it all the same, and those bytes have left the site. So they are charged to the egress.

// StrangerWait is how long such a caller is kept waiting before it is reset. It calls again only then, so it costs
// no more than unansweredRate, for which every node has a floor. That is less than a caller waits for a hello.
const StrangerWait = 3 * time.Second

// ChargeRefusal charges for a connection that was answered with so many bytes and reset, to the site's link if it has one, and to the egress.
func (lim *Limiter) ChargeRefusal(now time.Duration, site string, bytes int) {
	flow, err := lim.Open(site)
	if err != nil {
		nowhere := lim.newLimit()
		flow = lim.open(site, nowhere)
	}
	flow.Connect(now, bytes)
	flow.Close()
}
