//go:build linux

package main

import (
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

func TestOnlyAHostsOwnWordExcusesAPythonReader(t *testing.T) {
	const claim = "host a is not ready: partition 0 may be 30s stale"
	sent := func(reason string, named uint32, ready ...uint32) [][]byte {
		refusal := &freshetv1.NotReady{Host: "a", Reason: reason, Partition: named, ReadyPartitions: ready}
		return [][]byte{get(proto.Marshal(get(status.New(codes.Unavailable, reason).WithDetails(refusal)).Proto()))}
	}
	for _, c := range []struct {
		name     string
		lacks    []int
		statuses [][]byte
		breach   string
	}{
		{"the host named the partition", []int{0, 1}, sent("partition 0 may be 30s stale", 0), ""},
		{"it named another, and offered neither", []int{0, 1}, sent("partition 1 may be 30s stale", 1, 2), ""},
		{"it named another, and offered this one", []int{0, 1}, sent("partition 1 may be 30s stale", 1, 0), "partial"},
		{"it refused no partition", []int{0, 1}, sent("the release is loading", 0), "partial"},
		{"it sent no refusal", []int{0, 1}, nil, "partial"},
		{"it refused all that was lacking", []int{0}, sent("partition 0 may be 30s stale", 0), ""},
		{"it had all that was lacking, and sent no refusal", []int{0}, nil, "failover"},
	} {
		r := &Record{Hosts: []Host{{}, {Name: "a", Region: "asia"}}}
		for at := moment(0); at < time.Minute; at += 700 * time.Millisecond { // It serves partition 0, and not 1.
			r.Answers = append(r.Answers, Answer{Host: 1, Sent: at, Got: at})
		}
		r.Failures = []Failure{{"asia", 30 * second, 30 * second, c.lacks, claim, pythonOutcome{Statuses: c.statuses}.denials(), true}}
		v := check(r)
		for _, checker := range []string{"partial", "failover"} {
			if (v.counts[checker] > 0) != (checker == c.breach) {
				t.Errorf("%s: want the breach %q, and %s has %q", c.name, c.breach, checker, v.breaches[checker])
			}
		}
	}
}

func TestAHostThatRefusesBaseMayBeReadyOnlyForAnotherModel(t *testing.T) {
	for _, c := range []struct {
		name    string
		probe   Probe
		allowed bool
	}{
		{"every model is refused", Probe{Ready: true, Refused: true}, false},
		{"another model is served", Probe{Ready: true, Refused: true, OtherModel: true}, true},
		{"it is, but the host has only just started", Probe{Ready: true, Refused: true, OtherModel: true, Starting: true}, false},
		{"the probe fails", Probe{Refused: true, Starting: true}, true},
	} {
		if v := check(&Record{Hosts: []Host{{}}, Probes: []Probe{c.probe}}); (v.counts["readyz"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["readyz"])
		}
	}
}
