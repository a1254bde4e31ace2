package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

func open(t *testing.T, folder disk.FS) (*Log, Contents) {
	t.Helper()
	log, contents, err := Open(folder)
	if err != nil {
		t.Fatal(err)
	}
	return log, contents
}

func data(group int, index uint64) []byte {
	return bytes.Repeat([]byte{byte(group), byte(index)}, int(index%4)*150)
}

// step appends one entry to each of two groups.
func step(log *Log, index uint64) error {
	var writes []Write
	for group := range 2 {
		w := Write{Group: group, State: State{Term: 1, Commit: index}}
		w.Entries = []*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: data(group, index)}}
		if index == 1 {
			w.Bootstrap = fmt.Append(nil, "bootstrap ", group)
		}
		writes = append(writes, w)
	}
	_, err := log.Append(writes)
	return err
}

// fill makes steps in three segments, and returns how many were acknowledged.
func fill(folder disk.FS) (acknowledged uint64, _ *Log) {
	log, _, err := Open(folder)
	for ; err == nil && acknowledged < 6; acknowledged++ {
		if acknowledged == 2 || acknowledged == 4 {
			_, _ = log.Rotate() // the next step fails too
		}
		if step(log, acknowledged+1) != nil {
			break
		}
	}
	return acknowledged, log
}

// check returns how many steps a log holds, and fails unless each is whole.
func check(t *testing.T, log *Log, contents Contents) uint64 {
	t.Helper()
	if contents.Damage != nil {
		t.Fatalf("a sound log was taken for damaged: %v", contents.Damage)
	}
	if len(contents.Groups) == 0 {
		return 0
	}
	steps := contents.Groups[0].State.Commit
	for group := range 2 {
		g := contents.Groups[group]
		if string(g.Bootstrap) != fmt.Sprint("bootstrap ", group) || g.Entries[len(g.Entries)-1].Index != steps {
			t.Fatalf("after %d steps group %d is %+v", steps, group, g)
		}
		for _, e := range g.Entries {
			if got, err := log.Read(e); err != nil || !bytes.Equal(got, data(group, e.Index)) {
				t.Fatalf("entry %d of group %d: %v", e.Index, group, err)
			}
		}
	}
	return steps
}

func TestPowerLossAtAnyPointKeepsAllThatWasAcknowledged(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for point, reached := 0, true; reached; point++ {
		folder, countdown := disk.NewMemory(), point
		folder.Inject(func(disk.Operation, string) error {
			if countdown--; countdown < 0 {
				return errors.New("power is off")
			}
			return nil
		})
		acknowledged, _ := fill(folder)
		reached = countdown < 0
		for range 30 {
			log, contents := open(t, folder.Crash(random))
			if steps := check(t, log, contents); steps < acknowledged {
				t.Fatalf("power loss at change %d left %d of %d steps", point, steps, acknowledged)
			}
		}
	}
}

func TestEveryFlippedByteIsDamageOrHarmless(t *testing.T) {
	whole := disk.NewMemory()
	steps, log := fill(whole)
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	names, _ := whole.List()
	for _, name := range names {
		file, _ := whole.Open(name)
		size, _ := file.Size()
		for at := range uint64(size) {
			folder := whole.Clone()
			folder.FlipBit(name, 8*at+at%8)
			log, contents := open(t, folder)
			if kept, _ := folder.List(); contents.Damage != nil && !slices.Contains(kept, damagedPrefix+name) {
				t.Fatalf("%s was not kept: %v", name, kept)
			}
			if contents.Damage == nil && check(t, log, contents) != steps {
				t.Fatalf("a flip at byte %d of %s passed for a shorter log", at, name)
			}
		}
	}
}

// Each failed start used to leave a segment with a name that was not durable.
func TestStartsOnAFullDiskThenPowerLossAreNotDamage(t *testing.T) {
	folder := disk.NewMemory()
	steps, _ := fill(folder)
	folder.SetCapacity(0)
	for range 5 {
		if _, _, err := Open(folder); err == nil {
			t.Fatal("the log opened on a full disk")
		}
	}
	folder.SetCapacity(math.MaxInt64)
	for seed := range uint64(50) {
		if log, contents := open(t, folder.Crash(rand.New(rand.NewPCG(seed, 1)))); check(t, log, contents) != steps {
			t.Fatal("steps were lost")
		}
	}
}

func TestAFailedFsyncIsFinalAndTheNextStartRepairsIt(t *testing.T) {
	for seed := range uint64(20) {
		folder := disk.NewMemory()
		steps, log := fill(folder)
		folder.Inject(func(operation disk.Operation, _ string) error {
			if operation == disk.Sync {
				return errors.New("input/output error")
			}
			return nil
		})
		first := step(log, steps+1)
		if folder.Inject(nil); first == nil || step(log, steps+2) == nil {
			t.Fatal("a write was acknowledged during or after a failed fsync")
		}
		log, contents := open(t, folder)
		found := check(t, log, contents)
		if log, contents = open(t, folder.Crash(rand.New(rand.NewPCG(seed, 1)))); check(t, log, contents) != found {
			t.Fatal("what a start found in the page cache did not survive power loss")
		}
	}
}

func TestTrimmingKeepsBootstrapsAndStates(t *testing.T) {
	folder := disk.NewMemory()
	steps, log := fill(folder)
	if err := log.Trim(3); err != nil {
		t.Fatal(err)
	}
	log, contents := open(t, folder)
	if check(t, log, contents) != steps || contents.Groups[1].Entries[0].Index != 5 {
		t.Errorf("got %+v, want steps 5 and 6", contents.Groups[1])
	}
}

// FuzzOpen gives the directory good checksums too, or hardly any input would reach its parser.
func FuzzOpen(f *testing.F) {
	folder := disk.NewMemory()
	fill(folder)
	file, _ := folder.Open(segmentName(1))
	segment, _ := io.ReadAll(file)
	f.Add(segment, []byte{})
	f.Add([]byte{}, record{action: newBootstrap, bootstrap: []byte("x"), entries: []Entry{{Index: 3}}}.appendTo(nil))
	f.Fuzz(func(t *testing.T, raw, directory []byte) {
		front := make([]byte, headerBytes)
		header{directoryBytes: uint32(len(directory)), directoryChecksum: Checksum(directory)}.put(front, 1, int64(len(raw)))
		folder := disk.NewMemory()
		file, _ := folder.Create(segmentName(1))
		_, _ = file.Write(slices.Concat(raw, front, directory))
		open(t, folder)
	})
}

func TestALogThatHasLostItsNewestSegmentsIsDamaged(t *testing.T) {
	for name, lose := range map[string]func(disk.FS){
		"the last":     func(folder disk.FS) { _ = folder.Remove(segmentName(3)) },
		"the last two": func(folder disk.FS) { _, _ = folder.Remove(segmentName(3)), folder.Remove(segmentName(2)) },
		"its contents": func(folder disk.FS) { _, _ = folder.Create(segmentName(3)) },
	} {
		folder := disk.NewMemory()
		fill(folder)
		lose(folder)
		if _, contents := open(t, folder); !errors.Is(contents.Damage, disk.ErrDamaged) {
			t.Errorf("a log that lost %s passed for a shorter one", name)
		}
	}
}
