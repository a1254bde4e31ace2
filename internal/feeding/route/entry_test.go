package route

import (
	"testing"
	"time"
)

// The link from the origin to r0 is slow, so every region's copy is as old as r0's. The origin's other links are full.
func TestASlowLinkFromTheOriginLosesItsEntryToOneStandIn(t *testing.T) {
	for _, egress := range []float64{0, 1e9} {
		plan := NewPlan(mesh(3, egress, even))
		p, standIns := through(plan)
		first, second := standIns[0], standIns[1]
		age := 6 * time.Minute
		if egress > 0 {
			age = 3 * time.Minute
		}
		full := Load{Partitions: 4, Oldest: 10 * time.Minute}
		sound, slow := Offer{Site: origin, Load: full}, Offer{Site: origin, Load: full, Congested: true}
		entry := Offer{Site: "r0", Hops: 1, Age: age, Load: full, Congested: true}
		standIn := Offer{Site: first, Hops: 1, Age: age, Load: full}
		for name, c := range map[string]struct {
			region, source string
			offers         []Offer
			want           string
		}{
			"the first stand-in goes to the origin": {first, "r0", []Offer{sound, entry}, origin},
			"unless its own link is slow too":       {first, "r0", []Offer{slow, entry}, ""},
			"or only the link from r0 is":           {first, "r0", []Offer{sound, {Site: "r0", Hops: 2, Age: age, Load: full, Congested: true}}, ""},
			"the second waits for the first":        {second, "r0", []Offer{sound, entry}, ""},
			"and then follows it":                   {second, "r0", []Offer{sound, entry, standIn}, first},
			"r0 stays while nobody stands in":       {"r0", origin, []Offer{slow}, ""},
			"and then follows too":                  {"r0", origin, []Offer{slow, standIn}, first},
		} {
			choice := plan.Choose(c.region, p, View{Age: age, Source: c.source, Congested: true, Offers: c.offers})
			if choice.Alternative != c.want || choice.Urgent != (c.want != "") {
				t.Errorf("with an egress of %v, %s: %+v, want the alternative %q at once", egress, name, choice, c.want)
			}
		}
	}
}
