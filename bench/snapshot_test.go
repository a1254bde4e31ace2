package bench

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// BenchmarkSnapshot exports the reference model and imports it over itself. Then it drops the
// table, waits for every node to give back its memory and disk, and imports the model again.
func BenchmarkSnapshot(b *testing.B) {
	p := reference(b)
	p.regions, p.budget, p.speed = p.regions[:1], unlimited, 1
	c, program, folder := load(b, p), freshet(b), b.TempDir()
	command := func(arguments ...string) *exec.Cmd {
		return exec.Command(program, append(arguments, "--config", c.ConfigPath)...)
	}
	timed := func(name, verb string) {
		tool, began := command(verb, folder), time.Now()
		peak := runWatched(b, tool)
		b.ReportMetric(float64(p.bytes)/1e6/time.Since(began).Seconds(), name+"-MB/s")
		b.ReportMetric((tool.ProcessState.UserTime()+tool.ProcessState.SystemTime()).Seconds()*1e9/float64(p.bytes), name+"-cpu-s/GB")
		b.ReportMetric(float64(peak)/1e6, name+"-peak-MB")
	}
	timed("export", "export")
	timed("unchanged", "import")

	inUse, err := os.ReadFile(c.ConfigPath)
	must(b, err)
	must(b, os.WriteFile(c.ConfigPath, bytes.Replace(inUse, []byte("format:"), []byte("retired: true, format:"), 1), 0o600))
	b.ReportMetric(c.usage(c.Processes()).resident/1e6, "resident-MB")
	must(b, c.Await(b.Context(), func() error { return command("drop", c.table, "--accept-data-loss").Run() }))
	must(b, os.WriteFile(c.ConfigPath, inUse, 0o600))
	c.awaitEmptyDisks()
	b.ReportMetric(c.usage(c.Processes()).resident/1e6, "dropped-resident-MB")

	timed("import", "import")
	c.converge()
	b.ReportMetric(0, "ns/op")
}

// runWatched returns a command's peak memory. The figure that Wait gives would be its parent's, from before the exec.
func runWatched(b *testing.B, command *exec.Cmd) (peak uint64) {
	command.Stderr = os.Stderr
	must(b, command.Start())
	process, err := procfs.NewProc(command.Process.Pid)
	must(b, err)
	for ; ; time.Sleep(20 * time.Millisecond) {
		status, err := process.NewStatus()
		if err != nil || status.VmHWM == 0 { // it has exited
			must(b, command.Wait())
			return peak
		}
		peak = status.VmHWM
	}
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
	}
	c.b.ReportMetric(time.Since(began).Seconds(), "disks-free-s")
}
