package clusterid

// Standing is what a node knows about whether its id is that of the running cluster.
//
// An id read from a folder proves nothing, for the folder may be left from an earlier
// cluster. If an empty host took its id from a relay with such a folder, the accident
// would spread. So ids are taken only from nodes that are Confirmed.
type Standing uint8

const (
	// Unconfirmed is how every node starts.
	Unconfirmed Standing = iota
	// Confirmed: two origin nodes hold the id, and the node has heard so, directly or through relays.
	Confirmed
	// Foreign: the running cluster has another id. The node keeps its rows, and serves nobody.
	Foreign
)

// Affiliation is what a node says of itself when it connects.
type Affiliation struct {
	ID       ID
	Standing Standing
}

// Upstream is the last affiliation of each origin node and relay that a relay or host has met, by name.
type Upstream struct{ Origins, Relays map[string]Affiliation }

// RelayStanding judges a relay's id. Origin nodes have the say. Other relays
// count only in their absence, as in a region that is fed through another.
func (u Upstream) RelayStanding(own ID) Standing {
	var agree, differ int
	for _, affiliation := range u.Origins {
		// An origin node that has just started is not yet confirmed, and will not say hello again once it is.
		if own.Matches(affiliation.ID) && affiliation.Standing != Foreign {
			agree++
		} else if contradicts(affiliation, own) {
			differ++
		}
	}
	if agree+differ > 0 {
		return byMajority(agree, differ)
	}
	for _, affiliation := range u.Relays {
		if own.Matches(affiliation.ID) && affiliation.Standing == Confirmed {
			agree++
		} else if contradicts(affiliation, own) {
			differ++
		}
	}
	return byMajority(agree, differ)
}

// HostStanding judges a host's id. A relay with the same id passes on its own standing,
// so a whole region that is left from an earlier cluster stops once its relays find out.
func (u Upstream) HostStanding(own ID) Standing {
	var agree, differ int
	for _, affiliation := range u.Relays {
		switch {
		case own.Matches(affiliation.ID) && affiliation.Standing != Foreign:
			agree++
		case own.Matches(affiliation.ID) || contradicts(affiliation, own):
			differ++
		}
	}
	return byMajority(agree, differ)
}

func contradicts(affiliation Affiliation, own ID) bool {
	return own != None && affiliation.Standing == Confirmed && !own.Matches(affiliation.ID)
}

// byMajority gives a tie to the node, so that one misplaced peer cannot stop a node that has a good one.
func byMajority(agree, differ int) Standing {
	switch {
	case differ > agree:
		return Foreign
	case agree > 0:
		return Confirmed
	}
	return Unconfirmed
}
