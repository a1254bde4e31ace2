//go:build cgo

package main

// int reserve_threads(int cores);
import "C"

import (
	"log"
	"os"
	"runtime"
	"syscall"
)

// mostCores keeps the threads of a large machine from taking much of a program's limit. $GOMAXPROCS overrides it.
const mostCores = 32

func init() {
	useOnlyCoresThatHaveThreads()
	log.SetOutput(standardError{})
}

// useOnlyCoresThatHaveThreads is the second half of threads.c, since only Go knows how many cores it would use.
func useOnlyCoresThatHaveThreads() {
	wanted := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		wanted = min(wanted, mostCores)
	}
	if cores := int(C.reserve_threads(C.int(wanted))); cores < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(cores)
	}
}

// standardError takes the warnings about certificates. A write to os.Stderr would kill the program if that were a broken pipe.
type standardError struct{}

func (standardError) Write(text []byte) (int, error) { return syscall.Write(syscall.Stderr, text) }
