package pacing

import (
	"cmp"
	"slices"
)

// Turns divides a load's grants among the origin's groups, if each publishes its part by itself.
//
// The pacer counts on a whole link, but a group's leader has only its groups' share of one. Rows that pile up in one
// of three groups take three times as long to cross as was allowed for. Taking turns in order is not enough, since grants
// differ in size. So each goes to the waiting group that has published least.
//
// It is not safe for concurrent use.
type Turns struct {
	// published is the bytes of each group. One that was away is forgiven all but mostBehind of its lag, or it would get every grant for long.
	published  []int
	mostBehind int
	// level is the most that a group had published when its turn came.
	level   int
	waiting []int
}

// NewTurns returns the turns of so many groups, none of which is waiting. No grant is larger than stepBytes.
func NewTurns(groups, stepBytes int) *Turns {
	return &Turns{published: make([]int, groups), mostBehind: stepBytes}
}

// Wait says that a group wants a turn, and what it published in its last.
func (t *Turns) Wait(group, publishedBytes int) {
	t.published[group] = max(t.published[group]+publishedBytes, t.level-t.mostBehind)
	t.waiting = append(t.waiting, group)
}

// Waiting counts the groups that want a turn.
func (t *Turns) Waiting() int { return len(t.waiting) }

// Next returns the group whose turn it is. Some group must be waiting.
func (t *Turns) Next() (group int) {
	group = slices.MinFunc(t.waiting, func(a, b int) int { return cmp.Compare(t.published[a], t.published[b]) })
	t.waiting = slices.DeleteFunc(t.waiting, func(other int) bool { return other == group })
	t.level = max(t.level, t.published[group])
	return group
}
