package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/precision"
	"github.com/larkfeed/freshet/lab/workload"
)

// Setting is the model, the cluster and the network of a run. Flags override it.
type Setting struct {
	Workload string  `json:"workload"`
	Size     Size    `json:"size_bytes"`
	Speed    float64 `json:"speed"` // model seconds in a real second
	Seed     uint64  `json:"seed"`
	// ReadRate is the rows that a region looks up in a model second. Zero is one for each 200 rows of the model.
	ReadRate float64 `json:"read_rate,omitempty" yaml:"read_rate"`
	// RealReadRate, if set, takes the place of ReadRate. It is for a real second, and so the same at every speed.
	RealReadRate float64 `json:"real_read_rate,omitempty" yaml:"real_read_rate"`
	// JudgeOneIn, if above one, has the answers for only that part of the rows judged. All rows are still compared at the end.
	// One in 64 takes the trainer from 0.3 to 1.7 million rows a second. It is off by default because a passing fault in a few rows
	// may then go unseen. Turn it on at rates that the lab cannot otherwise drive. See journal/a-faster-lab.md.
	JudgeOneIn int  `json:"judge_one_in" yaml:"judge_one_in"`
	WarmUp     Span `json:"warm_up" yaml:"warm_up"`
	Measure    Span `json:"measure"`
	// PublishEvery, if set, has a crowd of so many Trainers share the rows. Each takes a step that often, and publishes
	// the rows that it wrote. Otherwise one trainer hands over each model second's rows.
	PublishEvery Span `json:"publish_every,omitzero" yaml:"publish_every"`
	Trainers     int  `json:"trainers"`
	// RealWriteRate, if set, has a crowd's rows written as much faster or slower as it takes to publish so many in a real second.
	// The skew and the sizes of the steps stay. So a model that fits a few machines can have the rate of one that does not.
	RealWriteRate float64 `json:"real_write_rate,omitempty" yaml:"real_write_rate"`
	// Readers is how many clients share each region's lookups.
	Readers int `json:"readers"`
	// LookupDeadline, if set, is the real time that they give a lookup, in place of 2 seconds.
	LookupDeadline time.Duration `json:"lookup_deadline_ns,omitempty" yaml:"lookup_deadline"`
	// Format, if set, replaces that of the workload's tables. The rows and the budget stay those of Size.
	Format    string              `json:"format,omitempty"`
	Precision precision.Precision `json:"precision"`

	System string `json:"system"`
	Policy string `json:"policy"`
	Coding string `json:"coding"`
	// Bound is the staleness that Freshet is to promise. Its target is two thirds of that.
	Bound Span `json:"bound"`
	// History is how far back Freshet can roll, or zero for not at all. Nil leaves it to Freshet.
	History *Span `json:"history,omitempty"`
	// Folders says whether the servers' data is on a Disk or in Memory.
	Folders string `json:"folders"`
	// WarmMemory is how much free memory, in models, is written to and freed before the clock starts. On a new virtual machine, that spares
	// the servers 14 µs for each page that they first use, though the gain for a whole run is not shown. It is zero by default because it
	// takes time, and gains nothing at a low rate. Set it to what a run at a high rate will grow by. See journal/benchmarks-in-the-targets-shape.md.
	WarmMemory float64 `json:"warm_memory,omitempty" yaml:"warm_memory"`
	// NoBound lets a peer that cannot hold the bound be measured, where its hosts would refuse. It gains no speed. It is off by default
	// because the bound is a promise. Turn it on for raw rows or top-k at the reference budget. See journal/a-fair-top-k.md.
	NoBound bool `json:"no_bound" yaml:"no_bound"`
	// The top-k policy selects the part TopKShare of all rows every TopKEvery. Zero leaves each to Freshet.
	TopKEvery Span    `json:"top_k_every,omitzero" yaml:"top_k_every"`
	TopKShare float64 `json:"top_k_share,omitempty" yaml:"top_k_share"`

	Topology    string        `json:"topology"`
	BudgetScale float64       `json:"budget_scale" yaml:"budget_scale"`
	Shaper      float64       `json:"shaper"` // the shaper's rate, in budgets
	RoundTrip   time.Duration `json:"rtt_ns" yaml:"rtt"`
	Loss        float64       `json:"loss"`
	// Widths multiplies the budgets of pairs of sites, named like europe>asia. Zero takes the link away.
	Widths map[string]float64 `json:"widths,omitempty"`

	Origins int `json:"origins"`
	Regions int `json:"regions"`
	Shards  int `json:"shards"`
	// Groups and Partitions, if set, replace the numbers that [Setting.Shape] works out.
	Groups     int `json:"groups,omitempty"`
	Partitions int `json:"partitions,omitempty"`
	// DedicatedRelays gives each region a number of Relays that do not serve. Otherwise two of each shard's hosts are its relays.
	// In one run of a thin mesh, before subleases, it gave a mean staleness of
	// 46 s against 51 s. It is off by default because it takes more machines than the layout that the documents recommend. Turn it on
	// to compare the layouts. See journal/a-relay-is-a-host.md.
	DedicatedRelays bool `json:"dedicated_relays" yaml:"dedicated_relays"`
	Relays          int  `json:"relays"`
	// Copies says how many hosts serve each shard, relays included, for the regions that do not have the default.
	Copies map[string]int `json:"copies,omitempty"`
	// WideShard, if set, is how many plain hosts the first shard of the first region has.
	WideShard int `json:"wide_shard,omitempty" yaml:"wide_shard"`

	hostsNamed map[string]int // by the scenario's faults, in each region's shards
}

// The systems that the lab can measure, and the ways in which it can link sites.
const (
	Freshet = "freshet"
	Redis   = "redis"

	Direct       = "direct"
	Mesh         = "mesh"
	SharedEgress = "shared-egress"
)

// Where the servers' folders may be.
const (
	Disk   = "disk"
	Memory = "memory"
)

// Target and Bound are the staleness that Freshet aims for and promises by default, in model time.
const (
	Target = 10 * time.Minute
	Bound  = 15 * time.Minute
)

// mostTrainers keeps the lab within the sockets and the memory of one machine.
const mostTrainers = 8192

var defaults = Setting{
	Workload: "reference", Size: 512e6, Speed: 10, Seed: 1,
	WarmUp: Span{Length: 30 * time.Minute}, Measure: Span{Length: 30 * time.Minute},
	System: Freshet, Policy: "priority", Coding: "delta",
	Bound: Span{Length: Bound}, Folders: Disk, JudgeOneIn: 1, Trainers: 1, Readers: 1,
	Topology: Direct, BudgetScale: 1, Shaper: 2,
	Origins: 3, Regions: 4, Shards: 2,
}

// Budget returns each link's budget in bits a real second: 2.5% of the model a minute.
func (s Setting) Budget() float64 { return 8 * 0.025 * float64(s.Size) / 60 * s.Speed * s.BudgetScale }

// Target returns the staleness that Freshet is to aim for.
func (s Setting) Target() Span { return Span{Length: s.Bound.Length / 3 * 2, IsReal: s.Bound.IsReal} }

// LoadWorkload reads the workload, and gives it the setting's format.
func (s Setting) LoadWorkload() (*workload.Workload, error) {
	w, err := workload.Load(s.Workload)
	if err != nil || s.Format == "" {
		return w, err
	}
	format, err := client.ParseFormat(s.Format)
	if err != nil {
		return nil, err
	}
	w.ServeAs(format)
	return w, nil
}

// Real converts model time to real time.
func (s Setting) Real(model time.Duration) time.Duration {
	return time.Duration(float64(model) / s.Speed)
}

// Model converts real time to model time.
func (s Setting) Model(real time.Duration) time.Duration {
	return time.Duration(float64(real) * s.Speed)
}

// Length returns how long the trainer runs, in model time.
func (s Setting) Length() time.Duration { return s.WarmUp.Model(s) + s.Measure.Model(s) }

func (s Setting) check() error {
	require := func(holds bool, text string) error {
		if holds {
			return nil
		}
		return fmt.Errorf("the setting is out of range: %s", text)
	}
	return cmp.Or(
		oneOf("system", s.System, Freshet, Redis),
		oneOf("topology", s.Topology, Direct, Mesh, SharedEgress),
		require(s.Size > 0 && s.Speed > 0 && s.BudgetScale > 0 && s.Measure.Length > 0, "size, speed, budget scale and measure must be above 0"),
		oneOf("folders", s.Folders, Disk, Memory),
		require(s.Bound.Length > 0, "bound must be above 0: no_bound switches it off"),
		require(s.ReadRate >= 0 && s.RealReadRate >= 0, "a read rate must be above 0"),
		require(s.ReadRate == 0 || s.RealReadRate == 0, "give either read_rate or real_read_rate"),
		require(s.JudgeOneIn >= 1 && s.JudgeOneIn <= 4096, "judge_one_in must be from 1 to 4096"),
		require(s.System != Redis || s.JudgeOneIn == 1, "Redis has no versions, so every row must be judged"),
		require(s.Trainers >= 1 && s.Trainers <= mostTrainers, fmt.Sprintf("trainers must be from 1 to %d", mostTrainers)),
		require(s.Trainers == 1 || s.PublishEvery.Length > 0, "several trainers need publish_every, such as '1s real'"),
		require(s.RealWriteRate == 0 || s.RealWriteRate > 0 && s.PublishEvery.Length > 0, "real_write_rate must be above 0, and needs publish_every"),
		require(s.Readers >= 1 && s.LookupDeadline >= 0, "readers and lookup_deadline must be above 0"),
		require(s.System != Redis || s.Trainers == 1 && s.Readers == 1, "Redis runs only with one trainer, and one reader in each region"),
		require(s.WideShard >= 0, "wide_shard must be a number of plain hosts"),
		require(s.Shaper >= 1, "shaper must be at least 1"),
		require(s.Loss >= 0 && s.Loss < 1, "loss is a chance, such as 0.02"),
		require(s.Regions >= 1 && s.Regions <= len(regionNames), fmt.Sprintf("regions must be from 1 to %d", len(regionNames))),
		require(s.Origins >= 3 && s.Relays >= 2 && s.Shards >= 1, "there must be at least 3 origins, 2 relays and 1 shard"),
		require(s.System != Redis || s.Topology == Direct, "Redis runs only on direct links"),
		require(s.System != Redis || s.Precision.Kind() == precision.Exact, "Redis runs only with exact precision"),
		s.checkWidths())
}

func oneOf(field, value string, choices ...string) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s %q is unknown: use one of %s", field, value, strings.Join(choices, ", "))
}

// Size is a number of bytes, written like 512MB.
type Size int64

// UnmarshalText reads a size.
func (s *Size) UnmarshalText(text []byte) error {
	count, err := humanize.ParseBytes(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a size: write it like 512MB or 20GB", text)
	}
	*s = Size(count)
	return nil
}

func (s Size) String() string { return humanize.Bytes(uint64(s)) }

// Span is a length of model time, written like "30m". Written like "20s real" it
// is the same at every speed, as timeouts and the budget's window are.
type Span struct {
	Length time.Duration
	IsReal bool
}

// Model returns the span in model time.
func (s Span) Model(setting Setting) time.Duration {
	if s.IsReal {
		return setting.Model(s.Length)
	}
	return s.Length
}

// Real returns the span in real time.
func (s Span) Real(setting Setting) time.Duration { return setting.Real(s.Model(setting)) }

// UnmarshalText reads a span.
func (s *Span) UnmarshalText(text []byte) (err error) {
	length, isReal := strings.CutSuffix(string(text), " real")
	s.IsReal = isReal
	s.Length, err = time.ParseDuration(length)
	if err != nil || s.Length < 0 {
		return fmt.Errorf(`%q is not a length of time: write it like "30m" or "20s real"`, text)
	}
	return nil
}

// MarshalText writes a span as UnmarshalText reads it.
func (s Span) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s Span) String() string {
	if s.IsReal {
		return s.Length.String() + " real"
	}
	return s.Length.String()
}
