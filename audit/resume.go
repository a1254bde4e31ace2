//go:build linux

package main

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// onlyEmptied matches the warning of an origin that has heard every relay after a cold start, and names those that could tell it nothing.
var onlyEmptied = regexp.MustCompile(`backup\. Nothing can be learned from the empty or damaged folders of (.*?)( and \d+ more)?\. `)

// resumeWhenAsked is the operator of docs/recovery.md. It vouches for the origin only while that is on its newest folders, and only
// in place of relays whose folders a fault has harmed. Any other wait must end by itself, or the run reports a hang.
func (r *run) resumeWhenAsked() {
	isUnharmed := func(name string) bool {
		return !slices.ContainsFunc(r.find(anySite, "relay"), func(n *node) bool {
			return cmp.Or(n.alias, n.name) == name && (n.folderHarmed.Load() || n.alias != "")
		})
	}
	for sleep(r.ctx, second) {
		for _, w := range r.status().GetWarnings() {
			match := onlyEmptied.FindStringSubmatch(w.Text)
			if match != nil && !r.onBackup.Load() && !slices.ContainsFunc(strings.Split(match[1], ", "), isUnharmed) {
				r.command(10*second, "resume") // If it fails, status asks again.
			}
		}
	}
}

var resumeLine = regexp.MustCompile(`resumed on an operator's word.* group=(\d+) `)

// loggedResumes returns the group of each resume that an origin node has logged, in all its lives.
func (r *run) loggedResumes(n *node) (groups []int) {
	log, _ := os.ReadFile(filepath.Join(r.out, n.name+".log"))
	for _, match := range resumeLine.FindAllSubmatch(log, -1) {
		groups = append(groups, get(strconv.Atoi(string(match[1]))))
	}
	return groups
}

// resumer is what one origin node did during one `freshet resume`.
type resumer struct {
	groups         []int // Those that it logged as resumed.
	ended, started bool  // What became of its process.
}

// watchResume is called as that command begins. The function that it returns is called at its end.
func (r *run) watchResume() func() []resumer {
	nodes := r.origins()
	lives, logged := make([]*process, len(nodes)), make([]int, len(nodes))
	for i, n := range nodes {
		lives[i], logged[i] = n.alive(), len(r.loggedResumes(n))
	}
	return func() (resumers []resumer) {
		for i, n := range nodes {
			life := n.alive()
			resumers = append(resumers, resumer{r.loggedResumes(n)[logged[i]:], lives[i] != nil && life != lives[i], life != nil && life != lives[i]})
		}
		return resumers
	}
}

// furtherResumes returns how many eras beyond the first one command may have begun in a group.
// The command asks again if its word is lost with a leader, or with a member that restarts. Otherwise a second era is a breach.
func furtherResumes(resumers []resumer, group int) int {
	logged, unlogged, leaders, restarts := 0, 0, 0, false
	for _, node := range resumers {
		own := count(node.groups, func(g int) bool { return g == group })
		logged, leaders, restarts = logged+own, leaders+min(own, 1), restarts || node.ended || node.started
		if own == 0 && node.ended { // It may have been killed between its entry and its line.
			unlogged++
		}
	}
	if logged == 0 || leaders == 1 && !restarts {
		return 0
	}
	return logged + unlogged - 1
}
