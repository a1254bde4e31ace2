//go:build !amd64 || purego

package planes

func lowestBitLessOne(weights []float32) uint32 { return plainLowestBit(weights) }

func findSteps(steps []int8, bases, values []float32, offset float32) (magnitudes uint32, exact bool) {
	return plainFindSteps(steps, bases, values, offset)
}

func slice(planes []byte, steps []int8, count int) { plainSlice(planes, steps, count) }

func addSteps(weights []float32, planes []byte, count int, offset float32) {
	plainAddSteps(weights, planes, count, offset)
}
