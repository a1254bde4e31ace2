package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFileIsReadWholeAndAsMeantOrRefused(t *testing.T) {
	const file = `cluster: test
tables: [{name: items, format: fp16, dimension: 8, max_norm: off}]
origin: {nodes: [{name: o1, address: "o:1"}, {name: o2, address: "o:2"}, {name: o3, address: "o:3"}]}
regions: [{name: eu, relays: [{name: r1, address: "r:1"}, {name: r2, address: "r:2"}]}]
links: [{from: origin, to: eu, budget: 10Mbps}]
`
	for text, want := range map[string]string{
		"---\n" + file + "---\n# the end\n":    "<nil>",
		strings.Replace(file, "off", "Off", 1): "<nil>",
		file + "---\nmodels: []\n":             "line 6: a second YAML document",
		file + "feeds:\n  memory: 1,5GB\n":     "has a comma",
	} {
		if _, err := Parse([]byte(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s, for:\n%s", err, want, text)
		}
	}
}
