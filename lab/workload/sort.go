package workload

import (
	"math/bits"
	"slices"
)

// sortBy puts items in the order of their keys, which are below a limit. It is a radix sort, since a
// comparison of random keys is a branch that the processor guesses wrongly half of the time. It may return another slice.
func sortBy[T any](items []T, limit int, key func(T) int) []T {
	const digitBits, digits = 8, 1 << 8
	spare := slices.Clone(items)
	for shift := 0; shift < bits.Len(uint(limit)); shift += digitBits {
		var next [digits]int
		for _, item := range items {
			next[key(item)>>shift&(digits-1)]++
		}
		before := 0
		for digit, count := range next {
			next[digit], before = before, before+count
		}
		for _, item := range items {
			digit := key(item) >> shift & (digits - 1)
			spare[next[digit]] = item
			next[digit]++
		}
		items, spare = spare, items
	}
	return items
}
