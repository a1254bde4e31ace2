//go:build !amd64 || purego

package packing

func largestMagnitude(from *weights) uint32 { return plainLargestMagnitude(from) }

func toIntegers(to *integers, from *weights, factor float32) (used uint32, exact bool) {
	return plainToIntegers(to, from, factor)
}

func join(to []byte, from *integers, width int) { plainJoin(to, from, width) }

func split(to *weights, from []byte, width int, factor float32) { plainSplit(to, from, width, factor) }

func splitToFP16([]byte, []byte, int, float32) (done bool) { return false }
