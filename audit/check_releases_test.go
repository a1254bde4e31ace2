//go:build linux

package main

import "testing"

func TestARequestHasOnlyRowsOfItsRelease(t *testing.T) {
	const absent, ofBase, ofV2, ofV3 = 0, 3, 5, 7
	for _, c := range []struct {
		name, release string
		first, second uint64
		allowed       bool
	}{
		{"all of v2", "v2", ofV2, ofV2, true},
		{"the base lacks a row", baseRelease, ofBase, absent, true},
		{"v2 lacks a row", "v2", ofV2, absent, false},
		{"v2 with a row of the base", "v2", ofV2, ofBase, false},
		{"v2 with a row of v3", "v2", ofV2, ofV3, false},
		{"the base with a row of v2", baseRelease, ofBase, ofV2, false},
		{"all of v3 under the name of v2", "v2", ofV3, ofV3, false},
	} {
		r := &Record{Tables: []Table{{}}, Rows: []Row{{}, {}}, Hosts: []Host{{}},
			Releases: []Release{{"v2", map[int32]uint64{0: ofV2, 1: ofV2}}, {"v3", map[int32]uint64{0: ofV3, 1: ofV3}}},
			Requests: []Request{{Release: c.release, Rows: []Seen{{0, 1, c.first}, {1, 1, c.second}}}}}
		if v := check(r); (v.counts["mixed"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["mixed"])
		}
	}
}

func TestTheLiveReleaseFollowsThePromotions(t *testing.T) {
	for _, c := range []struct {
		name    string
		live    []string // At 5 s, 15 s, and so on.
		allowed bool
	}{
		{"at once", []string{"base", "v2", "v2", "v2", "base", "v3"}, true},
		{"late, and past one", []string{"base", "base", "base", "v2", "v2", "v3"}, true},
		{"early", []string{"v2"}, false},
		{"back before the operator went back", []string{"base", "v2", "base"}, false},
		{"back to an earlier promotion", []string{"base", "v2", "v2", "v2", "base", "v2"}, false},
	} {
		r := &Record{Promotions: []Promotion{{"v2", 10 * second}, {baseRelease, 40 * second}, {"v3", 50 * second}}}
		for i, release := range c.live {
			r.Requests = append(r.Requests, Request{Release: release, Live: true, Got: moment(5+10*i) * second})
		}
		if v := check(r); (v.counts["switch"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["switch"])
		}
	}
}
