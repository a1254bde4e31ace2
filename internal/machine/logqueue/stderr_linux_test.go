package logqueue

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The child logs far more than the kernel holds for the reader, and then panics.
func TestAPanicEndsAProcessWhoseReaderHasStalledAndASoundReaderMissesNothing(t *testing.T) {
	lines := bytes.Repeat([]byte("a line\n"), 1<<20)
	if reader := os.Getenv("LOGQUEUE_READER"); reader != "" {
		queue := New(Stderr(), nil)
		_, _ = queue.Write(lines)
		if reader == "sound" {
			queue.Flush(time.Minute)
		}
		time.Sleep(100 * time.Millisecond)
		go panic("planted")
		select {}
	}
	for name, connect := range map[string]func(ends *[2]int) error{
		"pipe": func(ends *[2]int) error { return unix.Pipe2(ends[:], unix.O_CLOEXEC) },
		"socket": func(ends *[2]int) (err error) {
			*ends, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			return err
		},
	} {
		for _, reader := range []string{"stalled", "sound"} {
			var ends [2]int
			if err := connect(&ends); err != nil {
				t.Fatal(err)
			}
			in, out := os.NewFile(uintptr(ends[0]), name), os.NewFile(uintptr(ends[1]), name)
			defer in.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			child := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
			child.Env, child.Stderr = append(os.Environ(), "LOGQUEUE_READER="+reader), out
			if err := child.Start(); err != nil {
				t.Fatal(err)
			}
			out.Close()
			if reader == "sound" {
				if got, _ := io.ReadAll(in); !bytes.HasPrefix(got, lines) {
					t.Errorf("the reader of a %s got %d of %d bytes", name, len(got), len(lines))
				}
			}
			if err := child.Wait(); child.ProcessState.ExitCode() != 2 {
				t.Errorf("with a %s reader of a %s, the panic did not end the process: %v", reader, name, err)
			}
		}
	}
}
