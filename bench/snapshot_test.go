package bench

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// BenchmarkSnapshot exports the reference model and imports it over itself. Then it drops the
// table, waits for every node to give back its memory and disk, and imports the model again.
func BenchmarkSnapshot(b *testing.B) {
	p := reference(b)
	p.regions, p.budget, p.speed = p.regions[:1], unlimited, 1
	c, program, folder := load(b, p), binary(b), b.TempDir()
	run := func(arguments ...string) (*os.ProcessState, error) {
		command := exec.Command(program, append(arguments, "--config", c.ConfigPath)...)
		if output, err := command.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%w: %s", err, output)
		}
		return command.ProcessState, nil
	}
	timed := func(name, verb string) {
		began := time.Now()
		state, err := run(verb, folder)
		must(b, err)
		b.ReportMetric(float64(p.bytes)/1e6/time.Since(began).Seconds(), name+"-MB/s")
		b.ReportMetric((state.UserTime()+state.SystemTime()).Seconds()*1e9/float64(p.bytes), name+"-cpu-s/GB")
		b.ReportMetric(float64(state.SysUsage().(*syscall.Rusage).Maxrss)/1e3, name+"-peak-MB")
	}
	timed("export", "export")
	timed("unchanged", "import")

	inUse, err := os.ReadFile(c.ConfigPath)
	must(b, err)
	must(b, os.WriteFile(c.ConfigPath, bytes.Replace(inUse, []byte("format:"), []byte("retired: true, format:"), 1), 0o600))
	await := func(arguments ...string) {
		must(b, c.Await(b.Context(), func() error { _, err := run(arguments...); return err }))
	}
	b.ReportMetric(c.usage(c.Processes()).resident/1e6, "resident-MB")
	await("drop", c.table, "--accept-data-loss")
	must(b, os.WriteFile(c.ConfigPath, inUse, 0o600))
	c.awaitEmptyDisks()
	b.ReportMetric(c.usage(c.Processes()).resident/1e6, "dropped-resident-MB")

	timed("import", "import")
	c.converge()
	b.ReportMetric(0, "ns/op")
}

// awaitEmptyDisks reports how long it takes until no data folder holds a tenth of the model.
func (c *cluster) awaitEmptyDisks() {
	began := time.Now()
	for _, node := range c.Processes() {
		must(c.b, c.Await(c.b.Context(), func() error {
			files, err := os.ReadDir(node.Data)
			size := int64(0)
			for _, file := range files {
				if info, err := file.Info(); err == nil { // or it has just been removed
					size += info.Size()
				}
			}
			if size > c.bytes/10 {
				return fmt.Errorf("%s keeps %d bytes on disk", node.Name, size)
			}
			return err
		}))
		c.b.Logf("%s's disk is free within %v", node.Name, time.Since(began).Round(time.Second))
	}
}
