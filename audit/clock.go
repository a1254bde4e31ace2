//go:build linux

package main

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// Linux has no namespace for the wall clock. So the scenarios that step it run a freshet whose source is the checkout's,
// and whose time.Now adds the seconds in a mapped file. Monotonic and boot clocks stay as they are, as in a real step.
const steppedClock = `
var clockStep = new(int64)

func init() {
	if name, ok := syscall.Getenv("AUDIT_CLOCK"); ok {
		file, _ := syscall.Open(name, syscall.O_RDONLY, 0)
		memory, _ := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		clockStep = (*int64)(unsafe.Pointer(&memory[0]))
	}
}
`

// buildWithSteppedClock builds that program.
func buildWithSteppedClock(program string) {
	root := strings.TrimSpace(string(get(exec.Command("go", "-C", checkout, "env", "GOROOT").Output())))
	original := filepath.Join(root, "src", "time", "time.go")
	source := string(get(os.ReadFile(original)))
	for _, edit := range [][2]string{
		{"func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n", "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n\tsec += *clockStep\n"},
		{"\npackage time\n", "\npackage time\n\nimport \"syscall\"\nimport \"unsafe\"\n"},
	} {
		if !strings.Contains(source, edit[0]) {
			fatal("%s has changed, so clock.go must change too", original)
		}
		source = strings.Replace(source, edit[0], edit[1], 1)
	}
	must(os.WriteFile(program+".time", []byte(source+steppedClock), 0o644))
	must(os.WriteFile(program+".json", get(json.Marshal(map[string]any{"Replace": map[string]string{original: program + ".time"}})), 0o644))
	shell("go build -C %s -overlay %s.json -o %[2]s ./cmd/freshet", checkout, program)
}

func (r *run) clock(n *node) string { return r.path(n.name + ".clock") }

// stepClock sets a node's wall clock off by some time, until the next step. It lasts through restarts.
func (r *run) stepClock(n *node, off time.Duration) {
	r.fault("clock-step", n, off)
	file := get(os.OpenFile(r.clock(n), os.O_WRONLY, 0))
	defer file.Close()
	get(file.Write(binary.NativeEndian.AppendUint64(nil, uint64(off/time.Second))))
}
