package freeze

import (
	"maps"
	"time"
)

// Receiver is a process that is sent marks, between two corrections of its proofs. If this node was frozen before they met, and has yet
// to find out, its marks look too young. The receiver would not age them when it finds out itself, since it has done so or never will.
type Receiver struct {
	Name                     string
	Incarnation, Corrections uint64
}

type meeting struct {
	Receiver
	at time.Duration
}

// MetAt returns when the node first heard of a receiver, which may be now.
func (d *Detector) MetAt(receiver Receiver, now time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if known, found := d.meetings[receiver.Name]; found && known.Receiver == receiver {
		return known.at
	}
	if len(d.meetings) >= mostReceivers { // one that is forgotten only waits for a check again
		maps.DeleteFunc(d.meetings, func(_ string, other meeting) bool {
			return d.longAgo(now, other.at) || len(d.meetings) >= mostReceivers
		})
	}
	d.meetings[receiver.Name] = meeting{receiver, now}
	return now
}
