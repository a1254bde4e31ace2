//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// flippedMark is put in a node's log in each life in which a bit was flipped.
const flippedMark = "--- a bit was flipped\n"

// An aim says which words of memory may be flipped.
type aim func(word uint64) bool

// anyWord spares zeros, since most of them are not in use.
func anyWord(word uint64) bool { return word != 0 }

// anyVersion finds rows' versions, frontiers, floors and marks, which are all microseconds of the last few minutes.
func anyVersion(word uint64) bool {
	return time.Since(time.UnixMicro(int64(word%era))).Abs() < 5*time.Minute && word < 4*era
}

// flips flips bits in running nodes, while cuts outlast the bound. A node may then crash, hang or refuse, but give no wrong answer.
// Once all have been restarted, they must be whole again.
func flips(at aim) func(*run) {
	return func(r *run) {
		faults := r.inBackground(func() { r.chaos(length*3/4, 8, []mischief{island, cutSiblings, isolate("origin"), cutLink}) })
		until := time.Now().Add(length * 3 / 4)
		ctx, cancel := context.WithCancel(r.ctx)
		var probes sync.WaitGroup
		for _, n := range r.find(anySite) {
			probes.Go(func() { r.endIfHung(ctx, n) })
		}
		for ; time.Until(until) > -r.layout.bound-3*second; time.Sleep(200 * time.Millisecond) {
			nodes := r.find(anySite)
			r.start(nodes...)
			if time.Now().Before(until) {
				r.flip(pick(r.random, nodes), r.random, at)
			}
		}
		cancel()
		probes.Wait()
		faults()
		r.kill(r.find(anySite)...)()
	}
}

// endIfHung kills a node that has not answered /readyz at all for some seconds since a flip, or a hung origin node would end the load.
func (r *run) endIfHung(ctx context.Context, n *node) {
	for heard := time.Now(); sleep(ctx, second/2); {
		p := n.alive()
		if why := readyz(n); why == "" || strings.HasPrefix(why, "503") || p == nil || !p.flipped.Load() {
			heard = time.Now()
		} else if time.Since(heard) > 4*second {
			r.fault("kill-hung", n, why)
			p.doomed.Store(true)
			p.cmd.Process.Kill()
		}
	}
}

// flip chooses a page first and then a word in it, so that the few numbers that describe a copy are not lost among its rows.
func (r *run) flip(n *node, random *rand.Rand, at aim) {
	p := n.alive()
	if p == nil {
		return
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", p.cmd.Process.Pid), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer memory.Close()
	pages, page := residentPages(p.cmd.Process.Pid), make([]byte, os.Getpagesize())
	for range min(len(pages), 1000) {
		address := pick(random, pages)
		if _, err := memory.ReadAt(page, address); err != nil {
			return
		}
		var fit []int
		for i := 0; i < len(page); i += 8 {
			if at(binary.NativeEndian.Uint64(page[i:])) {
				fit = append(fit, i)
			}
		}
		if len(fit) == 0 {
			continue
		}
		if !p.flipped.Swap(true) {
			log := get(os.OpenFile(filepath.Join(r.out, n.name+".log"), os.O_APPEND|os.O_WRONLY, 0))
			get(log.WriteString(flippedMark))
			must(log.Close())
		}
		// The byte is read again just before it is written, or a change in between would be undone.
		word, bit := pick(random, fit), random.IntN(64)
		target, address := page[word:word+8], address+int64(word)
		if _, err := memory.ReadAt(target, address); err != nil {
			return
		}
		if _, err := memory.WriteAt([]byte{target[bit/8] ^ 1<<(bit%8)}, address+int64(bit/8)); err == nil {
			r.fault("flip", n, fmt.Sprintf("bit %d of %d at %#x", bit, binary.NativeEndian.Uint64(target), address))
		}
		return
	}
}

// residentPages returns the addresses of a process's private, writable pages that are in memory.
func residentPages(process int) (pages []int64) {
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", process))
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", process))
	if err != nil {
		return nil
	}
	defer pagemap.Close()
	size := int64(os.Getpagesize())
	for line := range strings.Lines(string(mappings)) {
		var start, end int64
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &access); err != nil || access != "rw-p" {
			continue
		}
		entries := make([]byte, (end-start)/size*8)
		pagemap.ReadAt(entries, start/size*8) // What cannot be read counts as absent.
		for page := range (end - start) / size {
			if present := binary.NativeEndian.Uint64(entries[8*page:])>>63 == 1; present {
				pages = append(pages, start+page*size)
			}
		}
	}
	return pages
}
