package config

import (
	"reflect"
	"strings"
	"testing"
)

func TestOtherSpellingsGiveTheSameConfiguration(t *testing.T) {
	const users = "{name: users, format: fp16, dimension: 128}"
	for _, test := range []struct {
		old, clean string
		typed      []string
	}{
		{"10Gbps", "5Gbps", []string{"5gbps", "5Gbit/s", "5000 Mbps"}},
		{"target: 10m", "target: 5m", []string{"target: 5min", "target: 5 minutes", "target: 300 sec", "target: 4m 60s"}},
		{"bound: 15m", "bound: 24h", []string{"bound: 1d", "bound: 1 day", "bound: 24H", "bound: 0.5d12hrs"}},
		{"bound: 15m", "bound: off", []string{"bound: Off"}},
		{"fp32", "fp16", []string{"float16", "FP16", "torch.float16", "half"}},
		{"fp32", "bf16", []string{"bfloat16", "BF16"}},
		{"fp16", "fp16, precision: auto", []string{"fp16, precision: Auto"}},
		{"fp16", "fp16, retired: true", []string{"fp16, retired: True", "fp16, retired: TRUE"}},
		{users, users + "\n  - {name: shops, format: fp16, dimension: 8}", []string{
			"&users " + users + "\n  - {<<: *users, name: shops, dimension: 8}",
			"&users " + users + "\n  - {name: shops, <<: [{dimension: 8}, *users]}",
			users + "\n  - &loop {<<: *loop, name: shops, format: fp16, dimension: 8}",
		}},
		{"tables:", "tables:\n  - {name: shops, format: fp16, dimension: 8}", []string{"x-table: &t {format: fp16, dimension: 8}\ntables:\n  - {<<: *t, name: shops}"}},
	} {
		want := mustParse(t, example(t, test.old, test.clean))
		for _, typed := range test.typed {
			if got, err := Parse(example(t, test.old, typed)); !reflect.DeepEqual(got, want) {
				t.Errorf("%q differs from %q: %v", typed, test.clean, err)
			}
		}
	}
}

func TestWhatCouldMeanTwoThingsIsRefusedWithItsCause(t *testing.T) {
	for _, test := range []struct{ old, typed, cause string }{
		{"10.0.0.1:7400", "10.0.0.1 :7400", "has a space"},
		{"10.0.0.1:7400", "${POD_IP}:7400", "nothing has expanded"},
		{"10.0.0.1:7400", "10.0.0.256:7400", "neither an IP address"},
		{"10.0.0.1:7400", "origin..example:7400", "neither an IP address"},
		{"bound: 15m", "bound: 15M", "not a duration"},
		{"bound: 15m", "bound: 1 30m", "not a duration"},
		{"bound: 15m", "bound: 900", "not a duration"},
		{"tables:", "feeds: {memory: 8192}\ntables:", "has no unit"},
		{"[10.1.0.0/16]", "[]", "regions[0].networks: 0 listed"},
		{"fp16", "float64", "unknown format"},
		{"fp16", "fp16, <<: {colour: red}", "colour: unknown field"},
	} {
		if _, err := Parse(example(t, test.old, test.typed)); err == nil || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("%q: %v", test.typed, err)
		}
	}
}
