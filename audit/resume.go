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

var resumeLine = regexp.MustCompile(`resumed on an operator's word.* group=(\d+) .*version=(\d+)\n`)

type loggedResume struct{ group, era int }

// loggedResumes returns those that an origin node has logged, in all its lives.
func (r *run) loggedResumes(n *node) (resumes []loggedResume) {
	log, _ := os.ReadFile(filepath.Join(r.out, n.name+".log"))
	for _, match := range resumeLine.FindAllSubmatch(log, -1) {
		resumes = append(resumes, loggedResume{get(strconv.Atoi(string(match[1]))), int(get(strconv.ParseUint(string(match[2]), 10, 64)) / era)})
	}
	return resumes
}

var electionLine, startLine = regexp.MustCompile(` msg=leading group=(\d+) `), regexp.MustCompile(` msg=started `)

// loggedUpsets returns how often an origin node has started, and the group of each election that it has won.
func (r *run) loggedUpsets(n *node) (starts int, elections []int) {
	log, _ := os.ReadFile(filepath.Join(r.out, n.name+".log"))
	for _, match := range electionLine.FindAllSubmatch(log, -1) {
		elections = append(elections, get(strconv.Atoi(string(match[1]))))
	}
	return len(startLine.FindAll(log, -1)), elections
}

// resumer is what one origin node did before one `freshet resume`, and during it.
type resumer struct {
	before, during []loggedResume
	ended, started bool // What became of its process meanwhile.
	starts         int
	elections      []int // The group of each that it won.
}

// watchResume is called as that command begins. The function that it returns is called at its end.
func (r *run) watchResume() func() []resumer {
	nodes := r.origins()
	lives, before := make([]*process, len(nodes)), make([][]loggedResume, len(nodes))
	startsBefore, electionsBefore := make([]int, len(nodes)), make([][]int, len(nodes))
	for i, n := range nodes {
		lives[i], before[i] = n.alive(), r.loggedResumes(n)
		startsBefore[i], electionsBefore[i] = r.loggedUpsets(n)
	}
	return func() (resumers []resumer) {
		for i, n := range nodes {
			life := n.alive()
			during := r.loggedResumes(n)[len(before[i]):]
			starts, elections := r.loggedUpsets(n)
			resumers = append(resumers, resumer{
				before: before[i], during: during, ended: lives[i] != nil && life != lives[i], started: life != nil && life != lives[i],
				starts: starts - startsBefore[i], elections: elections[len(electionsBefore[i]):],
			})
		}
		return resumers
	}
}

// furtherResumes returns how many eras beyond the first one command began in a group.
// The command asks again if its word is lost with a leader, or with a member that restarts. Otherwise a second era is a breach.
// A node can be killed between its entry and its line, and then the eras of the others' lines have a gap.
// The word can be lost once in each election, and once for each life of a member, since even its first may have begun just before.
func furtherResumes(resumers []resumer, group int) int {
	inGroup := func(resumes []loggedResume) (lines, lastEra int) {
		for _, each := range resumes {
			if each.group == group {
				lines, lastEra = lines+1, max(lastEra, each.era)
			}
		}
		return lines, lastEra
	}
	var logged, killedSilent, leaders, eraBefore, eraAfter, losses int
	restarts := false
	for _, node := range resumers {
		_, before := inGroup(node.before)
		lines, after := inGroup(node.during)
		eraBefore, eraAfter = max(eraBefore, before), max(eraAfter, after)
		logged, leaders, restarts = logged+lines, leaders+min(lines, 1), restarts || node.ended || node.started
		losses += 1 + node.starts + count(node.elections, func(won int) bool { return won == group })
		if lines == 0 && node.ended {
			killedSilent++
		}
	}
	if logged == 0 || leaders == 1 && !restarts {
		return 0
	}
	gap := max(eraAfter-eraBefore-logged, 0)
	return min(logged+min(gap, killedSilent)-1, losses)
}
