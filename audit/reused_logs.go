//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
	"time"
)

// reusedLogs cuts the power while the origin writes over old files of its log.
// A node does so only once it has logged hundreds of megabytes since its start, which takes a flood.
func reusedLogs(r *run) {
	defer r.flood(75, 25*time.Millisecond)()
	for _, count := range []int{1, 3, 2, 3} {
		nodes := shuffled(r.random, r.origins())[:count]
		if !r.awaitReuse(nodes[0]) {
			return
		}
		time.Sleep(between(r.random, 0, 1.5))
		hold(between(r.random, 0, 2), r.powerOff(nodes...))
		r.awaitReady("P28", limit, r.origins()...)
	}
}

// awaitReuse returns just after a spare file has become a part of a node's log.
func (r *run) awaitReuse(n *node) bool {
	files := func(pattern string) (found []os.FileInfo) {
		for _, path := range get(filepath.Glob(filepath.Join(r.folder(n), pattern))) {
			if info, err := os.Stat(path); err == nil {
				found = append(found, info)
			}
		}
		return found
	}
	var spares []os.FileInfo
	return r.await(n.name+" reuses a file of its log", "P28", limit, func() string {
		for _, segment := range files("log-*") {
			if slices.ContainsFunc(spares, func(spare os.FileInfo) bool { return os.SameFile(spare, segment) }) {
				return ""
			}
		}
		spares = files("spare-log-*")
		return "it has not"
	})
}
