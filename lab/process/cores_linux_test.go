package process

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/larkfeed/freshet/lab/network"
)

func TestTheLabComesBeforeItsServers(t *testing.T) {
	Precede()
	if priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0); 20-priority == usual {
		t.Skip("this process may not raise its priority")
	}
	server := &Process{Machine: network.Here("", ""), Command: []string{"sleep", "600"}, LogPath: filepath.Join(t.TempDir(), "log")}
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	defer server.Kill()
	if lab, its := niceness(t, os.Getpid()), niceness(t, server.current.command.Process.Pid); its != usual || lab >= its {
		t.Errorf("the lab's niceness is %d and its server's %d, want the server at %d and the lab below", lab, its, usual)
	}
}

func niceness(t *testing.T, id int) int {
	process, err := procfs.NewProc(id)
	if err != nil {
		t.Fatal(err)
	}
	stat, err := process.Stat()
	if err != nil {
		t.Fatal(err)
	}
	return stat.Nice
}
