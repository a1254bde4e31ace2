package slice

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/machine"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/stage"
	"github.com/larkfeed/freshet/lab/tally"
)

// Merge is the command that turns the records of a run's slices and nodes into its report.
type Merge struct {
	Scenario   string        `arg:"" help:"The scenario that was run."`
	Folder     string        `arg:"" type:"existingdir" help:"Holds what all nodes and slices wrote, at any depth. The report goes there too."`
	ClockError time.Duration `default:"50ms" help:"The most that any machine's clock was off. It widens the doubt about the budget."`
	machine.Overrides
}

// Run prints the report as JSON, and as a table on standard error. It fails if the run did.
func (m *Merge) Run() error {
	s, err := m.LoadScenario(m.Scenario)
	if err != nil {
		return err
	}
	if _, err := s.Timeline(); err != nil {
		return err
	}
	outcomes, lives, err := readFolder(m.Folder)
	if err != nil {
		return err
	}
	if err := checkOneRun(s.Setting, outcomes, lives); err != nil {
		return err
	}
	records := stage.Records{Start: outcomes[0].Start, Result: tally.NewResult(), Lives: lives, ClockError: m.ClockError}
	for _, o := range outcomes {
		records.Result.Merge(o.Result)
		records.Calls = append(records.Calls, o.Calls...)
		records.Slices = append(records.Slices, o.Usage)
	}
	report, err := stage.Review(s, records, stage.Options{Out: m.Folder, Progress: io.Discard})
	if err != nil {
		return err
	}
	err = errors.Join(report.WriteTable(os.Stderr), report.WriteJSON(os.Stdout))
	if !report.Passed() {
		err = errors.Join(err, fmt.Errorf("%s failed", s.Name))
	}
	return err
}

func readFolder(folder string) (outcomes []outcome, lives []*machine.Life, err error) {
	err = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		kind := filepath.Ext(path)
		if err != nil || kind != suffix && kind != machine.Suffix {
			return err
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if kind == suffix {
			var o outcome
			if err := json.Unmarshal(text, &o); err != nil || o.Result == nil {
				return fmt.Errorf("%s is not a slice's result: copy it again", path)
			}
			outcomes = append(outcomes, o)
			return nil
		}
		life, err := machine.ReadLife(bytes.NewReader(text))
		if err != nil {
			return fmt.Errorf("%s is not a node's record: copy it again: %w", path, err)
		}
		lives = append(lives, life)
		return nil
	})
	return outcomes, lives, err
}

// checkOneRun insists on every slice of one run, so that a bad one cannot be left out.
func checkOneRun(s scenario.Setting, outcomes []outcome, lives []*machine.Life) error {
	if len(outcomes) == 0 {
		return errors.New("there is no slice's result: give them all")
	}
	belongs := func(run string, start time.Time) bool {
		return run == machine.Describe(s) && start.Equal(outcomes[0].Start)
	}
	for i, o := range outcomes {
		switch {
		case o.Count != len(outcomes):
			return fmt.Errorf("the run had %d slices, but there are %d results: give them all", o.Count, len(outcomes))
		case !belongs(o.Run, o.Start) || o.Length < s.Length():
			return fmt.Errorf("slice %d is of another run: give all parts the same scenario and start", o.Index)
		case slices.ContainsFunc(outcomes[:i], func(other outcome) bool { return other.Index == o.Index }):
			return fmt.Errorf("slice %d is there twice: give each once", o.Index)
		}
	}
	for i, life := range lives {
		if !belongs(life.Run, life.Start) {
			return fmt.Errorf("a record of %s is of another run: give all parts the same scenario and start", life.Node)
		}
		if len(life.Usage) > 0 && slices.ContainsFunc(lives[:i], func(other *machine.Life) bool {
			return other.Node == life.Node && len(other.Usage) > 0 && other.Usage[0].At == life.Usage[0].At
		}) {
			return fmt.Errorf("a record of %s is there twice: give each once", life.Node)
		}
	}
	return nil
}
