package host

import (
	"slices"
	"sync"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// moves is what a host knows of the addresses that its relays have left. An old process may still run at one, and describe itself as the relay.
//
// That a description differs from the catalog does not say which is older. But a relay begins by sending its catalog.
// So if the host has met one, and its catalog still has that name elsewhere, then the relay has left. No promise rests on this: it only says whom to dial.
type moves struct {
	mu       sync.Mutex
	recorded placement.Membership
	// met has the relays that the host has been connected to, at the addresses that they gave.
	met      placement.List
	wasReady bool
}

// observe takes in the catalog's relays, and those of the host's own that are connected. It reports whether any of the latter has been moved away.
func (m *moves) observe(recorded placement.Membership, connected placement.List, ready bool) (misled bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.wasReady && !ready {
		m.met = nil // the host may have missed a move back
	}
	m.recorded, m.wasReady = recorded, ready
	for _, relay := range connected {
		if !slices.Contains(m.met, relay) && len(m.met) < maxRemembered {
			m.met = append(m.met, relay)
		}
	}
	return slices.ContainsFunc(connected, m.hasLeft)
}

// hasLeft reports whether the catalog has a relay's name, but only at other addresses. The caller holds mu.
func (m *moves) hasLeft(relay placement.Relay) bool {
	lists := slices.Concat(m.recorded.Relays, m.recorded.Other)
	return relay.Address != "" && lists.Has(relay.Name) && !lists.HasAt(relay.Name, relay.Address)
}

// areMissedBy reports whether a description has a relay at an address that it is known to have left.
func (m *moves) areMissedBy(described *freshetv1.DescribeResponse) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(described.Relays, func(node *freshetv1.Node) bool {
		relay := placement.Relay{Name: node.Name, Address: node.Address}
		return slices.Contains(m.met, relay) && m.hasLeft(relay)
	})
}

// destinations returns the recorded addresses of the relays that are known to have moved. An old process never describes those.
func (m *moves) destinations() (addresses []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	everyone := m.recorded.Everyone()
	for _, relay := range m.met {
		if m.hasLeft(relay) {
			addresses = append(addresses, everyone[everyone.Index(relay.Name)].Address)
		}
	}
	return addresses
}
