// Command mutants plants bugs in Freshet, one at a time, and checks that a test catches each.
// Run it with `make mutants`. README.md says how to add one.
package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"
)

// coresForAMutant are enough for a test that runs a cluster, without the race detector.
const coresForAMutant = 2

type options struct {
	Names []string `arg:"" optional:"" help:"Plant only the mutants whose names have one of these in them, such as budget/ or disk-sync."`
	Jobs  int      `default:"${jobs}" help:"How many to try at once."`
	Part  string   `default:"1/1" help:"Try only one part of them, such as 2/4. Mutants with the same test are in the same part."`
	Skip  []string `type:"existingfile" help:"Leave out those that these outputs of earlier runs call caught."`
	// Verbose shows that a test failed for the planted reason. It is off by default because the output is long. Turn it on when writing
	// a mutant. Nothing was measured. See journal/planted-bugs.md.
	Verbose bool `short:"v" help:"Print how each test failed."`
}

func main() {
	var o options
	parsed := kong.Parse(&o,
		kong.Name("mutants"), kong.Description("Plant bugs, one at a time, and check that a test catches each."),
		kong.Vars{"jobs": fmt.Sprint(max(runtime.GOMAXPROCS(0)/coresForAMutant, 1))})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root, err := os.Getwd()
	parsed.FatalIfErrorf(err)
	parsed.FatalIfErrorf(o.run(ctx, root, os.Stdout))
}

// run tries the chosen mutants, and returns an error unless each is caught.
func (o options) run(ctx context.Context, root string, out io.Writer) error {
	mutants, err := o.choose(root)
	if err != nil {
		return err
	}
	if mutants, err = partOf(mutants, cmp.Or(o.Part, "1/1")); err != nil {
		return err
	}
	if mutants, err = withoutCaught(mutants, o.Skip); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "freshet-mutants-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)

	todo := make(chan mutant, len(mutants))
	controls := map[test]*control{}
	for _, m := range mutants {
		todo <- m
		controls[m.test] = new(control)
	}
	close(todo)
	report := &report{out: out, verbose: o.Verbose}
	var trials errgroup.Group
	for range min(max(o.Jobs, 1), len(mutants)) {
		trials.Go(func() error {
			w, err := newWorkspace(ctx, root, scratch)
			if err != nil {
				return err
			}
			for m := range todo {
				output, err := w.checkCatches(m)
				if err == nil {
					err = controls[m.test].check(w, m.test)
				}
				if ctx.Err() != nil {
					return ctx.Err()
				}
				report.add(m, output, err)
			}
			return nil
		})
	}
	if err := trials.Wait(); err != nil {
		return err
	}
	return report.conclude()
}

// control is the run of a test without a bug. There is one, however many mutants name the test.
type control struct {
	once sync.Once
	err  error
}

func (c *control) check(w workspace, t test) error {
	c.once.Do(func() { c.err = w.checkPasses(t) })
	return c.err
}

func (o options) choose(root string) ([]mutant, error) {
	all, err := load(root)
	if err != nil || len(o.Names) == 0 {
		return all, err
	}
	for _, name := range o.Names {
		if !slices.ContainsFunc(all, func(m mutant) bool { return strings.Contains(m.name, name) }) {
			return nil, fmt.Errorf("no mutant has %q in its name: see mutants/bugs", name)
		}
	}
	return slices.DeleteFunc(all, func(m mutant) bool {
		return !slices.ContainsFunc(o.Names, func(name string) bool { return strings.Contains(m.name, name) })
	}), nil
}

// partOf deals the mutants out by their tests, so that each test is run without a bug in only one part.
func partOf(mutants []mutant, part string) ([]mutant, error) {
	var number, parts int
	if _, err := fmt.Sscanf(part, "%d/%d", &number, &parts); err != nil || number < 1 || number > parts {
		return nil, fmt.Errorf("there is no part %q: give one such as 2/4", part)
	}
	partOfTest, sizes := map[test]int{}, make([]int, parts)
	var chosen []mutant
	for _, m := range mutants {
		if _, dealt := partOfTest[m.test]; !dealt {
			partOfTest[m.test] = slices.Index(sizes, slices.Min(sizes))
		}
		if sizes[partOfTest[m.test]]++; partOfTest[m.test] == number-1 {
			chosen = append(chosen, m)
		}
	}
	return chosen, nil
}

// withoutCaught leaves out the mutants that earlier reports call caught.
func withoutCaught(mutants []mutant, reports []string) ([]mutant, error) {
	for _, report := range reports {
		text, err := os.ReadFile(report)
		if err != nil {
			return nil, err
		}
		mutants = slices.DeleteFunc(mutants, func(m mutant) bool { return strings.Contains("\n"+string(text), "\ncaught  "+m.name+" ") })
	}
	return mutants, nil
}

// report prints results as they come.
type report struct {
	out     io.Writer
	verbose bool

	mu             sync.Mutex
	caught, wiring int
	notCaught      []string
}

func (r *report) add(m mutant, output string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.notCaught = append(r.notCaught, m.name)
		fmt.Fprintf(r.out, "FAIL    %s: %s\n        %v\n", m.name, m.bug, err)
		return
	}
	r.caught++
	if m.inWiring() {
		r.wiring++
	}
	fmt.Fprintf(r.out, "caught  %-52s %s\n", m.name, m.test)
	if r.verbose {
		fmt.Fprintln(r.out, output)
	}
}

func (r *report) conclude() error {
	fmt.Fprintf(r.out, "\n%d of %d mutants were caught, %d of them in the wiring.\n", r.caught, r.caught+len(r.notCaught), r.wiring)
	if len(r.notCaught) > 0 {
		slices.Sort(r.notCaught)
		return fmt.Errorf("not caught: %s", strings.Join(r.notCaught, " "))
	}
	return nil
}
