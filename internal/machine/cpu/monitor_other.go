//go:build !linux

package cpu

// CalmMonitor does nothing here. Only Linux gives each thread a timer slack.
func CalmMonitor() {}
