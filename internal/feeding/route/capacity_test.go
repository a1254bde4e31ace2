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

// These are the links of the lab's uneven-mesh. Those into r3 add up to 2.5, and the thinnest used to get 6 or 7 of the 24 partitions.
func TestAThinLinkIsNotOverfilledWhileItsRegionsOthersHaveRoom(t *testing.T) {
	widths := map[[2]int]float64{{-1, 0}: 3, {-1, 1}: 2, {-1, 2}: 1, {-1, 3}: 0.5, {0, 1}: 1, {0, 2}: 2, {1, 3}: 1, {2, 3}: 1}
	plan := NewPlan(mesh(4, 0, func(from, to int) float64 { return widths[[2]int{min(from, to), max(from, to)}] }))
	if got := plan.Capacity(); got < 2.4 {
		t.Errorf("the mesh carries %.2f, and r3 gets %v", got, plan.partitionsInto(3))
	}
}
