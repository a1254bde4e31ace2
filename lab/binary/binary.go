// Package binary builds the program under test, if need be with a wall clock
// that the lab can move.
//
// Linux has one wall clock for all processes: time namespaces shift only the
// monotonic clocks. So the lab builds the unchanged program against a standard
// library whose time.Now adds an offset, which it maps from a file. That moves
// the clock for every line of Go in the process, libraries included, and leaves
// the monotonic reading alone, as setting a real clock would.
package binary

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// Freshet is the main package of the program under test.
const Freshet = "github.com/larkfeed/freshet/cmd/freshet"

const clockVariable = "FRESHET_LAB_CLOCK"

// The line of the standard library that reads the clocks, and what is added to its package.
const (
	reading = "\tsec, nsec, mono := runtimeNow()\n"
	shifted = reading + "\tsec += atomic.LoadInt64(wallOffset)\n"
	offset  = `
var wallOffset = new(int64)

func init() {
	if path, set := syscall.Getenv("` + clockVariable + `"); set {
		file, _ := syscall.Open(path, syscall.O_RDONLY, 0)
		mapped, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		if err != nil {
			panic("cannot map the lab's clock: " + err.Error())
		}
		wallOffset = (*int64)(unsafe.Pointer(&mapped[0]))
	}
}
`
	imports = "\npackage time\n\nimport (\n\t\"sync/atomic\"\n\t\"syscall\"\n\t\"unsafe\"\n)\n"
)

// Build compiles a main package into a folder, and returns the program's path.
func Build(ctx context.Context, mainPackage, folder string, movableClock bool) (string, error) {
	program := filepath.Join(folder, filepath.Base(mainPackage))
	arguments := []string{"build", "-o", program}
	if movableClock {
		overlay, err := writeOverlay(ctx, folder)
		if err != nil {
			return "", fmt.Errorf("prepare a movable clock: %w", err)
		}
		defer os.RemoveAll(filepath.Dir(overlay))
		arguments = append(arguments, "-overlay", overlay)
	}
	build := exec.CommandContext(ctx, "go", append(arguments, mainPackage)...)
	build.Env = append(os.Environ(), "CGO_ENABLED=0") // as `make build` does
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%srun the lab inside the repository, or pass a program with --freshet", mainPackage, err, output)
	}
	return program, nil
}

func writeOverlay(ctx context.Context, folder string) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	original := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	source, err := os.ReadFile(original)
	if err != nil {
		return "", err
	}
	if bytes.Count(source, []byte(reading)) != 1 {
		return "", fmt.Errorf("%s has changed: teach lab/binary where time.Now reads the clock", original)
	}
	text := strings.NewReplacer(reading, shifted, "\npackage time\n", imports).Replace(string(source)) + offset
	folder, err = os.MkdirTemp(folder, "overlay")
	if err != nil {
		return "", err
	}
	patched, overlay := filepath.Join(folder, "time.go"), filepath.Join(folder, "overlay.json")
	index, err := json.Marshal(map[string]any{"Replace": map[string]string{original: patched}})
	return overlay, errors.Join(err, os.WriteFile(patched, []byte(text), 0o644), os.WriteFile(overlay, index, 0o644))
}

// HasMovableClock reports whether a program was built to obey a [Clock].
func HasMovableClock(program string) (bool, error) {
	contents, err := os.ReadFile(program)
	return bytes.Contains(contents, []byte(clockVariable)), err
}

// Clock is the file that holds one process's offset from the true wall clock.
type Clock string

// Environment returns the variable that makes a process obey the clock.
func (c Clock) Environment() string { return clockVariable + "=" + string(c) }

// Set moves the clock, at once. Call it before the process first starts.
func (c Clock) Set(offset time.Duration) error {
	file, err := os.OpenFile(string(c), os.O_WRONLY|os.O_CREATE, 0o644) // not truncated: it may be mapped
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close())
}
