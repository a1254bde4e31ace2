//go:build !amd64 || purego

package delta

// Without assembly, plain Go does all of the work.

func (r ruler) splitFast(*words, *parts) int    { return 0 }
func (r ruler) contextsFast(*words, *parts) int { return 0 }
func (r ruler) joinFast(*words, *parts) int     { return 0 }
func widenFast([]uint32, []byte) int            { return 0 }
func narrowFast([]byte, []uint32) int           { return 0 }
