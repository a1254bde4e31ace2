//go:build !amd64 || purego

package planes

import "github.com/larkfeed/freshet/internal/model/row"

func lowestBitLessOne(weights []float32) uint32 { return plainLowestBit(weights) }

func findSteps(steps []int8, bases, values []float32, offset float32) (magnitudes uint32, exact bool) {
	return plainFindSteps(steps, bases, values, offset)
}

func slice(planes []byte, steps []int8, count int) { plainSlice(planes, steps, count) }

func (c *Coder) decodeGroups(value []byte, format row.Format, base []byte, form Form, planes []byte, _ int) {
	c.plainDecode(value, format, base, form, planes)
}
