package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFileIsRefusedIfABudgetIsTooThinForItsNodes(t *testing.T) {
	for _, c := range []struct {
		shards              int
		forth, back, egress string
		want                string
	}{
		{3, "100kbps", "100kbps", "100kbps", ""},
		{6, "1Mbps", "100kbps", "1Mbps", "100kbps from eu to origin is too little to keep 3 connections alive for each of 12 senders: allow at least 200kbps"},
		{6, "100kbps", "1Mbps", "1Mbps", ""},
		{24, "1Mbps", "1Gbps", "1Gbps", "1Mbps from origin to eu is too little"},
		{24, "1Gbps", "1Gbps", "1Mbps", "an egress of 1Mbps is too little"},
		{24, "3Mbps", "2Mbps", "3Mbps", ""},
	} {
		var relays []string
		for i := range 2 * c.shards {
			relays = append(relays, fmt.Sprintf(`{name: r%d, address: "r%[1]d:1", shard: %d/%d}`, i, i/2, c.shards))
		}
		_, err := Parse(fmt.Appendf(nil, `
cluster: test
tables: [{name: items, format: fp16, dimension: 8}]
origin: {egress: %s, nodes: [{name: o1, address: "o:1"}, {name: o2, address: "o:2"}, {name: o3, address: "o:3"}]}
regions: [{name: eu, relays: [%s]}]
links: [{from: origin, to: eu, budget: %s}, {from: eu, to: origin, budget: %s}]`, c.egress, strings.Join(relays, ", "), c.forth, c.back))
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
