//go:build !linux

package headroom

// SpareBytesFor returns nil: only Linux says that a folder lies in memory.
func SpareBytesFor(string) func() (bytes float64, known bool) { return nil }
