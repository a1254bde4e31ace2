package main

import (
	"math"
	"slices"
	"testing"
)

func TestEveryIDCanBeNamed(t *testing.T) {
	for text, want := range map[string]uint64{
		"0": 0, "010": 10, "42,": 42, "0x2A": 42, "-1": math.MaxUint64, "18446744073709551615": math.MaxUint64, "-9223372036854775808": 1 << 63,
	} {
		if id, err := parseID(text); id != want || err != nil {
			t.Errorf("%s is %d, %v", text, id, err)
		}
	}
	for _, text := range []string{"", "1.5", "1e3", "1,000", "18446744073709551616", "-9223372036854775809"} {
		if id, err := parseID(text); err == nil {
			t.Errorf("%q is taken for %d", text, id)
		}
	}
	rewritten := withUnsignedIDs([]string{"freshet", "get", "007", "-2", "--json"})
	if !slices.Equal(rewritten[2:], []string{"007", "18446744073709551614", "--json"}) {
		t.Errorf("the arguments became %v", rewritten)
	}
}

func TestAHostTakesItsShardFromItsOrdinal(t *testing.T) {
	for name, want := range map[string]string{"europe-host-0": "0/4", "europe-host-3": "3/4", "eu-2-host-10": "2/4"} {
		if shard, err := shardOf("ordinal/4", name); err != nil || shard.String() != want {
			t.Errorf("%s holds %v, %v", name, shard, err)
		}
	}
	for text, name := range map[string]string{"ordinal/4": "host", "ordinal/2": "", "ordinal/0": "host-1"} {
		if shard, err := shardOf(text, name); err == nil {
			t.Errorf("%q with %s holds %v", name, text, shard)
		}
	}
}
