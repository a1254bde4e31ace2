//go:build !linux

package network

// New fails with [ErrNotPermitted]: only Linux has network namespaces.
func New([]Link, uint64) (Network, error) { return nil, ErrNotPermitted }
