package budget

import "time"

// Tunnel is how many bytes the network adds to each packet between sites, as a VPN or an overlay does. No socket can see those.
type Tunnel int

// bareAcknowledgement is the size of a packet with no payload, over IPv4 and with timestamps.
const bareAcknowledgement = 14 + 20 + 32

// bare returns what some bytes become in the tunnel, if they are all in packets with no payload.
func (t Tunnel) bare(bytes float64) float64 {
	return bytes * float64(bareAcknowledgement+t) / bareAcknowledgement
}

// Intake is [Intake] for acknowledgements that go through the tunnel.
func (t Tunnel) Intake() float64 { return Intake * maxHeader / float64(maxHeader+t) }

// SetTunnel has every budget count a tunnel's headers from now on.
func (lim *Limiter) SetTunnel(now time.Duration, tunnel Tunnel) {
	lim.advance(now)
	lim.tunnel = tunnel
	for _, flow := range lim.flows {
		flow.meter.tunnel = tunnel
	}
	lim.countUnanswered()
	lim.applyShare()
}
