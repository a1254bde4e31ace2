//go:build !amd64 || purego

package weight

import "github.com/larkfeed/freshet/internal/model/row"

// Without vector instructions, plain Go does all of the work.

func packFP16Vector([]byte, []float32) int                   { return 0 }
func unpackFP16Vector([]float32, []byte) int                 { return 0 }
func compareVector(_ row.Format, _, _ []byte) (Steps, int)   { return Steps{}, 0 }
func compareCodesVector(_, _ []byte, _, _ Grid) (Steps, int) { return Steps{}, 0 }
