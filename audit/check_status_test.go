//go:build linux

package main

import (
	"testing"
	"time"
)

func TestStatusMayNotBeWellOnceClientsHaveFailedFor30Seconds(t *testing.T) {
	const asked = 100 * second
	fail := func(from, to moment) func(*Record) {
		return func(r *Record) { failLookups(r, "asia", Span{from, to}) }
	}
	publish := func(sent, done moment, versions ...uint64) func(*Record) {
		return func(r *Record) {
			r.Batches = append(r.Batches, &Batch{Writer: sent.String(), Rows: []int32{0}, Hashes: []uint64{uint64(sent)}, Sent: sent, Done: done, Versions: versions})
		}
	}
	sweeps := func(host int, s Seen) func(*Record) {
		return func(r *Record) {
			r.Answers = append(r.Answers, Answer{Kind: sweep, Host: host, Sent: asked + second, Got: asked + second, Rows: []Seen{s}})
		}
	}
	old := Seen{0, 1, uint64(second)}
	for name, c := range map[string]struct {
		events  []func(*Record)
		allowed bool
	}{
		"lookups have failed for 31 s":    {[]func(*Record){fail(69*second, 101*second)}, false},
		"for 29 s":                        {[]func(*Record){fail(71*second, 200*second)}, true},
		"they have just recovered":        {[]func(*Record){fail(0, 99*second)}, true},
		"they recovered for a while":      {[]func(*Record){fail(0, 80*second), fail(85*second, 200*second)}, true},
		"a publish has waited for 31 s":   {[]func(*Record){publish(69*second, 102*second)}, false},
		"it has for 29 s":                 {[]func(*Record){publish(71*second, 200*second)}, true},
		"it has just been answered":       {[]func(*Record){publish(second, 99*second)}, true},
		"its group takes other trainers'": {[]func(*Record){publish(69*second, 102*second), publish(80*second, 81*second, 5)}, true},
		"the only host is 51 s behind":    {[]func(*Record){publish(second, second, 1), publish(49*second, 49*second, 2), sweeps(1, old)}, false},
		"it is 49 s behind":               {[]func(*Record){publish(second, second, 1), publish(51*second, 51*second, 2), sweeps(1, old)}, true},
		"another host is fresh": {[]func(*Record){
			publish(second, second, 1), publish(49*second, 49*second, 2), sweeps(1, old), sweeps(2, Seen{0, 2, uint64(49 * second)}),
		}, true},
	} {
		r := &Record{Target: 20 * second, Bound: time.Hour, Groups: 1, Tables: []Table{{}}, Rows: []Row{{}},
			Hosts: []Host{{}, {Region: "asia"}, {Region: "asia"}}, AllWell: []Span{{asked, asked}}}
		for _, event := range c.events {
			event(r)
		}
		if v := check(r); (v.counts["status"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", name, c.allowed, v.breaches["status"])
		}
	}
}
