// Package bench measures the costs that the lab's scenario cost leaves out, such as those of a full link and of a restart.
// Each benchmark is one long run that checks its answers. bench/README.md lists them.
package bench

import (
	"flag"
	"testing"

	"github.com/larkfeed/freshet/lab/binary"
)

var (
	program = flag.String("freshet", "", "a freshet program to measure, in place of building one")
	size    = flag.Int64("size", 1024, "the reference model's size in MB; a run needs 20 times as much memory")
	regions = flag.Int("regions", 4, "how many regions are fed")
	speed   = flag.Float64("speed", 60, "model seconds in a real second")
)

func must(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// freshet returns the program to measure.
func freshet(b *testing.B) string {
	if *program != "" {
		return *program
	}
	built, err := binary.Build(b.Context(), binary.Freshet, b.TempDir(), false)
	must(b, err)
	return built
}
