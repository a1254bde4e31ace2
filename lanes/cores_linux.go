package main

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// pinnableCores lists the cores that this process may run on, or none if the kernel does not say.
func pinnableCores() []string {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return nil
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores
}
