package priority

import (
	"os"
	"strconv"
)

// tune lets a trial override a constant, or pick a variant, from the environment.
func tune(name string, usual float32) float32 {
	if value, err := strconv.ParseFloat(os.Getenv("TRIAL_"+name), 32); err == nil {
		return float32(value)
	}
	return usual
}
