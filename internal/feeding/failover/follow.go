package failover

import "slices"

// Source is one of a partition's relays, as a host sees it.
type Source struct {
	// Imports is what it last said of the partition.
	Imports bool
	Session Session
	// Gaining: the session is behind, but not for long yet, or the relay's other sessions are catching up one by one.
	Gaining bool
	// Silent: it has missed a few pings.
	Silent bool
	// Failing: rows have not been getting from it to this host as fast as they come.
	Failing bool
}

// Follow says, for each connected relay, whether a host should have a session with it.
//
// A host takes its rows from the relay that imports them. The others have only what that one gave them,
// so they stand by. In any doubt the host takes from them too. So a wrong guess costs work, and never rows.
//
// Being behind is no reason for doubt, while the host is gaining. Two senders would double its work just then,
// and each would replace the bases of the other's blocks, so that neither could forward.
func Follow(relays []Source) []bool {
	delivers := func(relay Source) bool {
		keepsUp := relay.Session == CaughtUp || relay.Session == Behind && relay.Gaining
		return relay.Imports && keepsUp && !relay.Silent
	}
	slowly := slices.ContainsFunc(relays, delivers)
	well := slices.ContainsFunc(relays, func(relay Source) bool { return delivers(relay) && !relay.Failing })

	follow := make([]bool, len(relays))
	for i, relay := range relays {
		switch {
		case relay.Imports:
			follow[i] = true
		case well:
		case slowly:
			// If this one is failing too, the host itself is probably what is slow, and a second session would make it slower.
			follow[i] = !relay.Failing
		default:
			follow[i] = true
		}
	}
	return follow
}
