package network

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// The counters are read by a copy of this program, at real-time priority. In the
// lab's own process, a busy scheduler or collector leaves gaps in which a burst could hide.

// watcherName is the name under which a program becomes that copy.
const watcherName = "freshet-lab-watcher"

// pipeBytes lets the watcher run on for many seconds while the lab is held up.
const pipeBytes = 1 << 20

// firstInherited is the descriptor of a child's first extra file.
const firstInherited = 3

func init() {
	if os.Args[0] == watcherName {
		fmt.Fprintln(os.Stderr, "stopped reading the links' counters:", serveReadings())
		os.Exit(1)
	}
}

// watchOrder tells the watcher what to read.
type watchOrder struct {
	Every   time.Duration
	Epoch   time.Duration // on the monotonic clock
	Sites   []string      // in the order of the namespaces that it inherits
	Devices map[Link]int
}

func monotonic() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // fails only for an unknown clock
	return time.Duration(reading.Nano())
}

func (s *sites) Watch(ctx context.Context, epoch time.Time, every time.Duration, record func(Reading)) error {
	order := watchOrder{Every: every, Epoch: monotonic() - time.Since(epoch), Devices: s.devices}
	watcher := exec.CommandContext(ctx, "/proc/self/exe")
	watcher.Args, watcher.Env, watcher.Stderr = []string{watcherName}, []string{"GOMAXPROCS=1", "GOGC=1000"}, os.Stderr
	watcher.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	for name, site := range s.byName {
		descriptor, err := unix.FcntlInt(uintptr(site.file), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return err
		}
		file := os.NewFile(uintptr(descriptor), name)
		defer file.Close()
		order.Sites, watcher.ExtraFiles = append(order.Sites, name), append(watcher.ExtraFiles, file)
	}
	input, inputErr := watcher.StdinPipe()
	output, outputErr := watcher.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, watcher.Start()); err != nil {
		return fmt.Errorf("start to watch the links: %w", err)
	}
	err := gob.NewEncoder(input).Encode(order)
	for readings := gob.NewDecoder(output); err == nil; {
		var reading Reading
		err = readings.Decode(&reading)
		if err == nil {
			record(reading)
		}
	}
	err = errors.Join(err, output.Close(), watcher.Wait())
	if ctx.Err() == nil {
		return fmt.Errorf("watch the links: %w", err)
	}
	return nil
}

// serveReadings is the watcher. It returns only on an error.
func serveReadings() error {
	var order watchOrder
	if err := gob.NewDecoder(os.Stdin).Decode(&order); err != nil {
		return err
	}
	_, _ = unix.FcntlInt(os.Stdout.Fd(), unix.F_SETPIPE_SZ, pipeBytes) // the usual size works too
	routers := map[string]*netlink.Handle{}
	for i, name := range order.Sites {
		handle, err := netlink.NewHandleAt(netns.NsHandle(firstInherited+i), unix.NETLINK_ROUTE)
		if err != nil {
			return err
		}
		routers[name] = handle
	}
	readings := gob.NewEncoder(os.Stdout)
	hurry()
	for pause := unix.NsecToTimespec(int64(order.Every)); ; _ = unix.Nanosleep(&pause, nil) {
		before := monotonic() - order.Epoch
		counters, err := readCounters(routers, order.Devices)
		if err == nil {
			err = readings.Encode(Reading{Before: before, After: monotonic() - order.Epoch, Counters: counters})
		}
		if err != nil {
			return err
		}
	}
}

// hurry puts all this process's threads ahead of ordinary ones. Where that is not
// allowed, the readings show any gaps that come of it.
func hurry() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0)
		}
	}
}
