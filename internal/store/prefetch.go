//go:build amd64 || arm64

package store

// prefetch asks for the cache line of address without waiting for it.
//
//go:noescape
func prefetch(address *byte)
