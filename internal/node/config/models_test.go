package config

import (
	"strings"
	"testing"
	"time"
)

func parseWithModels(models string) (*Config, error) {
	return Parse([]byte(`cluster: c
staleness: {target: 5m, bound: 20m}
tables: &tables [{name: items, format: fp16, dimension: 8}]
origin: {nodes: [{name: a, address: "a:1"}, {name: b, address: "b:1"}, {name: c, address: "c:1"}]}
regions: [{name: europe, relays: [{name: d, address: "d:1"}, {name: e, address: "e:1"}]}]
links: [{from: origin, to: europe, budget: 1Gbps}]
models: [` + models + `]`))
}

func TestModelsTakeTheBaseModelsStalenessAndWhatIsLeftOfTheLinks(t *testing.T) {
	c, err := parseWithModels(`{name: ads, share: 20%, staleness: {target: 1m}, tables: *tables}, {name: video, tables: *tables}`)
	if err != nil {
		t.Fatal(err)
	}
	usual := Staleness{5 * time.Minute, 20 * time.Minute}
	want := [3]Model{{"", usual, 0.4}, {"ads", Staleness{time.Minute, 20 * time.Minute}, 0.2}, {"video", usual, 0.4}}
	if got := [3]Model(c.AllModels()); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := strings.Join(c.Catalog().Names(), " "); got != "items items@ads items@video" {
		t.Errorf("the tables are %s", got)
	}
}

func TestMistakesInModelsAreNamed(t *testing.T) {
	for models, why := range map[string]string{
		`{name: Ads, tables: *tables}`:  "lower-case",
		`{name: base, tables: *tables}`: "choose another name",
		`{name: ads}`:                   "models[0].tables",
		`{name: ads, tables: *tables}, {name: ads, tables: *tables}`:                     "already used",
		`{name: ads, share: 30, tables: *tables}`:                                        "such as 10%",
		`{name: ads, share: 0.1%, tables: *tables}`:                                      "under 1%",
		`{name: a, share: 50%, tables: *tables}, {name: b, share: 0.5, tables: *tables}`: "nothing for the base model",
		`{name: ads, staleness: {bound: 2m}, tables: *tables}`:                           "not below the bound",
		`{name: ads, staleness: {target: 10s, bound: 20s}, tables: *tables}`:             "at least 30s",
	} {
		if _, err := parseWithModels(models); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%s: want an error with %q, got %v", models, why, err)
		}
	}
}
