// Package scenario reads the files that say what a run of the lab does: its
// setting, its faults on a timeline, and what must come of them.
// lab/scenario/README.md describes the format.
package scenario

import (
	"bytes"
	"cmp"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

//go:embed scenarios/*.yaml
var shipped embed.FS

// Scenario is one experiment.
type Scenario struct {
	Name    string `yaml:"-"`
	About   string
	Setting `yaml:",inline"`
	Faults  []Fault
	// Import, if set, has a table imported beside the training.
	Import *Import
	// Rollbacks are in order of time.
	Rollbacks []Rollback
	// Neighbour, if set, is a second model on the same cluster.
	Neighbour *Neighbour
	// Confine and Search, if set, prepare for an overload.
	Confine *Confinement
	Search  *Search
	// Chaos, if set, is the mean time between further faults, drawn from the seed.
	Chaos Span
	// Concerned matches the hosts that the faults may take out of service. A relay that serves
	// need not be among them to be down while a fault is on the relay itself.
	Concerned Patterns
	// Excuse matches further nodes that may be out of service, but only within a span, which counts from the first fault's beginning.
	Excuse struct {
		Nodes       Patterns
		From, Until Span
	}
	// Settle, if set, is how long after the first fault's beginning the figures named settled_ start.
	Settle Span
	// Recover, if set, is how long after the last fault's end the figures named recovered_ start.
	Recover Span
	// Expect holds what must be true. A run that misses one of them fails.
	Expect []Expectation
	// Targets holds goals for performance. A miss is reported, and is no failure.
	Targets []Expectation
	// LastLine names the figures that the last line of the output repeats, for scripts.
	LastLine []string `yaml:"last_line"`
}

// Import is a run of `freshet import`, into a table that nobody trains.
type Import struct {
	At Span // from the end of the warm-up
	// Scale is the table's size, in models.
	Scale float64
	// Release imports a retrained model in its place, into a new release. That is then promoted, and the trainer moves over.
	// Share, if set, is that release's share of the links.
	Release bool
	Share   float64
	// Churn imports the table into one release after another. Each is read in one region, and then retired.
	Churn bool
}

// Neighbour is a model of the same size as the first, with a trainer and readers of its own.
type Neighbour struct {
	Workload string
	// Share is its part of the links.
	Share float64
}

// Names lists the scenarios that ship with the lab.
func Names() []string {
	names, _ := fs.Glob(shipped, "scenarios/*.yaml")
	for i, name := range names {
		names[i] = strings.TrimSuffix(filepath.Base(name), ".yaml")
	}
	return names
}

// Load reads a scenario that ships with the lab, or else the file of that path.
func Load(name string) (*Scenario, error) {
	text, err := shipped.ReadFile("scenarios/" + name + ".yaml")
	if err != nil {
		text, err = os.ReadFile(name)
		if err != nil {
			return nil, fmt.Errorf("no scenario %q: give a file's path, or one of %s", name, strings.Join(Names(), ", "))
		}
	}
	s := &Scenario{Name: strings.TrimSuffix(filepath.Base(name), ".yaml"), Setting: defaults}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", name, err)
	}
	// Only dedicated relays can be counted, so a file that counts them asks for them.
	s.DedicatedRelays = s.DedicatedRelays || s.Relays != 0
	s.Relays = cmp.Or(s.Relays, 2)
	s.hostsNamed = countHostsNamed(s.Faults)
	return s, nil
}

// KeepOnly drops every fault but the one of a name, and the time that the others took.
// The calm before the first fault stays, and so does that after the last.
func (s *Scenario) KeepOnly(name string) error {
	var names []string
	first, last := s.Measure.Model(s.Setting), time.Duration(0)
	for _, fault := range s.Faults {
		first = min(first, fault.At.Model(s.Setting))
		last = max(last, fault.At.Model(s.Setting)+fault.For.Model(s.Setting))
		if fault.Name != "" {
			names = append(names, fault.Name)
		}
	}
	if !slices.Contains(names, name) {
		return fmt.Errorf("%s has no fault named %q: its named faults are %v", s.Name, name, names)
	}
	kept := s.Faults[slices.IndexFunc(s.Faults, func(fault Fault) bool { return fault.Name == name })]
	kept.At = Span{Length: first}
	calmAfter := s.Measure.Model(s.Setting) - last
	s.Faults, s.Measure = []Fault{kept}, Span{Length: first + kept.For.Model(s.Setting) + calmAfter}
	return nil
}

// Timeline checks the scenario, and returns its faults with those that chaos draws.
// Call it once flags have had their say in the setting.
func (s *Scenario) Timeline() ([]Fault, error) {
	if err := s.Setting.check(); err != nil {
		return nil, err
	}
	if err := s.checkCopies(len(s.Faults) > 0 || s.Chaos.Length > 0); err != nil && s.System == Freshet {
		return nil, err
	}
	if s.Import != nil && (s.Import.Scale <= 0 || s.System != Freshet) {
		return nil, errors.New("import: only Freshet can, and it needs a scale, such as 1 for a table as large as the model")
	}
	if s.Import != nil && s.Import.Release && (s.Import.Churn || s.Neighbour != nil) {
		return nil, errors.New("import: release goes with neither churn nor a neighbour")
	}
	if s.Neighbour != nil && (s.Neighbour.Share <= 0 || s.Neighbour.Share >= 1 || s.System != Freshet) {
		return nil, errors.New("neighbour: only Freshet can have one, and it needs a share, such as 0.5")
	}
	if err := s.checkOverload(); err != nil {
		return nil, err
	}
	var faults []Fault
	var err error
	for _, fault := range s.Faults {
		for _, topology := range fault.Topologies {
			err = errors.Join(err, oneOf("topology", topology, Direct, Mesh, SharedEgress))
		}
		if len(fault.Topologies) == 0 || slices.Contains(fault.Topologies, s.Topology) {
			faults = append(faults, fault)
		}
	}
	faults = append(faults, s.drawChaos()...)
	nodes := membership{Setting: s.Setting, present: s.Nodes(), ever: s.Nodes()}
	for i, fault := range faults {
		problem := fault.check(s.Setting, nodes.present)
		if problem == nil && fault.Do.Changes() {
			problem = nodes.apply(&faults[i])
		}
		if problem != nil {
			err = errors.Join(err, fmt.Errorf("fault %d (%s): %w", i+1, fault.Do, problem))
		}
	}
	for _, expectation := range slices.Concat(s.Expect, s.Targets) {
		err = errors.Join(err, expectation.check())
	}
	return faults, err
}
