//go:build !linux

package process

import (
	"os"
	"time"
)

// Precede does nothing here.
func Precede() {}

func follow(*os.Process) {}

// Idle is unknown here.
func Idle() (time.Duration, bool) { return 0, false }
