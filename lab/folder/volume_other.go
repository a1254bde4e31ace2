//go:build !linux

package folder

import "errors"

var errNoVolumes = errors.New("a disk that can be filled, slowed or cut from its power needs Linux")

// NewFillable fails: see the Linux version.
func NewFillable() (*Folder, error) { return nil, errNoVolumes }

// Fill fails: see the Linux version.
func (*Folder) Fill() (func() error, error) { return nil, errNoVolumes }

type device struct{}

func (*device) close() error { return nil }

// NewOnDevice fails: see the Linux version.
func NewOnDevice(string, int64) (*Folder, error) { return nil, errNoVolumes }

// Throttle fails: see the Linux version.
func (*Folder) Throttle(int64, int64) (func() error, error) { return nil, errNoVolumes }

// CutPower fails: see the Linux version.
func (*Folder) CutPower() error { return errNoVolumes }

// RestorePower fails: see the Linux version.
func (*Folder) RestorePower() error { return errNoVolumes }
