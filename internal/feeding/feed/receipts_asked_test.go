package feed

import (
	"math"
	"testing"
)

// No ping comes, so only the sender's requests bring receipts.
func TestASenderAsksForEnoughReceiptsToKeepItsLogShortAndNoMore(t *testing.T) {
	r := newRegion(t)
	host := r.newHost()
	tail, receipts := r.relay.tailLimit(), 0
	for int64(host.forwarded) < 2*tail {
		r.publish()
		for !host.sender.Idle() {
			host.inFlight = host.sender.Next(r.now, Pace{Bytes: ServingBytes, BytesPerSecond: math.Inf(1)}, new(Scratch), host.inFlight)
		}
		for _, message := range host.inFlight {
			if message.GetForwarded().GetWantsReceipt() {
				receipts++
			}
		}
		host.deliver()
		if needed := r.relay.log.SizeFrom(r.relay.log.needed()).Memory; host.raw > 0 || needed > tail/2 {
			t.Fatalf("%d bytes went raw, and the log must keep %d of %d", host.raw, needed, tail)
		}
	}
	if most := int(int64(host.forwarded) * receiptsPerTail / tail); receipts > most {
		t.Errorf("it asked for %d receipts, where %d would do", receipts, most)
	}
}
