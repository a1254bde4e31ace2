package route

import "testing"

func TestCapacityIsSetByTheFirstBudgetToFill(t *testing.T) {
	direct := func(from, to int) float64 {
		if from >= 0 {
			return 0
		}
		return 1e9 * float64(to+1)
	}
	for name, c := range map[string]struct {
		topology Topology
		want     float64
	}{
		"the thinnest direct link":         {mesh(4, 0, direct), 1e9},
		"an egress that four copies share": {mesh(4, 2e9, direct), 0.5e9},
		"all four links into a region":     {mesh(4, 0, even), 4e9},
		"an egress that one copy leaves":   {mesh(4, 1e9, even), 1e9},
		"no region":                        {mesh(0, 1e9, even), 0},
	} {
		if got := NewPlan(c.topology).Capacity(); got != c.want {
			t.Errorf("%s: got %g, want %g", name, got, c.want)
		}
	}
}
