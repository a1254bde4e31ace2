//go:build !linux

package serving

import "errors"

func divideCores(_, _, _ int) (cores, error) {
	return cores{}, errors.New("only Linux can confine a process to some cores")
}

func (coreSet) run(start func() error) error { return start() }
func (coreSet) confineSelf() error           { return nil }
func (coreSet) confineProcess(int) error     { return nil }
