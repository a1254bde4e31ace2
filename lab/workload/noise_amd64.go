package workload

// addFours does the work of addDifference for as many weights as make whole fours, and returns how many those were.
func addFours(weights, plus, minus []float32, factor float32) (done int, growth float32) {
	done = len(weights) &^ 3
	if done == 0 {
		return 0, 0
	}
	return done, addFoursSSE(&weights[0], &plus[:done][0], &minus[:done][0], done, factor)
}

//go:noescape
func addFoursSSE(weights, plus, minus *float32, count int, factor float32) float32
