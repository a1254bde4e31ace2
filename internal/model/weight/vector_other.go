//go:build !amd64 || purego

package weight

import "github.com/larkfeed/freshet/internal/model/row"

// The build tag purego, here and in internal/feeding/coding, leaves out the assembly, so that an amd64 machine tests the code which
// other processors run. It gains no speed, and is off by default because the plain coder runs at about a sixth of the assembly's speed.
// Turn it on for that test, or to rule the assembly out as a cause. See journal/vector-coder.md.
// Without vector instructions, plain Go does all of the work.

func packFP16Vector([]byte, []float32) int                   { return 0 }
func unpackFP16Vector([]float32, []byte) int                 { return 0 }
func packBF16Vector([]byte, []float32) int                   { return 0 }
func unpackBF16Vector([]float32, []byte) int                 { return 0 }
func packFP32Vector([]byte, []float32) int                   { return 0 }
func unpackFP32Vector([]float32, []byte) int                 { return 0 }
func compareVector(_ row.Format, _, _ []byte) (Steps, int)   { return Steps{}, 0 }
func compareCodesVector(_, _ []byte, _, _ Grid) (Steps, int) { return Steps{}, 0 }
