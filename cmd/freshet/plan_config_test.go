package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/larkfeed/freshet/internal/node/config"
)

func runPlan(t *testing.T, file, arguments string) error {
	t.Helper()
	command, err := kong.Must(&commandLine{}, parserOptions(t.Context())...).Parse(append(strings.Fields("plan --budget 10Gbps "+arguments), "--write", file))
	if err != nil {
		t.Fatal(err)
	}
	return command.Run()
}

func TestPlanWritesAConfigurationThatFitsTheModel(t *testing.T) {
	type shape struct{ groups, partitions, origins, relays, links, capacityGB int }
	for arguments, want := range map[string]shape{
		"--size 1GB --churn 6% --regions 1":                                           {6, 24, 3, 2, 1, 4},
		"--size 1GB --churn 6% --format int8 --links 4":                               {6, 24, 3, 2, 10, 4},
		"--size 100GB --churn 1%":                                                     {72, 72, 3, 2, 4, 327},
		"--size 100GB --churn 1% --shards 8":                                          {72, 72, 3, 16, 4, 327},
		"--size 500GB --churn 6% --regions 3 --links 3":                               {96, 96, 5, 16, 6, 625},
		"--size 10GB --churn 0.1% --cores 8 --memory 16GB --dimension 8":              {48, 48, 29, 2, 4, 13},
		"--size 3TB --churn 6% --skew 1.05 --head 0.005% --drift 6% --precision auto": {480, 480, 28, 60, 4, 3800},
	} {
		file := filepath.Join(t.TempDir(), "freshet.yaml")
		if err := runPlan(t, file, arguments); err != nil {
			t.Fatalf("%s: %v", arguments, err)
		}
		cluster, err := config.Load(file)
		if err != nil {
			t.Fatalf("%s: %v", arguments, err)
		}
		// The configuration has a link for each direction.
		if got := (shape{cluster.Groups, cluster.Partitions, len(cluster.Origin.Nodes), len(cluster.Regions[0].Relays), len(cluster.Links) / 2, int(cluster.Origin.Capacity / 1e9)}); got != want {
			t.Errorf("%s: got %+v, want %+v", arguments, got, want)
		}
		if advice := cluster.Advice(); len(advice) > 0 {
			t.Errorf("%s: freshet check says %v", arguments, advice)
		}
		if err := runPlan(t, file, arguments); err == nil || !strings.Contains(err.Error(), "name another file") {
			t.Errorf("%s, over its own file: %v", arguments, err)
		}
	}
	if err := runPlan(t, filepath.Join(t.TempDir(), "freshet.yaml"), "--size 100TB --churn 6%"); err == nil || !strings.Contains(err.Error(), "several") {
		t.Errorf("100 TB: %v", err)
	}
}

func TestPlanWritesTheSteeringThatItPredicted(t *testing.T) {
	file := filepath.Join(t.TempDir(), "freshet.yaml")
	if err := runPlan(t, file, "--size 1GB --churn 6% --drift 6% --max-step 2^-12 --waiting-weight 2.5"); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(file)
	if err != nil || !strings.Contains(string(text), "precision: auto, max_step: 2^-12}") || !strings.Contains(string(text), "waiting_weight: 2.5") {
		t.Errorf("%v: %s", err, text)
	}
}

func TestANeedIsNeverRoundedDown(t *testing.T) {
	for bytes, want := range map[float64]string{1.041e9: "1.05 GB", 999.2e6: "1 GB", 768e9: "768 GB", 10.41e12: "10.5 TB", 1e9: "1 GB"} {
		if got := atLeast(bytes); got != want {
			t.Errorf("%g bytes are written as %s, want %s", bytes, got, want)
		}
	}
}
