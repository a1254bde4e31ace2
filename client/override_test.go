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

func TestAnOverrideChangesNoGroupWhileOneNeedsTheOperatorsChoice(t *testing.T) {
	type plans = map[uint32]*freshetv1.OverridePlan
	acts := &freshetv1.OverridePlan{Action: "goes on"}
	asks := &freshetv1.OverridePlan{Waiting: "its log differs", NeedsChoice: true}
	nodes := []*freshetv1.Node{{Name: "a"}, {Name: "b"}}
	for name, c := range map[string]struct {
		a, b  plans
		fails bool
	}{
		"no logs differ":                    {plans{0: acts}, plans{1: acts}, false},
		"those of another group do":         {plans{0: acts}, plans{1: asks}, true},
		"only one member has noticed":       {plans{0: acts}, plans{0: asks}, true},
		"a leader has left that member out": {plans{0: {Leading: true}}, plans{0: asks}, false},
	} {
		_, err := decideAll(nodes, []*freshetv1.PlanOverrideResponse{{Plans: c.a}, {Plans: c.b}}, []uint32{0, 1}, nil)
		if (err != nil) != c.fails || c.fails && !strings.Contains(err.Error(), "--from NODE") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
