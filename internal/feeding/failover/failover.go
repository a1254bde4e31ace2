// Package failover decides which of a partition's relays does the work, as pure steps from what a node sees to what it does.
//
// A partition has two or more relays in each region, in an order of preference. Three choices make one of them carry its rows:
//
//   - each relay decides whether to bid for the partition at its sender ([Importer]);
//   - the sender feeds one bidder, which settles it when relays cannot see each other ([Arbiter]);
//   - each host takes its rows from the relay that imports, and from the others when in doubt ([Follow]).
//
// A relay that package health has found sick goes to the end of the order.
//
// No promise rests on these choices, since rows merge by version whoever sends them. A wrong one costs bytes or time.
package failover

// Relay is one of a partition's relays, as another node of its region sees it.
type Relay struct {
	Name string
	// Suspicion is 0 unless senders have found the relay sick. Of two relays, the one with less comes first.
	Suspicion int
	Connected bool
	// Stuck: it is connected, but rows do not get from it to this node.
	Stuck bool
	// Imports and HearsOrigin are what it last said of the partition.
	Imports, HearsOrigin bool
	// Session is how far this node has got in taking the partition from it.
	Session Session
	// Unasked: this node has chosen to have no session with it, since it has only what the importer gives them both.
	Unasked bool
}

// Session is the state of a subscription.
type Session uint8

// The states of a subscription, in order.
const (
	// NotAccepted: there is none, or it has had no answer.
	NotAccepted Session = iota
	// Behind: the sender has yet to send all that it holds.
	Behind
	// CaughtUp: at some moment it had.
	CaughtUp
)
