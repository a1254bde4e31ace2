package partition

import (
	"fmt"
	"strconv"
	"strings"
)

// Shard is a host's part of the model: part Index of Count equal parts.
// Invariant: 0 <= Index < Count.
type Shard struct{ Index, Count int }

// ParseShard reads a shard written as "0/4".
func ParseShard(text string) (Shard, error) {
	left, right, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(left)
	count, countErr := strconv.Atoi(right)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return Shard{}, fmt.Errorf("shard %q is not INDEX/COUNT: use 0/1 for the whole model, or 0/4 to 3/4 for its quarters", text)
	}
	return Shard{Index: index, Count: count}, nil
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// Partitions lists the shard's partitions, in a cluster of count partitions.
func (s Shard) Partitions(count int) []ID {
	first, end := s.Span(count)
	return All(count)[first:end]
}

// Span returns the shard's first partition, and the one after its last.
func (s Shard) Span(count int) (first, end ID) {
	return ID(s.Index * count / s.Count), ID((s.Index + 1) * count / s.Count)
}
