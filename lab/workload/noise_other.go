//go:build !amd64

package workload

func addFours(_, _, _ []float32, _ float32) (done int, growth float32) { return 0, 0 }
