package wal

import (
	"syscall"
	"testing"

	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/knownbug"
)

// fewDescriptors is a folder as one process sees it, which may have only so many files open.
type fewDescriptors struct {
	disk.FS
	spare int
}

func (f *fewDescriptors) Open(name string) (disk.File, error)   { return f.take(f.FS.Open, name) }
func (f *fewDescriptors) Create(name string) (disk.File, error) { return f.take(f.FS.Create, name) }

func (f *fewDescriptors) take(open func(string) (disk.File, error), name string) (disk.File, error) {
	if f.spare == 0 {
		return nil, syscall.EMFILE
	}
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	f.spare--
	return countedFile{file, f}, nil
}

type countedFile struct {
	disk.File
	folder *fewDescriptors
}

func (f countedFile) Close() error {
	f.folder.spare++
	return f.File.Close()
}

// A node that is killed soon after each start takes no checkpoint, and so never trims its log.
func TestALogOpensAfterMoreRestartsThanItsProcessHasDescriptors(t *testing.T) {
	if knownbug.StillFails(t, "too many open files") {
		return
	}
	const descriptors = 32
	folder := disk.NewMemory()
	for start := range 2 * descriptors {
		log, _, err := Open(&fewDescriptors{folder, descriptors})
		if err == nil {
			err = log.Close()
		}
		if err != nil {
			t.Fatalf("start %d: %v", start+1, err)
		}
	}
}
