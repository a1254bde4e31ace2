package sites

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

func TestACallerIsPlacedByNetworkAndThenBySubnet(t *testing.T) {
	networks := func(text string) []netip.Prefix { return []netip.Prefix{netip.MustParsePrefix(text)} }
	m := NewMap("training")
	m.Set([]Site{
		{Name: "europe", Networks: networks("172.16.0.0/12"), Nodes: []string{"10.1.0.1:1", "10.9.0.1:1", "10.8.0.1:1", "127.0.1.1:1", "[fd00:1::1]:1"}},
		{Name: "training", Networks: networks("172.16.5.0/24"), Nodes: []string{"10.0.0.1:1", "10.9.0.2:1"}},
	})
	m.refresh(t.Context())
	for caller, want := range map[string]string{
		"10.1.0.77":        "europe",
		"::ffff:10.1.0.77": "europe",
		"fd00:1::77":       "europe",
		"172.20.0.1":       "europe",
		"172.16.5.1":       "training", // the smaller network
		"10.0.0.77":        "training",
		"10.1.1.77":        "",         // near is not enough
		"10.9.0.77":        "training", // both sites have a node there
		"10.8.0.77":        "training", // the subnet on which it called
		"127.0.1.1":        "training",
	} {
		if got := m.Place(netip.MustParseAddr(caller), netip.MustParseAddr("10.8.0.2")); got != want {
			t.Errorf("%s is placed in %q, and should be in %q", caller, got, want)
		}
	}
}

func TestANameThatDoesNotResolveSwitchesOffNoRefusal(t *testing.T) {
	known := map[string]string{"origin-1": "10.0.0.1", "origin-2": "10.9.0.2", "relay-1": "10.1.0.1", "relay-2": "10.9.0.1"}
	m := NewMap("training")
	m.lookup = func(_ context.Context, host string) ([]netip.Addr, error) {
		if known[host] == "" {
			return nil, errors.New("no such host")
		}
		return []netip.Addr{netip.MustParseAddr(known[host])}, nil
	}
	m.Set([]Site{
		{Name: "training", Nodes: []string{"gone:1", "origin-1:1", "origin-2:1"}},
		{Name: "europe", Nodes: []string{"relay-1:1", "relay-2:1"}},
	})
	for _, when := range []string{"with one name gone", "with every lookup failing"} {
		m.refresh(t.Context())
		for caller, want := range map[string]string{"10.1.0.77": "europe", "10.9.0.77": "training"} {
			if got := m.Place(netip.MustParseAddr(caller), netip.MustParseAddr("10.0.0.1")); got != want {
				t.Errorf("%s, %s is placed in %q, and should be in %q", when, caller, got, want)
			}
		}
		clear(known)
	}
}

func TestAWideNetworkTakesNoSubnetFromASiteThatIsGivenNone(t *testing.T) {
	all := []Site{
		{Name: "training", Nodes: []string{"10.0.0.1:1"}},
		{Name: "europe", Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}, Nodes: []string{"10.1.0.1:1"}},
	}
	for _, each := range []struct{ own, called, caller, want string }{
		{"training", "10.0.0.1", "10.0.0.77", "training"},
		{"training", "10.0.0.1", "10.5.0.77", "europe"},
		{"europe", "10.1.0.1", "10.0.0.77", "training"},
		{"europe", "10.1.0.1", "10.5.0.77", "europe"},
	} {
		m := NewMap(each.own)
		m.Set(all)
		m.refresh(t.Context())
		if got := m.Place(netip.MustParseAddr(each.caller), netip.MustParseAddr(each.called)); got != each.want {
			t.Errorf("in %s, %s is placed in %q, and should be in %q", each.own, each.caller, got, each.want)
		}
	}
}

func TestACallerThatNothingPlacesIsInNoSite(t *testing.T) {
	monitoring := netip.MustParsePrefix("192.168.0.0/16")
	m := NewMap("training")
	place := func(caller string) string {
		return m.Place(netip.MustParseAddr(caller), netip.MustParseAddr("10.0.0.1"))
	}
	if got := place("10.7.0.1"); got != "" {
		t.Errorf("a map without sites places a caller in %q", got)
	}
	m.Set([]Site{
		{Name: "europe", Networks: []netip.Prefix{monitoring}, Nodes: []string{"10.1.0.1:1"}},
		{Name: "training", Networks: []netip.Prefix{monitoring}, Nodes: []string{"10.0.0.1:1", "10.0.5.1:1"}},
	})
	m.refresh(t.Context())
	for caller, want := range map[string]string{
		"10.7.0.1":    "",
		"10.0.0.77":   "training",
		"10.0.5.77":   "training",
		"127.0.0.1":   "training",
		"10.1.0.77":   "europe",
		"192.168.3.4": "training", // both sites are given its network
	} {
		if got := place(caller); got != want {
			t.Errorf("%s is placed in %q, and should be in %q", caller, got, want)
		}
	}
}

func TestASiteThatIsGivenNoNetworksHasOnlyTheSubnetsOfItsNodes(t *testing.T) {
	m := NewMap("training")
	m.Set([]Site{
		{Name: "europe", Networks: []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}, Nodes: []string{"10.1.0.1:1"}},
		{Name: "training", Nodes: []string{"10.0.0.1:1"}},
	})
	m.refresh(t.Context())
	if got := m.Place(netip.MustParseAddr("10.7.0.1"), netip.MustParseAddr("10.0.0.1")); got != "" {
		t.Errorf("it is placed in %q", got)
	}
}

func TestAMapThatHasBeenToldNothingPlacesOnlyItsOwnSubnet(t *testing.T) {
	m, called := NewMap("europe"), netip.MustParseAddr("10.1.0.9")
	m.refresh(t.Context())
	for caller, want := range map[string]bool{"10.1.0.77": false, "127.0.0.1": false, "10.0.0.77": true} {
		if got := m.TooEarlyFor(netip.MustParseAddr(caller), called); got != want {
			t.Errorf("that it is too early for %s is %v", caller, got)
		}
	}
	m.Set([]Site{{Name: "europe"}})
	if m.refresh(t.Context()); m.TooEarlyFor(netip.MustParseAddr("10.0.0.77"), called) {
		t.Error("it is still too early once a relay has answered")
	}
}

func TestZonesPlaceEveryCallerAsPlaceDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	address := func() netip.Addr {
		return netip.AddrFrom4([4]byte{10, byte(random.IntN(2)), byte(random.IntN(4)), byte(random.IntN(4) << 6)})
	}
	for range 500 {
		var all []Site
		for _, name := range []string{"training", "europe", "asia"} {
			site := Site{Name: name, Subnets: []netip.Prefix{subnetOf(address())}}
			for range random.IntN(3) {
				site.Networks = append(site.Networks, netip.PrefixFrom(address(), 14+random.IntN(13)).Masked())
			}
			all = append(all, site)
		}
		m, called := NewMap("europe"), address()
		m.Set(all)
		m.refresh(t.Context())
		zones := m.Zones([]netip.Addr{called})
		for range 50 {
			caller := address()
			first := slices.IndexFunc(zones, func(zone Zone) bool { return zone.Contains(caller) })
			if site := m.Place(caller, called); (first >= 0 && zones[first].Own) != (site == "europe") {
				t.Fatalf("%v calls %v among %v. It is in %q, and the zones are %v", caller, called, all, site, zones)
			}
		}
	}
}
