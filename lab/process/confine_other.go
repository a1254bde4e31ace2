//go:build !linux

package process

import "errors"

// OwnCores fails here, so no list of cores comes to be.
func OwnCores() (Cores, error) {
	return nil, errors.New("only Linux can confine a process to some cores")
}

// ConfineSelf does nothing here.
func (Cores) ConfineSelf() error { return nil }

// Confine does nothing here.
func (Cores) Confine(int) error { return nil }

// Run calls start.
func (Cores) Run(start func() error) error { return start() }
