//go:build !linux

package folder

import "errors"

var errNoVolumes = errors.New("a full disk needs a tmpfs, and so Linux")

// NewFillable fails: see the Linux version.
func NewFillable() (*Folder, error) { return nil, errNoVolumes }

// Fill fails: see the Linux version.
func (*Folder) Fill() (func() error, error) { return nil, errNoVolumes }
