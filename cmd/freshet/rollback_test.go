package main

import (
	"testing"
	"time"
)

func TestTimesAsPeopleTypeThem(t *testing.T) {
	now := time.Date(2027, 1, 8, 0, 10, 30, 0, time.FixedZone("", 2*3600))
	for text, want := range map[string]string{
		"5m": "5m0s", " 5m ago": "5m0s", "-90s": "1m30s",
		"00:05": "2027-01-07T22:05:00Z", "0:05:10": "2027-01-07T22:05:10Z", "23:55": "2027-01-07T21:55:00Z",
		"22:05 UTC": "2027-01-07T22:05:00Z", "22:05z": "2027-01-07T22:05:00Z", "2027-01-08 00:05": "2027-01-07T22:05:00Z",
		"2027-01-07T22:05:00Z": "2027-01-07T22:05:00Z", "2027-01-07T23:05:00.250+01:00": "2027-01-07T22:05:00Z",
		"5": "", "yesterday": "", "25:00": "", "": "",
	} {
		point, err := parsePastTime(text, now)
		got := ""
		if point.GetAgo() != nil {
			got = point.GetAgo().AsDuration().String()
		} else if err == nil {
			got = formatTimestamp(point.GetTime())
		}
		if got != want {
			t.Errorf("%q is %q (%v), want %q", text, got, err, want)
		}
	}
}
