package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// NewFillable makes a folder on a tmpfs of its own, so that it can be filled.
// The tmpfs is attached nowhere: it is reached through this process's descriptor,
// and goes away with it. An fsync there costs nothing, so use it only where needed.
func NewFillable() (*Folder, error) {
	root, err := mount("tmpfs", nil)
	if err != nil {
		return nil, fmt.Errorf("a folder in memory, as for a full disk, needs a tmpfs and so root: %w", err)
	}
	return newOnVolume(root)
}

// mount mounts a file system nowhere, and returns a descriptor of its root. An option with no value is a flag.
func mount(kind string, options map[string]string) (root int, err error) {
	context, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer unix.Close(context)
	for name, value := range options {
		if value == "" {
			err = errors.Join(err, unix.FsconfigSetFlag(context, name))
		} else {
			err = errors.Join(err, unix.FsconfigSetString(context, name, value))
		}
	}
	if err := errors.Join(err, unix.FsconfigCreate(context)); err != nil {
		return 0, err
	}
	return unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, 0)
}

func newOnVolume(root int) (*Folder, error) {
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), root)
	folder, err := New(filepath.Join(path, "data"))
	folder.volume = os.NewFile(uintptr(root), path)
	return folder, err
}

// Fill shrinks the folder's volume to what it holds, so that the next write fails.
func (f *Folder) Fill() (undo func() error, err error) {
	if f.volume == nil || f.device != nil {
		return nil, errors.New("only a folder on a tmpfs of its own can be filled")
	}
	var space unix.Statfs_t
	for range 1000 { // the kernel refuses if the server has written more meanwhile
		err = unix.Statfs(f.Path, &space)
		if err != nil {
			return nil, err
		}
		err = f.resize(max(space.Blocks-space.Bfree, 1))
		if err == nil {
			return func() error { return f.resize(space.Blocks) }, nil
		}
	}
	return nil, fmt.Errorf("shrink a tmpfs: %w", err)
}

func (f *Folder) resize(blocks uint64) error {
	context, err := unix.Fspick(int(f.volume.Fd()), "", unix.FSPICK_CLOEXEC|unix.FSPICK_EMPTY_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(context)
	if err := unix.FsconfigSetString(context, "nr_blocks", strconv.FormatUint(blocks, 10)); err != nil {
		return err
	}
	return unix.FsconfigReconfigure(context)
}
