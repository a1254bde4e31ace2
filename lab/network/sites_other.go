//go:build !linux

package network

import "net"

// New fails with [ErrNotPermitted]: only Linux has network namespaces.
func New([]Link, uint64) (Network, error) { return nil, ErrNotPermitted }

// ShapeUplink fails likewise.
func ShapeUplink([][]net.IP, float64, int) (Uplink, error) { return nil, ErrNotPermitted }
