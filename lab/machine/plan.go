// Package machine is the lab on one of many real machines. It runs that machine's
// nodes, shapes and counts what it sends to other sites, and keeps a record of it.
//
// The parts of such a run never talk to each other. They share a scenario, a
// roster and a time to start, and their records are merged afterwards.
package machine

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/memory"
	"github.com/larkfeed/freshet/lab/precision"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/workload"
)

// Plan holds the flags that all nodes and slices of a run share.
type Plan struct {
	Scenario  string `arg:"" help:"A name from 'freshet-lab list', or the path of a file."`
	Roster    string `required:"" placeholder:"FILE" help:"A line for each node, like 'origin-1 10.0.0.1:7400'."`
	StartFile string `required:"" placeholder:"FILE" help:"Will give the run's start as an RFC 3339 time, once the model is loaded."`
	Out       string `required:"" placeholder:"FOLDER" help:"Where the records go."`
	TLS
	Overrides
}

// Overrides holds the flags that change a scenario. All the commands of a run need the same.
type Overrides struct {
	Precision *precision.Precision `placeholder:"exact" help:"exact, auto, or a step such as 2^-10, in place of the scenario's."`
	// DedicatedRelays has relays that answer no lookups. In one run of a thin mesh, before subleases, it gave a mean
	// staleness of 46 s against 51 s. It is off by default because it takes more machines than the layout that the documents recommend.
	// Turn it on to compare the layouts. See journal/a-relay-is-a-host.md.
	DedicatedRelays bool `help:"Have relays that do not serve."`
}

// LoadScenario reads a scenario, and applies the flags.
func (o Overrides) LoadScenario(name string) (*scenario.Scenario, error) {
	s, err := scenario.Load(name)
	if err != nil {
		return nil, err
	}
	if o.DedicatedRelays {
		s.DedicatedRelays = true
	}
	if o.Precision != nil {
		s.Precision = *o.Precision
	}
	if s.History == nil {
		// Freshet's own default is in real time, and would fill the disks in a run at a high speed.
		s.History = &scenario.Span{Length: scenario.History}
	}
	return s, nil
}

// Load reads the plan's files, and makes its folder.
func (p Plan) Load() (s *scenario.Scenario, laws *workload.Workload, roster cluster.Roster, err error) {
	s, err = p.LoadScenario(p.Scenario)
	if err != nil {
		return nil, nil, nil, err
	}
	_, err = s.Timeline()
	if err != nil {
		return nil, nil, nil, err
	}
	laws, err = s.LoadWorkload()
	if err != nil {
		return nil, nil, nil, err
	}
	roster, err = cluster.ReadRoster(p.Roster, s.Setting)
	if err != nil {
		return nil, nil, nil, err
	}
	return s, laws, roster, os.MkdirAll(p.Out, 0o755)
}

// AwaitStart returns the start once it is known. The result is tied to this
// machine's monotonic clock, so the wall clock may jump afterwards.
func (p Plan) AwaitStart(ctx context.Context) (time.Time, error) {
	for {
		if text, _ := os.ReadFile(p.StartFile); len(text) > 0 {
			start, err := time.Parse(time.RFC3339, strings.TrimSpace(string(text)))
			if err != nil {
				return start, fmt.Errorf("--start-file: write a time like that of `date -Iseconds -d '+30 seconds'`: %w", err)
			}
			now := time.Now()
			return now.Add(start.Sub(now)), nil
		}
		select {
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// WarmMemory uses the machine's free memory once, if the setting asks for that. See [memory.Warm].
func WarmMemory(s scenario.Setting) error {
	if s.WarmMemory <= 0 {
		return nil
	}
	began := time.Now()
	if err := memory.Warm(int64(s.WarmMemory * float64(s.Size))); err != nil {
		return err
	}
	slog.Info("warmed the free memory", "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// ListNodes is the command that says which nodes a roster needs.
type ListNodes struct {
	Scenario string `arg:"" help:"A name from 'freshet-lab list', or the path of a file."`
	Overrides
}

// Run prints a name and a site on each line.
func (l *ListNodes) Run() error {
	s, err := l.LoadScenario(l.Scenario)
	if err != nil {
		return err
	}
	for _, node := range s.Nodes() {
		fmt.Println(node.Name, node.Site)
	}
	return nil
}
