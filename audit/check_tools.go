//go:build linux

package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// checkExport checks that no row appears twice, and that each row which is missing may have been absent during the export.
// Those that are there are checked like any other answer of the origin.
func (v *findings) checkExport(a Answer) {
	seen := make([]bool, len(v.Rows))
	for _, s := range a.Rows {
		if seen[s.Row] {
			v.breach("export", "the export at %s had %s twice", seconds(a.Sent), v.name(s.Row))
		}
		seen[s.Row] = true
	}
	for row, facts := range v.facts {
		var last fact
		for _, f := range facts {
			if f.known < a.Sent && !f.unsure && (seen[row] || !v.mayBeBeaten(f, 0)) {
				last = f
			}
		}
		mayHaveDeleted := func(w write) bool {
			return w.hash == 0 && w.Sent < a.Got && (w.version > last.Version || !w.acked && w.fencedAt >= last.sent)
		}
		if !seen[row] && last.Hash != 0 && !slices.ContainsFunc(v.writes[row], mayHaveDeleted) {
			v.breach("export", "the export at %s lacked %s, which was %v by %s", seconds(a.Sent), v.name(int32(row)), last.Seen, seconds(last.known))
		}
	}
}

// checkRescues goes by values, since a rescue gives new versions. No span of Losses excuses anything here.
func (v *findings) checkRescues() {
	for _, rescue := range v.Rescues {
		checker := "rescued"
		if rescue.Deletes {
			checker = "revived"
		}
		for _, kept := range rescue.Kept {
			after := rescue.After[kept.Row]
			later := func(w write) bool {
				return w.hash == after.Hash && (w.version > kept.Version || w.Done > rescue.At || !w.acked && w.Done >= v.sentAt(kept)-time.Second)
			}
			if after.Hash != kept.Hash && !slices.ContainsFunc(v.writes[kept.Row], later) && !v.mayHaveBeenPutBack(kept, after.Hash) {
				v.breach(checker, "%s had %v for %s at %s, but afterwards the origin had %v, which is no later write",
					rescue.Holder, kept, v.name(kept.Row), seconds(rescue.At), after)
			}
		}
	}
}

// sentAt returns a moment before which a state had not been published.
func (v *findings) sentAt(s Seen) moment {
	if i, _ := v.find(s.Row, s.Version+1); i > 0 && v.facts[s.Row][i-1].Hash == s.Hash {
		return v.facts[s.Row][i-1].sent
	}
	return 0
}

func (v *findings) checkCounts() {
	for _, c := range v.Counts {
		if c.Deleted > 0 {
			v.breach("deleted", "%s's scan at %s had %d rows that were deleted more than a bound before", v.Hosts[c.Host].Name, seconds(c.Sent), c.Deleted)
		}
		if c.Missing != 0 {
			v.breach("scan", "%s's scan at %s was short of %d rows that were never deleted", v.Hosts[c.Host].Name, seconds(c.Sent), c.Missing)
		}
	}
}

// printRow tells the story of one row, given as TABLE/ID: each write, and each change in the origin's answers.
func (r *Record) printRow(w io.Writer, name string) {
	fmt.Fprintf(w, "may be lost: %v; overrides: %v\n", r.Losses, r.Overrides)
	row := int32(slices.IndexFunc(r.Rows, func(row Row) bool { return fmt.Sprint(r.Tables[row.Table].Name, "/", row.ID) == name }))
	var lines []string
	for _, b := range r.Batches {
		if i := slices.Index(b.Rows, row); i >= 0 {
			s := Seen{Hash: b.Hashes[i]}
			if i < len(b.Versions) {
				s.Version = b.Versions[i]
			}
			lines = append(lines, fmt.Sprintf("%9s %s wrote %v, done at %s. %.60s", seconds(b.Sent), b.Writer, s, seconds(b.Done), b.Err))
		}
	}
	var last Seen
	for _, a := range r.Answers {
		if i := slices.IndexFunc(a.Rows, func(s Seen) bool { return s.Row == row }); i >= 0 && a.Host == origin && !alike(a.Rows[i], last) {
			last = a.Rows[i]
			lines = append(lines, fmt.Sprintf("%9s the origin answered %v", seconds(a.Sent), last))
		}
	}
	slices.Sort(lines)
	fmt.Fprintln(w, strings.Join(lines, "\n"))
}
