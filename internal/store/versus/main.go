// Versus puts one storage engine through a host's life: a fill, a stream of
// changes merged by version, and lookups. journal/storage.md has its results.
//
//	go run . store|map|pebble|pebble-blind FOLDER
package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/larkfeed/freshet/internal/checkpoint"
	"github.com/larkfeed/freshet/internal/disk"
	"github.com/larkfeed/freshet/internal/row"
	"github.com/larkfeed/freshet/internal/store"
)

const (
	rows  = 4_000_000
	width = 256
	batch = 100
)

var table = row.NewTable("versus", row.FP16, width/2)

type engine interface {
	apply(keys []row.Key, version row.Version, value []byte)
	lookup(keys []row.Key, into []byte)
	save()
}

func main() {
	var e engine
	switch name, folder := os.Args[1], os.Args[2]; name {
	case "store":
		e = slabs{store.NewTable(table), must(disk.OS(folder))}
	case "map":
		e = goMap{}
	default:
		e = openPebble(folder, name == "pebble-blind")
	}
	value, into, source := make([]byte, width), make([]byte, batch*width), rand.NewChaCha8([32]byte{})
	version, next := row.Version(0), uint64(0)
	apply := func(keys []row.Key) {
		version++
		must(source.Read(value))
		e.apply(keys, version, value)
		if version%(rows/2/batch) == 0 && version >= rows/batch {
			e.save() // after the fill, and then whenever half the bytes have changed
		}
	}
	lookup := func(keys []row.Key) { e.lookup(keys, into) }
	measure("fill", rows, func() uint64 { next++; return next - 1 }, apply)
	measure("apply", 2*rows, func() uint64 { return rand.Uint64N(rows) }, apply)
	measure("warm up", rows, skewed, lookup)
	measure("lookup", rows, skewed, lookup)
}

// skewed draws rank i with a chance that falls as (i/rows + 0.00005)^-1.05.
func skewed() uint64 {
	const offset, power = 0.00005, -0.05
	low, high := math.Pow(offset, power), math.Pow(1+offset, power)
	return min(uint64(max(math.Pow(low+rand.Float64()*(high-low), 1/power)-offset, 0)*rows), rows-1)
}

func measure(phase string, count int, draw func() uint64, run func([]row.Key)) {
	keys := make([]row.Key, batch)
	pass := func(run func([]row.Key)) time.Duration {
		start := cpu()
		for range count / batch {
			for i := range keys {
				keys[i] = table.Key(draw())
			}
			run(keys)
		}
		return cpu() - start
	}
	written := proc("io", "wchar")
	spent := pass(run)
	spent -= pass(func([]row.Key) {}) // drawing the keys is not the engine's cost
	fmt.Printf("%-8s %6.0f ns of CPU a row, %5.2f bytes written a byte, resident %.3f times the rows\n", phase,
		float64(spent)/float64(count), (proc("io", "wchar")-written)/float64(count*width), proc("status", "VmRSS")*1024/(rows*width))
}

func cpu() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func proc(file, field string) float64 {
	match := regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/" + file)))
	return must(strconv.ParseFloat(string(match[1]), 64))
}

type slabs struct {
	*store.Table
	folder disk.FS
}

func (s slabs) apply(keys []row.Key, version row.Version, value []byte) {
	s.Prefetch(keys)
	for _, key := range keys {
		slot, found := s.Find(key)
		if !found {
			slot = s.Insert(key)
		}
		if s.Row(slot).Version < version {
			s.Set(slot, version, value)
		}
	}
}

func (s slabs) lookup(keys []row.Key, into []byte) {
	s.Prefetch(keys)
	for i, key := range keys {
		slot, _ := s.Find(key)
		copy(into[i*width:], s.Row(slot).Value)
	}
}

func (s slabs) save() {
	check(checkpoint.Write(s.folder, "rows", "versus", func(w io.Writer) error {
		var record []byte
		for slot := range s.Scan(0, math.MaxUint64) {
			r := s.Row(slot)
			record = binary.LittleEndian.AppendUint64(record[:0], uint64(r.Key))
			record = binary.LittleEndian.AppendUint64(record, uint64(r.Version))
			record = append(record, r.Value...)
			must(w.Write(record))
		}
		return nil
	}))
}

type goMap map[row.Key]mapped

type mapped struct {
	version row.Version
	value   []byte
}

func (m goMap) apply(keys []row.Key, version row.Version, value []byte) {
	for _, key := range keys {
		if old := m[key]; old.version < version {
			m[key] = mapped{version, append(old.value[:0], value...)}
		}
	}
}

func (m goMap) lookup(keys []row.Key, into []byte) {
	for i, key := range keys {
		copy(into[i*width:], m[key].value)
	}
}

func (goMap) save() {}

// tree is Pebble with all that a host could grant it: no log, no compression,
// Bloom filters, and a cache as large as the memory allowed. Blind, it does
// not even check versions.
type tree struct {
	*pebble.DB
	blind bool
}

func openPebble(folder string, blind bool) tree {
	options := &pebble.Options{
		DisableWAL: true, MemTableSize: 32 << 20, CacheSize: rows * width * 115 / 100, FormatMajorVersion: pebble.FormatNewest,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return tree{must(pebble.Open(folder, options)), blind}
}

func (t tree) get(key row.Key, into []byte) row.Version {
	record, closer, err := t.Get(binary.BigEndian.AppendUint64(nil, uint64(key)))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0
	}
	check(err)
	defer closer.Close()
	copy(into, record[8:])
	return row.Version(binary.LittleEndian.Uint64(record))
}

func (t tree) apply(keys []row.Key, version row.Version, value []byte) {
	writes := t.NewBatch()
	defer writes.Close()
	record := append(binary.LittleEndian.AppendUint64(nil, uint64(version)), value...)
	for _, key := range keys {
		if t.blind || t.get(key, nil) < version {
			check(writes.Set(binary.BigEndian.AppendUint64(nil, uint64(key)), record, nil))
		}
	}
	check(writes.Commit(pebble.NoSync))
}

func (t tree) lookup(keys []row.Key, into []byte) {
	for i, key := range keys {
		t.get(key, into[i*width:])
	}
}

func (t tree) save() { check(t.Flush()) }

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
