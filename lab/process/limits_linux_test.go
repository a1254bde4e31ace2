package process

import (
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/lab/network"
)

func startBusyLoop(t *testing.T, cores Cores) *Process {
	loop := &Process{Machine: network.Here("", ""), Command: []string{"sh", "-c", "while :; do :; done"}, Cores: cores, LogPath: filepath.Join(t.TempDir(), "log")}
	if err := loop.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Kill)
	return loop
}

func TestAConfinedServerStartsOnItsCoresEveryTime(t *testing.T) {
	all, err := OwnCores()
	if err != nil {
		t.Fatal(err)
	}
	loop := startBusyLoop(t, all[len(all)-1:])
	for range 2 {
		var allowed unix.CPUSet
		if err := unix.SchedGetaffinity(loop.ID(), &allowed); err != nil || allowed.Count() != 1 || !allowed.IsSet(loop.Cores[0]) {
			t.Errorf("it may use %d cores, want only core %d: %v", allowed.Count(), loop.Cores[0], err)
		}
		loop.Kill()
		if err := loop.Start(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALimitOnCPUHoldsAndLeavesNothingBehind(t *testing.T) {
	loop := startBusyLoop(t, nil)
	home, err := cpuGroupOf(loop.ID())
	if err != nil || unix.Access(home, unix.W_OK) != nil {
		t.Skip("a limit on CPU needs root, and the cpu controller of cgroups version 1")
	}
	undo, err := loop.LimitCPU(0.05)
	if err != nil {
		t.Fatal(err)
	}
	group, _ := cpuGroupOf(loop.ID())
	before, began := loop.Usage().CPU, time.Now()
	time.Sleep(time.Second)
	if cores := float64(loop.Usage().CPU-before) / float64(time.Since(began)); cores > 0.09 {
		t.Errorf("it used %.2f cores under a limit of 0.05", cores)
	}
	if err := undo(); err != nil {
		t.Fatal(err)
	}
	if now, _ := cpuGroupOf(loop.ID()); now != home || unix.Access(group, unix.F_OK) == nil {
		t.Errorf("it is in %s, want it back in %s, and %s gone", now, home, group)
	}
}
