package folder

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// sweep waits until the lab closes its end of a pipe, or dies, and removes the
// folder. It tries twice, since the servers of a dead lab may still be writing.
const sweep = `read -r _; rm -rf "$0" 2>/dev/null || { sleep 2; rm -rf "$0"; }`

// Scratch makes a temporary folder that goes away even if this process is killed.
func Scratch() (path string, remove func() error, err error) { return ScratchIn("") }

// ScratchIn is Scratch inside a given folder.
func ScratchIn(parent string) (path string, remove func() error, err error) {
	path, err = os.MkdirTemp(parent, "freshet-lab-")
	if err != nil {
		return "", nil, err
	}
	sweeper := exec.Command("sh", "-c", sweep, path)
	sweeper.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // out of reach of a Ctrl-C
	pipe, err := sweeper.StdinPipe()
	if err == nil {
		err = sweeper.Start()
	}
	if err != nil {
		return "", nil, errors.Join(fmt.Errorf("start the sweeper of %s: %w", path, err), os.Remove(path))
	}
	return path, func() error { return errors.Join(pipe.Close(), sweeper.Wait()) }, nil
}
