//go:build !linux

package logqueue

import (
	"io"
	"os"
)

// Stderr returns standard error. Only on Linux does a panic give up on a reader that has stalled.
func Stderr() io.Writer { return os.Stderr }
