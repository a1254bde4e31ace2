package stage

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// retrained is the release that a scenario's import may fill. The workload's trainer and readers stay with the base release.
const retrained, baseRelease = "retrained", "base"

// importRelease returns once status shows every region ready for the new release.
func (s *stage) importRelease(ctx context.Context, log io.Writer) error {
	create := []string{"release", "create", retrained, "--table", fmt.Sprintf("%s=%s:%d", importedTable.Name, importedTable.Format, importedTable.Dimension)}
	for _, table := range s.laws.Tables {
		create = append(create, "--without", table.Name)
	}
	if s.Import.Share > 0 {
		create = append(create, "--share", fmt.Sprint(s.Import.Share))
	}
	for _, command := range [][]string{create, {"import", s.importPath(), "--release", retrained}, {"release", "complete", retrained}} {
		if err := s.cluster.Command(ctx, log, command...); err != nil {
			return err
		}
	}
	isUnready := func(there *freshetv1.RegionRelease) bool { return !there.Ready }
	for sleep(ctx, 200*time.Millisecond) {
		status, _ := s.cluster.Status(ctx)
		for _, release := range status.GetReleases() {
			if release.Name == retrained && !slices.ContainsFunc(release.Regions, isUnready) {
				return nil
			}
		}
	}
	return ctx.Err()
}

// playSwitches promotes the new release, and has the first region go back and forward again. Then all go back, for the trainer's sake.
// It returns the longest real time from the start of a command until the readers concerned had followed it.
func (s *stage) playSwitches(ctx context.Context, log io.Writer, readers map[string]*client.Reader) (longest time.Duration, _ error) {
	all := s.RegionNames()
	for _, step := range []struct {
		release string
		regions []string
	}{{retrained, all}, {baseRelease, all[:1]}, {retrained, all[:1]}, {baseRelease, all}} {
		command := []string{"release", "promote", step.release}
		for _, region := range step.regions {
			command = append(command, "--region", region)
		}
		began := time.Now()
		if err := s.cluster.Command(ctx, log, command...); err != nil {
			return 0, err
		}
		for _, region := range step.regions {
			for readers[region].Live().Release() != step.release {
				if !sleep(ctx, 20*time.Millisecond) {
					return 0, ctx.Err()
				}
			}
		}
		longest = max(longest, time.Since(began))
	}
	return longest, nil
}
