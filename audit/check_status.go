//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// longestSilence is for how long a promise to clients may have been failing when status last says that all is well.
	longestSilence = 30 * time.Second
	// Lookups that fail less than failureGap apart are one outage.
	failureGap = 2 * time.Second
)

// A sweptAge is how far a host's answer to a sweep was behind, at the least.
type sweptAge struct {
	sent moment
	age  time.Duration
}

// A hostCell is one host's part of one table in one partition.
type hostCell struct{ host, table, partition int }

// noteAge must be told of sweeps in the order in which they were sent.
func (v *findings) noteAge(a *Answer, age time.Duration) {
	if cell := (hostCell{a.Host, a.Table, a.Partition}); a.Host != origin {
		v.ages[cell] = append(v.ages[cell], sweptAge{a.Sent, age})
	}
}

// checkStatus holds each "All is well." to what clients saw. Only a failure that began longestSilence
// before status was asked, and that went on until it had answered, counts against it.
func (v *findings) checkStatus() {
	for _, asked := range v.AllWell {
		span := Span{asked.From - longestSilence, asked.To}
		if failure := cmp.Or(v.lookupsFail(span), v.publishesWait(span), v.targetMissed(asked)); failure != "" {
			v.breach("status", "status said that all was well at %s, though for %v %s", seconds(asked.From), longestSilence, failure)
		}
	}
}

// lookupsFail names a region whose Readers failed lookups throughout a span.
func (v *findings) lookupsFail(span Span) string {
	failingUntil := map[string]moment{}
	for _, f := range slices.SortedFunc(slices.Values(v.Failures), func(a, b Failure) int { return cmp.Compare(a.Sent, b.Sent) }) {
		until, began := failingUntil[f.Region]
		if f.Sent > span.From && (!began || f.Sent > until+failureGap) {
			continue
		}
		if failingUntil[f.Region] = max(until, f.Got); f.Sent >= span.To {
			return fmt.Sprintf("lookups had been failing in %s: %.300s", f.Region, f.Err)
		}
	}
	return ""
}

// publishesWait names a group that acknowledged no row throughout a span, while a live trainer's batch waited for it.
// A batch is acknowledged only as a whole, so the group that is stuck may be another of that batch's.
func (v *findings) publishesWait(span Span) string {
	waiting, acknowledged := map[int]*Batch{}, map[int]bool{}
	for _, b := range v.Batches {
		if b.Done < span.From || b.Sent > span.To || b.Done == never || b.Killed != 0 {
			continue
		}
		for i, row := range b.Rows {
			group := v.Rows[row].Partition % v.Groups
			if b.Sent <= span.From && b.Done > span.To {
				waiting[group] = b
			} else if i < len(b.Versions) && b.Versions[i] != 0 && b.Done <= span.To+time.Second { // an answer takes time too
				acknowledged[group] = true
			}
		}
	}
	for _, group := range slices.Sorted(maps.Keys(waiting)) {
		if b := waiting[group]; !acknowledged[group] {
			return fmt.Sprintf("no row of group %d had been acknowledged, and %s's batch %d had waited", group, b.Writer, b.Sequence)
		}
	}
	return ""
}

// targetMissed names a partition whose every answering host in a region was still so far behind, just after status had answered,
// that it must have been past the target for longestSilence. Tables of other models have targets of their own, and are left out.
func (v *findings) targetMissed(asked Span) string {
	type place struct {
		region           string
		table, partition int
	}
	freshest := map[place]time.Duration{}
	for cell, ages := range v.ages {
		i, _ := slices.BinarySearchFunc(ages, asked.To, func(a sweptAge, at moment) int { return cmp.Compare(a.sent, at) })
		if v.Target == 0 || v.Tables[cell.table].Bound != 0 || i == len(ages) || ages[i].sent > asked.To+longestSilence {
			continue
		}
		where, age := place{v.Hosts[cell.host].Region, cell.table, cell.partition}, ages[i].age-(ages[i].sent-asked.From)
		if least, found := freshest[where]; !found || age < least {
			freshest[where] = age
		}
	}
	for where, age := range freshest {
		if age > v.Target+longestSilence {
			return fmt.Sprintf("every host of partition %d in %s had been past the target, and was %s behind", where.partition, where.region, seconds(age))
		}
	}
	return ""
}
