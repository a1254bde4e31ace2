//go:build !linux

package cpu

// RelaxTimers does nothing here. Only Linux gives each thread a timer slack.
func RelaxTimers() {}
