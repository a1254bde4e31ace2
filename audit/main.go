//go:build linux

// Audit checks Freshet's promises from outside. It records what clients send and get back while
// nodes fail under load, and then checks the record. See README.md.
package main

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Exit statuses.
const (
	held     = 0
	broken   = 1 // a promise was broken
	unusable = 2 // the audit itself could not run
)

// These flags are passed on to each sandbox as they are.
var known, changes, checkout, interpreter, earlier string

var resuming bool

func main() {
	flags := flag.NewFlagSet("audit", flag.ExitOnError)
	seed := flags.Uint64("seed", rand.Uint64N(1e6), "chooses the layout, the workload and the faults")
	rounds := flags.Int("rounds", 1, "how many seeds to play, counting up from --seed")
	jobs := flags.Int("jobs", max(1, runtime.NumCPU()/2), "how many clusters to run side by side")
	out := flags.String("out", filepath.Join(os.TempDir(), "freshet-audit"), "where logs and records are kept")
	freshet := flags.String("freshet", "freshet", "the program under audit")
	// --known lets a run show new breaches while an old bug is open. It is empty by default because every breach is a bug. Use it only
	// to look past one, never for a verdict. Nothing was measured, and there is no journal entry.
	flags.StringVar(&known, "known", "", "checkers, with commas between, whose breaches fail no run")
	flags.StringVar(&changes, "layout", "", "changes to the layout that the seed chose, such as shards=2,budget=200000,mesh=0,bound=60")
	flags.StringVar(&checkout, "checkout", ".", "the source of that program, and of its Python client")
	flags.StringVar(&interpreter, "python", "", "a Python that has the client's dependencies (default CHECKOUT/.venv/bin/python)")
	flags.StringVar(&earlier, "earlier", "", "the program from which the scenario upgrade begins (default one built from "+previousVersion+")")
	// --resume saves playing a long list again after an interruption. It is off by default because a report does not say which program
	// it is of. Give it only with the same checkout and flags. Nothing was measured, and there is no journal entry.
	flags.BoolVar(&resuming, "resume", false, "take the verdict of each scenario and seed that has one in --out, and play only the others")
	row := flags.String("row", "", "with a record, print the story of this TABLE/ID")
	// --plant shows why a false entry was missed, without a new run. It is off by default because a record is mostly checked again for its
	// own breaches. Give it with the record of the scenario planted. Nothing was measured, and there is no journal entry.
	plant := flags.Bool("plant", false, "with a record in which all held, plant the false entries in it")
	// --inside is how the audit calls itself, and gains a person nothing. It is off by default because a run would then change the
	// machine's own network. Never give it by hand. Nothing was measured, and there is no journal entry.
	inside := flags.Bool("inside", false, "play one scenario, in namespaces that are already private")
	if len(os.Args) < 2 {
		fatal("give a scenario, all, list, or a record.gz to check again")
	}
	what := os.Args[1]
	flags.Parse(os.Args[2:])
	interpreter = cmp.Or(interpreter, filepath.Join(checkout, ".venv", "bin", "python"))

	switch {
	case what == "list":
		for _, s := range scenarios {
			fmt.Printf("%-20s %s\n", s.name, s.about)
		}
	case *row != "":
		loadRecord(what).printRow(os.Stdout, *row)
	case *plant:
		os.Exit(plantAll(loadRecord(what)))
	case strings.HasSuffix(what, ".gz"):
		os.Exit(check(loadRecord(what)).print(os.Stdout))
	case *inside:
		os.Exit(play(choose(what)[0], *seed, *freshet, *out))
	default:
		os.Exit(playAll(choose(what), *seed, *rounds, *jobs, *freshet, *out))
	}
}

func choose(names string) (chosen []scenario) {
	if names == "all" {
		return scenarios
	}
	for name := range strings.SplitSeq(names, ",") {
		i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })
		if i < 0 {
			fatal("there is no scenario %q: try list", name)
		}
		chosen = append(chosen, scenarios[i])
	}
	return chosen
}

// playAll plays each scenario in a sandbox of its own, and returns the exit status.
func playAll(chosen []scenario, seed uint64, rounds, jobs int, freshet, out string) int {
	if slices.ContainsFunc(chosen, func(s scenario) bool { return s.clocks }) {
		buildWithSteppedClock(freshet + "-stepped")
	}
	if earlier == "" && slices.ContainsFunc(chosen, func(s scenario) bool { return s.upgrades }) {
		earlier = freshet + "-previous"
		buildPreviousVersion(earlier)
	}
	fmt.Printf("seed %d: %d runs, %d at a time, kept in %s\n", seed, len(chosen)*rounds, jobs, out)
	var (
		mu       sync.Mutex
		running  sync.WaitGroup
		slots    = make(chan struct{}, jobs)
		worst    = held
		failures []string
	)
	note := func(s scenario, seed uint64, report []byte, status int) {
		mu.Lock()
		defer mu.Unlock()
		fmt.Printf("\n%s", report)
		if status != held {
			failures = append(failures, fmt.Sprintf("%s --seed %d (exit %d)", s.name, seed, status))
			worst = max(worst, status)
		}
	}
	for round := range uint64(rounds) {
		for _, s := range chosen {
			if status, found := earlierVerdict(s, seed+round, out); resuming && found {
				note(s, seed+round, fmt.Appendf(nil, "== %s --seed %d was played before, with exit %d\n", s.name, seed+round, status), status)
				continue
			}
			taken := min(s.clusters(), jobs)
			for range taken {
				slots <- struct{}{}
			}
			running.Go(func() {
				report, status := sandbox(s, seed+round, freshet, out)
				for range taken {
					<-slots
				}
				note(s, seed+round, report, status)
			})
			time.Sleep(time.Second) // Starting a cluster is the busiest part of a run.
		}
	}
	running.Wait()
	fmt.Printf("\n%d of %d runs failed\n", len(failures), len(chosen)*rounds)
	for _, f := range failures {
		fmt.Println("  " + f)
	}
	return worst
}

// earlierVerdict returns the worst verdict of a run that out has. One that was interrupted or could not do its job has none.
func earlierVerdict(s scenario, seed uint64, out string) (status int, found bool) {
	for _, path := range get(filepath.Glob(filepath.Join(out, fmt.Sprintf("%s-%d-*", s.name, seed), "report.txt"))) {
		for _, verdict := range []int{held, broken} {
			if strings.HasPrefix(lastLine(path), fmt.Sprintf("exit %d ", verdict)) {
				status, found = max(status, verdict), true
			}
		}
	}
	return status, found
}

// previousVersion is the last commit in the table of docs/upgrade.md.
const previousVersion = "cce6a6c3"

// buildPreviousVersion needs the checkout's history.
func buildPreviousVersion(program string) {
	source := get(os.MkdirTemp("", "freshet-previous-"))
	defer os.RemoveAll(source)
	shell("git -C %q archive %s | tar -x -C %q; go build -C %[3]q -buildvcs=false -o %q ./cmd/freshet",
		checkout, previousVersion, source, get(filepath.Abs(program)))
}

// sandbox plays one scenario as the first process of new network, mount and process
// namespaces. So however it ends, its nodes, links and disks end with it.
func sandbox(s scenario, seed uint64, freshet, out string) (report []byte, status int) {
	runtime.LockOSThread() // Pdeathsig follows the thread.
	defer runtime.UnlockOSThread()
	must(os.MkdirAll(out, 0o755))
	if s.clocks {
		freshet += "-stepped"
	}
	dir := get(filepath.Abs(get(os.MkdirTemp(out, fmt.Sprintf("%s-%d-", s.name, seed)))))
	var output bytes.Buffer
	fmt.Fprintf(&output, "== %s --seed %d %s (%s)\n", s.name, seed, changes, filepath.Base(dir))
	cmd := exec.Command(get(os.Executable()), s.name, "--inside", "--seed", fmt.Sprint(seed), "--freshet", freshet, "--out", dir, "--known", known, "--layout", changes,
		"--checkout", checkout, "--python", interpreter, "--earlier", earlier)
	cmd.Stdout, cmd.Stderr = &output, &output
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWNET | syscall.CLONE_NEWPID,
		Unshareflags: syscall.CLONE_NEWNS,
		Pdeathsig:    syscall.SIGKILL,
	}
	if err := cmd.Start(); err != nil {
		fatal("cannot make namespaces, which needs root: %v", err)
	}
	began := time.Now()
	watchdog := time.AfterFunc(20*time.Minute, func() { cmd.Process.Kill() })
	defer watchdog.Stop()
	cmd.Wait()
	if status = cmd.ProcessState.ExitCode(); status != held && status != broken {
		status = unusable
	}
	took, busy := time.Since(began), cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()
	fmt.Fprintf(&output, "exit %d after %.0f s, on %.1f cores\n", status, took.Seconds(), busy.Seconds()/took.Seconds())
	must(os.WriteFile(filepath.Join(dir, "report.txt"), output.Bytes(), 0o644))
	return output.Bytes(), status
}

func fatal(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "the audit cannot go on: "+format+"\n", args...)
	os.Exit(unusable)
}

func must(err error) {
	if err != nil {
		fatal("%v", err)
	}
}

func get[T any](value T, err error) T {
	must(err)
	return value
}

// shell runs commands that must succeed.
func shell(format string, args ...any) {
	script := fmt.Sprintf(format, args...)
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		fatal("%s: %v: %s", script, err, output)
	}
}
