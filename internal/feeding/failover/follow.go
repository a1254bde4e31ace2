package failover

import "slices"

// Source is one of a partition's relays, as a host sees it.
type Source struct {
	// Imports is what it last said of the partition.
	Imports bool
	Session Session
	// Silent: it has missed a few pings.
	Silent bool
	// Failing: rows have not been getting from it to this host as fast as they come.
	Failing bool
}

// Follow says, for each connected relay, whether a host should have a session with it.
//
// A host takes its rows from the relay that imports them. The others have only what that one gave them,
// so they stand by. In any doubt the host takes from them too, and it leaves them only once it has caught
// up with the importer. So a wrong guess costs work, and never rows.
func Follow(relays []Source) []bool {
	delivers := func(relay Source) bool { return relay.Imports && relay.Session == CaughtUp && !relay.Silent }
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
