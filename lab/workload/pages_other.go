//go:build !linux

package workload

func preferHugePages([]float32) {}
