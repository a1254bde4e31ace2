package stage

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/larkfeed/freshet/client"
)

// churnReleases takes one release after another through its life, whatever faults strike meanwhile, until the run ends.
// Each has only the imported table. It is live in one region at most, so the workload's trainer can stay with base.
func (s *stage) churnReleases(ctx context.Context, log io.Writer, readers map[string]*client.Reader) error {
	random := rand.New(rand.NewPCG(s.Seed, 1))
	// Each command may be interrupted, and is run again until it succeeds.
	run := func(command ...string) {
		patience := time.Duration(random.ExpFloat64() * float64(time.Second))
		for ctx.Err() == nil {
			attempt, interrupt := context.WithTimeout(ctx, patience)
			err := s.cluster.Command(attempt, log, command...)
			interrupt()
			if err == nil {
				return
			}
			patience = time.Minute
			sleep(ctx, 500*time.Millisecond)
		}
	}
	for number := 1; ctx.Err() == nil; number++ {
		name, region := fmt.Sprint("v", number), s.RegionNames()[random.IntN(s.Regions)]
		create := []string{"release", "create", name, "--table", fmt.Sprintf("%s=%s:%d", importedTable.Name, importedTable.Format, importedTable.Dimension)}
		for _, table := range s.tables() {
			create = append(create, "--without", table.Name)
		}
		run(create...)
		run("import", s.importPath(), "--release", name)
		if number%3 == 0 {
			run("release", "abort", name)
			continue
		}
		run("release", "complete", name)
		if s.Regions > 1 {
			run("release", "promote", name, "--region", region, "--when-ready")
			_ = awaitLive(ctx, readers[region], name) // it fails only as the run ends
		}
		if s.awaitImported(ctx, region, readers[region].InRelease(name)) == nil {
			s.releasesRead++
		}
		run("release", "promote", baseRelease, "--region", region, "--when-ready")
		run("release", "retire", name, "--force")
	}
	return nil
}
