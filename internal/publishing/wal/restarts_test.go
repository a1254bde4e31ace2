package wal

import (
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/storage/disk"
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

func TestEntriesOfMoreRunsThanThereAreDescriptorsAreRead(t *testing.T) {
	const descriptors, runs = 8, 30
	folder := &fewDescriptors{disk.NewMemory(), descriptors}
	check := func(stored *Group, count int, read func(Entry) ([]byte, error)) {
		t.Helper()
		for i := range count {
			if data, err := read(stored.Entries[i]); err != nil || len(data) != 1 || data[0] != byte(i) {
				t.Fatalf("entry %d of %d is %v: %v", i+1, count, data, err)
			}
		}
	}
	for run := range runs {
		log, contents, err := Open(folder)
		if err != nil {
			t.Fatalf("start %d: %v", run+1, err)
		}
		check(contents.Groups[0], run, log.Read)
		entry := &raftpb.Entry{Index: new(uint64(run + 1)), Term: new(uint64(1)), Data: []byte{byte(run)}}
		if _, err := log.Append([]Write{{Entries: []*raftpb.Entry{entry}}}); err != nil {
			t.Fatal(err)
		}
		if err := log.Close(); err != nil {
			t.Fatal(err)
		}
	}
	remains, err := ReadStopped(folder)
	if err != nil {
		t.Fatal(err)
	}
	check(remains.Groups[0], runs, remains.Read)
}
