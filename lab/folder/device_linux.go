package folder

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

// throttles is where version 1 of cgroups keeps the limits of the root group. Those bind the kernel's own
// writes too, such as the journal's. A limit names one device, so it touches nothing else on the machine.
const throttles = "/sys/fs/cgroup/blkio/blkio.throttle."

// These are EXT4_IOC_SHUTDOWN, and its flag to write neither data nor the journal first.
const (
	shutDown     = 0x8004587d
	withoutFlush = 2
)

// detachTimeout is how long the kernel may take to let go of a device.
const detachTimeout = time.Minute

var errNoDevice = errors.New("only a folder on a device of its own can be slowed, or lose power")

// device is a loop device over a sparse file that has no name, so that the file goes away with this process.
type device struct {
	number int
	file   *os.File
}

// NewOnDevice makes a folder on an ext4 file system with a block device of its own, so that it can be slowed
// and can lose power. What is written to it takes room in the scratch folder's file system.
func NewOnDevice(scratch string, bytes int64) (*Folder, error) {
	d, err := newDevice(scratch, bytes)
	if err != nil {
		return nil, fmt.Errorf("a slow disk and a loss of power need root, loop devices and mkfs.ext4: %w", err)
	}
	root, err := d.mount()
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	folder, err := newOnVolume(root)
	folder.device = d
	if err := errors.Join(err, folder.onVolume(unix.Syncfs)); err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}

func newDevice(scratch string, bytes int64) (*device, error) {
	image, err := os.CreateTemp(scratch, "disk-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(image.Name())
	defer image.Close()
	if err := image.Truncate(bytes); err != nil {
		return nil, err
	}
	format := exec.Command("mkfs.ext4", "-q", "-T", "largefile", "-J", "size=32", "-E", "lazy_itable_init,lazy_journal_init", image.Name())
	if output, err := format.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, output)
	}
	// The device is a new one, so that a limit which a killed lab leaves on it meets none of the machine's own.
	const anyNumber = -1
	d := &device{}
	d.number, err = controlLoops(unix.LOOP_CTL_ADD, anyNumber)
	if err != nil {
		return nil, err
	}
	d.file, err = os.OpenFile(d.path(), os.O_RDWR, 0)
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	config := unix.LoopConfig{Fd: uint32(image.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
	if err := unix.IoctlLoopConfigure(int(d.file.Fd()), &config); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

func controlLoops(request uintptr, number int) (int, error) {
	control, err := os.Open("/dev/loop-control")
	if err != nil {
		return 0, err
	}
	defer control.Close()
	result, _, errno := unix.Syscall(unix.SYS_IOCTL, control.Fd(), request, uintptr(number))
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

func (d *device) path() string { return fmt.Sprintf("/dev/loop%d", d.number) }

// mount has deleted files give their room back to the scratch folder.
func (d *device) mount() (root int, err error) {
	root, err = mount("ext4", map[string]string{"source": d.path(), "discard": "", "noinit_itable": ""})
	if err != nil {
		return 0, fmt.Errorf("mount %s: %w", d.path(), err)
	}
	return root, nil
}

func (d *device) close() error {
	if d.file != nil {
		if err := d.file.Close(); err != nil {
			return err
		}
	}
	return whileBusy(func() error {
		_, err := controlLoops(unix.LOOP_CTL_REMOVE, d.number)
		return err
	})
}

// whileBusy repeats a call for as long as a device is busy. A child that is being
// started holds all of this process's descriptors for a moment, and with them its mounts.
func whileBusy(call func() error) error {
	deadline := time.Now().Add(detachTimeout)
	for {
		err := call()
		if !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// limit sets the device's writes in a second. Zero is no limit.
func (d *device) limit(bytes, writes int64) error {
	var stat unix.Stat_t
	if err := unix.Fstat(int(d.file.Fd()), &stat); err != nil {
		return err
	}
	for name, value := range map[string]int64{"write_bps_device": bytes, "write_iops_device": writes} {
		rule := fmt.Sprintf("%d:%d %d", unix.Major(uint64(stat.Rdev)), unix.Minor(uint64(stat.Rdev)), value)
		if err := os.WriteFile(throttles+name, []byte(rule), 0); err != nil {
			return fmt.Errorf("a slow disk needs the blkio controller of cgroups version 1: %w", err)
		}
	}
	return nil
}

// Throttle limits the bytes and the writes that the folder's disk takes in a second. The server may be running.
func (f *Folder) Throttle(bytes, writes int64) (undo func() error, err error) {
	if f.device == nil {
		return nil, errNoDevice
	}
	return func() error { return f.device.limit(0, 0) }, f.device.limit(bytes, writes)
}

// CutPower stops the file system dead: what it has not yet written never reaches the disk.
// Freeze the server first, or it sees errors that a machine without power would not.
func (f *Folder) CutPower() error {
	if f.device == nil {
		return errNoDevice
	}
	return f.onVolume(func(root int) error { return unix.IoctlSetPointerInt(root, shutDown, withoutFlush) })
}

// RestorePower mounts the disk again, at the same path, which replays its journal. The server must have ended.
func (f *Folder) RestorePower() error {
	// The path names a descriptor. Another file keeps that number taken while the old mount goes away.
	number := int(f.volume.Fd())
	if err := unix.Dup3(int(f.device.file.Fd()), number, unix.O_CLOEXEC); err != nil {
		return err
	}
	err := whileBusy(func() error {
		alone, err := os.OpenFile(f.device.path(), os.O_RDONLY|os.O_EXCL, 0)
		if err != nil {
			return err
		}
		return alone.Close()
	})
	if err != nil {
		return fmt.Errorf("wait for %s to be unmounted: %w", f.device.path(), err)
	}
	return whileBusy(func() error {
		root, err := f.device.mount()
		if err != nil {
			return err
		}
		return errors.Join(unix.Dup3(root, number, unix.O_CLOEXEC), unix.Close(root))
	})
}

// onVolume makes a call on the root of the folder's file system.
func (f *Folder) onVolume(call func(root int) error) error {
	root, err := os.Open(f.volume.Name())
	if err != nil {
		return err
	}
	return errors.Join(call(int(root.Fd())), root.Close())
}
