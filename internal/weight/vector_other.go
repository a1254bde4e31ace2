//go:build !amd64 || purego

package weight

// Without vector instructions, plain Go does all of the work.

func packFP16Vector([]byte, []float32) int          { return 0 }
func unpackFP16Vector([]float32, []byte) int        { return 0 }
func distanceFP32Vector(_, _ []byte) (float32, int) { return 0, 0 }
func distanceFP16Vector(_, _ []byte) (float32, int) { return 0, 0 }
func distanceBF16Vector(_, _ []byte) (float32, int) { return 0, 0 }
