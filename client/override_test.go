package client

import (
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestAnOverrideHasAtMostOneNodeAct(t *testing.T) {
	type plans = [3]*freshetv1.OverridePlan
	acts, waits, leads := &freshetv1.OverridePlan{Action: "goes on"}, &freshetv1.OverridePlan{Waiting: "it is loading"}, &freshetv1.OverridePlan{Leading: true}
	nodes := []*freshetv1.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	for name, c := range map[string]struct {
		plans
		mute []string
		// want is the node that acts, or some words of the reason to wait, or empty.
		want string
	}{
		"one would act":                {plans: plans{nil, acts, waits}, want: "b acts"},
		"two would act":                {plans: plans{acts, nil, acts}, want: "a and c would each go on"},
		"none can tell yet":            {plans: plans{waits, nil, nil}, want: "a: it is loading"},
		"a node is running and silent": {plans: plans{acts, nil, nil}, mute: []string{"c"}, want: "c takes connections"},
		"one is cut off from a leader": {plans: plans{acts, leads, nil}},
	} {
		var answers []*freshetv1.PlanOverrideResponse
		for _, plan := range c.plans {
			answers = append(answers, &freshetv1.PlanOverrideResponse{Plans: map[uint32]*freshetv1.OverridePlan{0: plan}})
		}
		d := decide(nodes, answers, 0, c.mute)
		got := d.waiting
		if got == "" && d.actor >= 0 {
			got = nodes[d.actor].Name + " acts"
		}
		if !strings.HasPrefix(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAnOverrideDoesNotTakeOneGroupBackToAHistoryThatAnotherHasLeft(t *testing.T) {
	type plans = map[uint32]*freshetv1.OverridePlan
	stands := &freshetv1.OverridePlan{Action: "goes on", Leading: true, GoneOn: true}
	givesWay := &freshetv1.OverridePlan{Action: "stops leading", Leading: true, GivesUp: true}
	nodes := []*freshetv1.Node{{Name: "a"}, {Name: "b"}}
	for name, c := range map[string]struct {
		a, b plans
		asks bool
	}{
		"only one has taken publishes": {plans{0: stands}, plans{1: givesWay}, true},
		"and neither has a leader":     {plans{0: {Waiting: "choose", GoneOn: true}}, plans{1: {Action: "goes on", GivesUp: true}}, true},
		"both have":                    {plans{0: stands, 1: stands}, plans{1: {Action: "goes on", GivesUp: true}}, false},
		"neither has":                  {plans{0: givesWay}, plans{1: givesWay}, false},
	} {
		for group, d := range decideTogether(nodes, []*freshetv1.PlanOverrideResponse{{Plans: c.a}, {Plans: c.b}}, []uint32{0, 1}, nil) {
			if strings.Contains(d.waiting, "you must choose") != c.asks {
				t.Errorf("%s: group %d: %+v", name, group, d)
			}
		}
	}
}

func TestAnOverrideTakesNoGroupBackWhileAnotherCannotTell(t *testing.T) {
	type plans = map[uint32]*freshetv1.OverridePlan
	givesWay := &freshetv1.OverridePlan{Action: "stops leading", Leading: true, GivesUp: true}
	nodes := []*freshetv1.Node{{Name: "a"}, {Name: "b"}}
	for name, c := range map[string]struct {
		a, b  *freshetv1.OverridePlan // for the other group
		waits bool
	}{
		"its leader has not heard the node": {&freshetv1.OverridePlan{Leading: true}, &freshetv1.OverridePlan{Waiting: "a does not answer"}, true},
		"the node is still loading it":      {&freshetv1.OverridePlan{Leading: true, Waiting: "b is loading"}, nil, true},
		"it has gone back already":          {nil, &freshetv1.OverridePlan{Leading: true}, false},
		"it goes back too":                  {givesWay, &freshetv1.OverridePlan{Waiting: "a has a leader"}, false},
	} {
		answers := []*freshetv1.PlanOverrideResponse{{Plans: plans{0: givesWay, 1: c.a}}, {Plans: plans{1: c.b}}}
		if d := decideTogether(nodes, answers, []uint32{0, 1}, nil)[0]; (d.waiting != "") != c.waits {
			t.Errorf("%s: %+v", name, d)
		}
	}
}

// Once it had gone on, nothing would keep the other group from going back.
func TestAnOverrideLetsNoGroupGoOnWhileAnotherCannotTell(t *testing.T) {
	type plans = map[uint32]*freshetv1.OverridePlan
	stands, leads := &freshetv1.OverridePlan{Action: "goes on", Leading: true, GoneOn: true}, &freshetv1.OverridePlan{Leading: true}
	nodes := []*freshetv1.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	for name, c := range map[string]struct {
		a, b  *freshetv1.OverridePlan // for the other group
		mute  []string
		waits bool
	}{
		"its leader has not heard the node": {leads, &freshetv1.OverridePlan{Waiting: "a does not answer"}, nil, true},
		"the node has stalled":              {leads, nil, []string{"c"}, true},
		"it has gone on already":            {leads, nil, nil, false},
		"it goes on too":                    {stands, &freshetv1.OverridePlan{Waiting: "a has a leader"}, []string{"c"}, false},
	} {
		answers := []*freshetv1.PlanOverrideResponse{{Plans: plans{0: stands, 1: c.a}}, {Plans: plans{1: c.b}}, nil}
		if d := decideTogether(nodes, answers, []uint32{0, 1}, c.mute)[0]; (d.waiting != "") != c.waits {
			t.Errorf("%s: %+v", name, d)
		}
	}
}
