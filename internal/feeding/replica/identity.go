package replica

// Role is what a node does.
type Role uint8

// The roles, in the order in which a row passes through them.
const (
	Origin Role = iota + 1
	Relay
	Host
)

func (r Role) String() string {
	if r < Origin || r > Host {
		return "unknown"
	}
	return [...]string{Origin: "origin", Relay: "relay", Host: "host"}[r]
}

// Identity is who a node is.
type Identity struct {
	Cluster, Name, Site, Address string
	Role                         Role
	// Incarnation is drawn at random at each start.
	Incarnation uint64
}
