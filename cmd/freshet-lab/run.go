package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/larkfeed/freshet/lab/precision"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/stage"
)

// runCommand's pointers are nil unless the flag was given: the scenario has the defaults.
type runCommand struct {
	Scenario string `arg:"" help:"A name from 'freshet-lab list', or the path of a file."`
	Only     string `placeholder:"FAULT" help:"Run only the scenario's fault of this name, and skip the time of the others."`

	Workload     *string        `group:"Model" placeholder:"reference" help:"A workload's name, or the path of a file."`
	Size         *scenario.Size `group:"Model" placeholder:"512MB" help:"The model's size. At speed 10 a run needs about a core for each 32MB."`
	Speed        *float64       `group:"Model" placeholder:"10" help:"Model seconds in a real second."`
	Seed         *uint64        `group:"Model" placeholder:"1" help:"Decides the model, the traffic and the faults."`
	ReadRate     *float64       `group:"Model" placeholder:"N" xor:"reads" help:"Rows that a region looks up in a model second. The default is one for each 200 rows of the model."`
	RealReadRate *float64       `group:"Model" placeholder:"N" xor:"reads" help:"Rows that a region looks up in a real second."`
	JudgeOneIn   *int           `group:"Model" placeholder:"1" help:"Judge the answers for only one row in so many, and compare all rows at the end."`
	Trainers     *int           `group:"Model" placeholder:"1" help:"How many trainers share the rows, in a scenario that has publish_every."`
	PublishEvery *scenario.Span `group:"Model" placeholder:"'1s real'" help:"How often each trainer takes a step and publishes it."`
	WarmUp       *scenario.Span `group:"Model" placeholder:"30m" help:"Model time before measuring starts."`
	Measure      *scenario.Span `group:"Model" placeholder:"30m" help:"Model time measured."`
	Format       *string        `group:"Model" placeholder:"bf16" help:"Serve the same rows as fp32, fp16, bf16 or int8, on links of the same bits a second."`

	System    *string              `group:"System" placeholder:"freshet" help:"freshet, or redis for Redis replication."`
	Policy    *string              `group:"System" placeholder:"priority" help:"priority, oldest-first or top-k."`
	TopKEvery *scenario.Span       `group:"System" name:"top-k-every" placeholder:"10m" help:"Model time between the rounds of top-k."`
	TopKShare *float64             `group:"System" name:"top-k-share" placeholder:"0.05" help:"The part of all rows that a round of top-k sends."`
	Coding    *string              `group:"System" placeholder:"delta" help:"delta or raw."`
	Precision *precision.Precision `group:"System" placeholder:"exact" help:"exact, auto, or a step such as 2^-10. int8 tables stay exact."`
	Folders   *string              `group:"System" placeholder:"disk" help:"Where the servers keep their data: disk, which is under TMPDIR, or memory."`
	History   *scenario.Span       `group:"System" placeholder:"30m" help:"How far back Freshet can roll. 0 keeps no history."`
	// NoBound lets a peer that cannot hold the bound be measured, where its hosts would refuse. It gains no speed. It is off by default
	// because the bound is a promise. Turn it on for raw rows or top-k at the reference budget. See journal/a-fair-top-k.md.
	NoBound    *bool `group:"System" help:"Switch the staleness bound off, for a peer that cannot hold it."`
	Regions    *int  `group:"System" placeholder:"4" help:"How many regions there are."`
	Shards     *int  `group:"System" placeholder:"2" help:"How many shards each region has."`
	Partitions *int  `group:"System" placeholder:"24" help:"How many partitions the cluster has. In a mesh the default is a multiple of relays times regions."`
	Copies     *int  `group:"System" placeholder:"3" help:"How many hosts serve each shard in every region, its two relays included."`
	// DedicatedRelays has relays that answer no lookups. In one run of a thin mesh, before subleases, it gave a mean
	// staleness of 46 s against 51 s. It is off by default because it takes more machines than the layout that the documents recommend.
	// Turn it on to compare the layouts. See journal/a-relay-is-a-host.md.
	DedicatedRelays *bool  `group:"System" help:"Have relays that do not serve, and two hosts for each shard."`
	Freshet         string `group:"System" type:"existingfile" placeholder:"PATH" help:"A freshet program to test, in place of building one."`
	// NoTLS saves about a fifth of a small lookup's CPU. It is off by default because
	// real clusters pay that. Turn it on to measure what TLS costs. See journal/tls-within-the-budget.md.
	NoTLS       bool   `group:"System" name:"no-tls" help:"Do without TLS."`
	RedisServer string `group:"System" default:"redis-server" placeholder:"PATH" help:"The redis-server program."`

	Topology    *string        `group:"Network" placeholder:"direct" help:"direct, mesh or shared-egress."`
	BudgetScale *float64       `group:"Network" placeholder:"1" help:"Multiplies every budget."`
	RTT         *time.Duration `group:"Network" name:"rtt" placeholder:"80ms" help:"Each link's round trip, in real time."`
	Loss        *float64       `group:"Network" placeholder:"0.02" help:"The share of packets that each link loses, each way."`

	// JSON gives output that a program can parse. It is off by default because people read the text more easily. Turn it on in scripts.
	// Nothing was measured, and there is no journal entry.
	JSON bool   `help:"Print one JSON object on standard output, and the table on standard error."`
	Out  string `type:"path" placeholder:"DIR" help:"Where the report and the servers' logs go. The default is a new folder in out/lab."`
}

func (c *runCommand) Run(ctx context.Context) error {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	if c.Speed != nil {
		s.Speed = *c.Speed // KeepOnly needs it for times that are given as real
	}
	if c.Only != "" {
		if err := s.KeepOnly(c.Only); err != nil {
			return err
		}
	}
	c.override(&s.Setting)
	debug.SetGCPercent(garbagePercent(s.Setting))
	process.Precede()
	if c.Out == "" {
		c.Out = filepath.Join("out", "lab", fmt.Sprintf("%s-%s-%d", s.Name, time.Now().Format("20060102-150405"), os.Getpid()))
	}
	outcome, err := stage.Run(ctx, s, stage.Options{Freshet: c.Freshet, NoTLS: c.NoTLS, RedisServer: c.RedisServer, Out: c.Out, Progress: os.Stderr})
	if outcome == nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "charts:", filepath.Join(c.Out, "report.html"))
	if c.JSON {
		err = errors.Join(err, outcome.WriteTable(os.Stderr), outcome.WriteJSON(os.Stdout))
	} else {
		err = errors.Join(err, outcome.WriteTable(os.Stdout))
	}
	if !outcome.Passed() {
		err = errors.Join(err, fmt.Errorf("%s did not pass: the servers' logs are in %s", s.Name, filepath.Join(c.Out, "logs")))
	}
	return err
}

// garbagePercent is low because most of the heap is the model, which is never garbage.
// The servers of a large model need the memory more than the lab does.
//
// It is higher with many clients, since every collection goes through all their goroutines' stacks. See journal/a-cheaper-lab.md.
func garbagePercent(s scenario.Setting) int {
	percent := 50
	if s.Size > 1e9 {
		percent = 20
	}
	if s.Trainers > 1 || s.Readers > 1 {
		percent *= 4
	}
	return percent
}

func (c *runCommand) override(s *scenario.Setting) {
	assign(&s.Workload, c.Workload)
	assign(&s.Size, c.Size)
	assign(&s.Speed, c.Speed)
	assign(&s.Seed, c.Seed)
	if c.ReadRate != nil || c.RealReadRate != nil {
		s.ReadRate, s.RealReadRate = 0, 0
	}
	assign(&s.ReadRate, c.ReadRate)
	assign(&s.RealReadRate, c.RealReadRate)
	assign(&s.JudgeOneIn, c.JudgeOneIn)
	assign(&s.Trainers, c.Trainers)
	assign(&s.PublishEvery, c.PublishEvery)
	assign(&s.Folders, c.Folders)
	assign(&s.WarmUp, c.WarmUp)
	assign(&s.Measure, c.Measure)
	assign(&s.System, c.System)
	assign(&s.Policy, c.Policy)
	assign(&s.TopKEvery, c.TopKEvery)
	assign(&s.TopKShare, c.TopKShare)
	assign(&s.Coding, c.Coding)
	assign(&s.Precision, c.Precision)
	assign(&s.Format, c.Format)
	assign(&s.NoBound, c.NoBound)
	if c.History != nil {
		s.History = c.History
	}
	assign(&s.Regions, c.Regions)
	assign(&s.Shards, c.Shards)
	assign(&s.DedicatedRelays, c.DedicatedRelays)
	assign(&s.Partitions, c.Partitions)
	assign(&s.Topology, c.Topology)
	assign(&s.BudgetScale, c.BudgetScale)
	assign(&s.RoundTrip, c.RTT)
	assign(&s.Loss, c.Loss)
	if c.Copies != nil {
		s.Copies = map[string]int{}
		for _, region := range s.RegionNames() {
			s.Copies[region] = *c.Copies
		}
	}
}

func assign[T any](field, flag *T) {
	if flag != nil {
		*field = *flag
	}
}
