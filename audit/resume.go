//go:build linux

package main

import (
	"cmp"
	"regexp"
	"slices"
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
