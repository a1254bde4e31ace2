package config

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func parseWithLimits(limits string) (*Config, error) {
	return Parse(fmt.Appendf(nil, `cluster: test
tables: [{name: items, format: fp16, %s}]
origin: {nodes: [{name: a, address: "a:1"}, {name: b, address: "b:1"}, {name: c, address: "c:1"}]}
regions: [{name: away, relays: [{name: d, address: "d:1"}, {name: e, address: "e:1"}]}]
links: [{from: origin, to: away, budget: 1Gbps}]`, limits))
}

func TestAReleaseHasItsTablesLimitsUnlessItIsGivenOthers(t *testing.T) {
	c, err := parseWithLimits("dimension: 8, max_norm: 10, max_move: 5e-1, releases: [{name: v3, max_norm: 20}, {name: v4, max_move: off}]")
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"items@v2": "max_norm: 10, max_move: 0.5",
		"items@v3": "max_norm: 20, max_move: 0.5",
		"items@v4": "max_norm: 10",
	} {
		if got := c.ReleaseTable(partition.BaseModel, name, row.NewTable(name, row.BF16, 16)).Limits.String(); got != want {
			t.Errorf("%s has {%s}, want {%s}", name, got, want)
		}
	}
}

func TestWrongLimitsAreExplained(t *testing.T) {
	for limits, want := range map[string]string{
		"dimension: 8, max_norm: 0":                        `tables[0].max_norm: "0" is not a limit`,
		"dimension: 8, max_move: NaN":                      `tables[0].max_move: "NaN" is not a limit`,
		"dense: true, ttl: 1h":                             "tables[0].ttl: dense layers do not expire",
		"dimension: 8, ttl: 0s":                            "tables[0].ttl: ",
		"dimension: 8, max_expiry_share: 25":               "tables[0].max_expiry_share: ",
		"dimension: 8, releases: [{max_norm: 1}]":          "tables[0].releases[0].name: missing",
		"dimension: 8, releases: [{name: v2}, {name: v2}]": `"v2" is already used`,
	} {
		if _, err := parseWithLimits(limits); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", limits, err, want)
		}
	}
}
