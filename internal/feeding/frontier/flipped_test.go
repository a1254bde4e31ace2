package frontier

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestAFlippedMarkProvesNothing(t *testing.T) {
	const count = 8
	for flip := range count * 128 {
		var sound, damaged Timeline
		for i := 1; i <= count; i++ {
			mark := Mark{Version: row.Version(100 * i), AsOf: time.Duration(i) * time.Second}
			sound.Add(mark)
			damaged.Add(mark)
		}
		if mark, bit := &damaged.marks[flip/128], flip%128; bit < 64 {
			mark.Version ^= 1 << bit
		} else {
			mark.AsOf ^= 1 << (bit - 64)
		}
		for frontier := row.Version(0); frontier < 1000; frontier += 25 {
			if got, most := damaged.AsOf(frontier), sound.AsOf(frontier); got > most {
				t.Fatalf("after flip %d, frontier %d is dated %v, and not %v", flip, frontier, got, most)
			}
		}
		for _, mark := range damaged.After(Never) {
			if !slices.Contains(sound.marks, mark) {
				t.Fatalf("after flip %d, %v would be passed on", flip, mark)
			}
		}
		damaged.Add(Mark{Version: 1000, AsOf: time.Minute})
		if len(damaged.marks) != count || damaged.AsOf(1000) != time.Minute {
			t.Fatalf("after flip %d and a new mark, the marks are %v", flip, damaged.marks)
		}
	}
}

func TestAFlippedFloorLetsNoFrontierPassARow(t *testing.T) {
	flips := map[string]func(f *Floors, at, bit int){
		"version": func(f *Floors, at, bit int) { f.lowest[at].version[0] ^= 1 << bit },
		"counter": func(f *Floors, at, bit int) { f.lowest[at].counter ^= 1 << (bit % 2) },
		"count":   func(f *Floors, at, bit int) { f.counts[at][0] ^= 1 << bit },
	}
	for name, flip := range flips {
		for place := range 4 * 32 {
			var floors Floors
			var counters []Counter
			for i := range 12 {
				counters = append(counters, floors.Add(row.Version(100+100*(i/3))))
			}
			flip(&floors, place/32, place%32)
			for i, counter := range counters {
				if got, most := floors.Lowest(1<<40), row.Version(100+100*(i/3)); got > most {
					t.Fatalf("after flip %d in a %s, the frontier is %d, and a row waits at %d", place, name, got, most)
				}
				floors.Remove(counter)
			}
			if got := floors.Lowest(1 << 40); got != 1<<40 && !floors.Damaged() {
				t.Fatalf("after flip %d in a %s, the frontier stays at %d, unnoticed", place, name, got)
			}
		}
	}
}
