//go:build ignore

// Cores prints how many cores a Go program may use. Unlike nproc, it heeds a container's quota and runs on macOS.
package main

import (
	"fmt"
	"runtime"
)

func main() { fmt.Println(runtime.GOMAXPROCS(0)) }
