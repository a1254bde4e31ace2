package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// fillReusing makes steps in segments of uneven sizes, so that some are shorter than the spares that they get, and some longer.
func fillReusing(folder disk.FS) (acknowledged uint64, reused int) {
	log, _, err := Open(folder)
	if err != nil {
		return 0, 0
	}
	for _, steps := range []int{12, 13, 14, 2, 3, 16, 5, 1} {
		if log.spareBytes > 0 {
			reused++
		}
		for range steps {
			if step(log, acknowledged+1) != nil {
				return acknowledged, reused
			}
			acknowledged++
		}
		segment, err := log.Rotate()
		if err != nil || log.Trim(segment-1) != nil {
			break
		}
	}
	return acknowledged, reused
}

func TestPowerLossAmongReusedSegmentsLeavesJustWhatWasWritten(t *testing.T) {
	if _, reused := fillReusing(disk.NewMemory()); reused < 3 {
		t.Fatalf("only %d segments were reused", reused)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for point, reached := 0, true; reached; point++ {
		folder, countdown := disk.NewMemory(), point
		folder.Inject(func(disk.Operation, string) error {
			if countdown--; countdown < 0 {
				return errors.New("power is off")
			}
			return nil
		})
		acknowledged, _ := fillReusing(folder)
		reached = countdown < 0
		for range 5 {
			after := folder.Crash(random)
			if remains, err := ReadStopped(after); err != nil || remains.Damage != nil {
				t.Fatalf("power loss at change %d left %+v: %v", point, remains, err)
			}
			for range 2 { // the second start finds what the first has made of the log
				log, contents := open(t, after)
				if steps := check(t, log, contents); steps != acknowledged && steps != acknowledged+1 {
					t.Fatalf("power loss at change %d left %d steps of %d", point, steps, acknowledged)
				}
				if names, _ := after.List(); slices.ContainsFunc(names, isSpare) {
					t.Fatalf("a spare has outlived its run: %v", names)
				}
				after = after.Crash(random)
			}
		}
	}
}

func TestALogThatStopsGrowingGivesItsSparesBack(t *testing.T) {
	folder := disk.NewMemory()
	_, log := fill(folder)
	for range 3 {
		segment, err := log.Rotate()
		if err := errors.Join(err, log.Trim(segment)); err != nil {
			t.Fatal(err)
		}
	}
	const capacity = 1 << 20
	folder.SetCapacity(capacity)
	if free, _ := folder.Free(); capacity-free > 200 {
		t.Errorf("a log of no entries takes %d bytes", capacity-free)
	}
}

func TestAFullSegmentIsFollowedByAnother(t *testing.T) {
	folder := disk.NewMemory()
	steps, log := fill(folder)
	before := log.segment
	log.fullAt = log.size
	if err := step(log, steps+1); err != nil || log.segment != before+1 {
		t.Fatalf("segment %d was followed by %d: %v", before, log.segment, err)
	}
	if log, contents := open(t, folder); check(t, log, contents) != steps+1 {
		t.Error("steps were lost")
	}
}

// BenchmarkAppend writes a log of 256 to 512 MB under TMPDIR, which it trims as a node does.
func BenchmarkAppend(b *testing.B) {
	folder, err := disk.OS(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	log, contents, err := Open(folder)
	if err != nil {
		b.Fatal(err)
	}
	defer log.Close()
	data, keep, index := make([]byte, 256<<10), contents.Segment, uint64(0)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		index++
		if _, err := log.Append([]Write{{Entries: []*raftpb.Entry{{Index: &index, Data: data}}}}); err != nil {
			b.Fatal(err)
		}
		if index%1024 == 0 {
			segment, err := log.Rotate()
			if err := errors.Join(err, log.Trim(keep)); err != nil {
				b.Fatal(err)
			}
			keep = segment
		}
	}
}
