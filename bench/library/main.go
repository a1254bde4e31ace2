// Library times the Go reader for run.py, as c/timing.cc does libfreshet.
// It prints the median and the 99th percentile of a lookup, and the CPU time of one, in microseconds.
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/larkfeed/freshet/client"
)

const rows, width = 100_000, 256

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func cpuTime() time.Duration {
	var used syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func main() {
	count, lookups := must(strconv.Atoi(os.Args[3])), must(strconv.Atoi(os.Args[4]))
	reader := must(client.NewReader(context.Background(), strings.Split(os.Args[1], ","), must(client.TLS(os.Args[2]))))
	ids := make([]uint64, count)
	into := client.Buffers{Values: make([]byte, count*width), Versions: make([]uint64, count), Found: make([]bool, count)}
	var times []time.Duration
	var cpu time.Duration
	for i := range lookups + lookups/10 {
		if i == lookups/10 {
			times, cpu = nil, cpuTime()
		}
		for at := range ids {
			ids[at] = rand.Uint64N(rows)
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		must(0, reader.Live().LookupInto(ctx, []client.Query{{Table: "items", IDs: ids}}, into))
		cancel()
		times = append(times, time.Since(began))
		for at, id := range ids {
			if !into.Found[at] || math.Float32frombits(binary.LittleEndian.Uint32(into.Values[at*width:])) != float32(id) {
				log.Fatal("a row is wrong")
			}
		}
	}
	cpu = cpuTime() - cpu
	slices.Sort(times)
	fmt.Println(times[lookups/2].Microseconds(), times[lookups*99/100].Microseconds(), cpu.Microseconds()/int64(lookups))
}
