package main

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// small returns a case at a size that any machine holds.
func small(t *testing.T, name string) options {
	if testing.Short() {
		t.Skip("it runs real relays and hosts")
	}
	s := cases[name]
	s.hosts, s.partitions, s.rows, s.rate = 2, 2, 4000, 4000
	s.steady, s.length, s.trouble, s.troubledHosts = time.Second/2, time.Second, 3*time.Second, 1
	return options{shape: s, seed: 1, loadRate: fullLoadRate, folders: t.TempDir(), logs: t.TempDir(), progress: func(line string) { t.Log(line) }}
}

func TestASmallShardGetsThroughEveryFault(t *testing.T) {
	o := small(t, "faults")
	result, err := measure(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	if err := result.failure(); err != nil {
		t.Error(err)
	}
	t.Log("\n", result)
	for _, figure := range []string{"after_pause_s", "after_relay_death_s", "after_relay_return_s", "after_crash_s", "longest_stop_s", "stolen_percent"} {
		if _, found := result.figures[figure]; !found {
			t.Errorf("there is no figure %s", figure)
		}
	}
	if result.figures["after_crash_s"] <= 0 || result.figures["rows_checked"] < float64((o.hosts+2)*o.rows) {
		t.Error("the crash took no time, or too few rows were checked")
	}
}

// The origin is given one row with one wrong bit, so all nodes agree on it, and every checksum holds.
func TestAPlantedWrongRowIsCaughtOnEveryNode(t *testing.T) {
	o := small(t, "wide")
	planted := (&ledger{salt: o.seed}).id(1234)
	var plantings atomic.Int64
	o.tamper = func(id uint64, value []byte) {
		if id == planted {
			value[100] ^= 1
			plantings.Add(1)
		}
	}
	result, err := measure(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(plantings.Load(), "writes were wrong:\n", result, result.failure())
	caught := slices.Sorted(maps.Keys(result.violations[wrongAtEnd]))
	if !slices.Equal(caught, []string{"host-1", "host-2", "relay-1", "relay-2"}) || result.failure() == nil {
		t.Errorf("the row was caught only on %v", caught)
	}
	if rate := result.figures["rows_per_second"]; rate < o.rate/2 || rate > 2*o.rate {
		t.Errorf("a failed run must still give its figures, but its rate is %v", rate)
	}
}
