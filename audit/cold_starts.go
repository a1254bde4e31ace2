//go:build linux

package main

import (
	"context"
	"fmt"
	"time"
)

// This file has the scenarios of docs/recovery.md, in which the origin must wait for its relays.

// coldStarts cuts the origin's power three times. No origin disk is lost, so no publish may be.
func coldStarts(r *run) {
	relays := shuffled(r.random, r.find(anySite, "relay"))

	// Even a relay that has long been dead is waited for.
	startRelay := r.powerOff(relays[0])
	time.Sleep(25 * second)
	r.powerOff(r.origins()...)()
	r.mustNotPublish("P77", func() { r.awaitWarning("P77", 30*second, "origin_unchecked", true) })
	r.succeed("P76", "resume")
	r.awaitPublishes("P76", 30*second)
	startRelay()
	r.recover()

	// One that dies with the origin is waited for, until the operator resumes.
	startOrigin := r.powerOff(r.origins()...)
	startRelay = r.powerOff(relays[1])
	r.mustNotPublish("P61", func() {
		startOrigin()
		r.awaitWarning("P61", 30*second, "origin_unchecked", true)
		time.Sleep(20 * second)
	})
	r.succeed("P76", "resume")
	r.awaitPublishes("P76", 30*second)
	startRelay()
	r.recover()

	// That resume does not cover the next cold start, which ends by itself once the relay is back.
	startOrigin = r.powerOff(r.origins()...)
	startRelay = r.powerOff(relays[1])
	r.mustNotPublish("P76", func() {
		startOrigin()
		time.Sleep(12 * second)
	})
	startRelay()
}

// resumeInterrupted kills an origin node as soon as it has resumed a group, so that the command must ask that group's next leader.
func resumeInterrupted(r *run) {
	for range 3 {
		startRelay := r.powerOff(pick(r.random, r.find(anySite, "relay")))
		r.powerOff(r.origins()...)()
		r.awaitWarning("P77", 30*second, "origin_unchecked", true)
		victim := pick(r.random, r.origins())
		earlier := len(r.loggedResumes(victim))
		resuming, end := context.WithCancel(r.ctx)
		wait := r.inBackground(func() {
			for sleep(resuming, time.Millisecond) {
				if len(r.loggedResumes(victim)) > earlier {
					r.kill(victim)()
					return
				}
			}
		})
		r.succeed("P76", "resume")
		end()
		wait()
		startRelay()
		r.recover()
	}
}

// restoreHidden restores the origin while the only region that is ahead of the backup is down. The others see nothing wrong.
func restoreHidden(r *run) {
	site := r.anyRegion(r.random)
	ahead := r.find(site, "relay")
	heal := r.cut(r.origins(), without(r.find(anySite, "relay"), ahead...))
	time.Sleep(second)
	since := r.now()
	r.backUp(r.origins()...)
	time.Sleep(between(r.random, 4, 9))
	startOrigin, startAhead := r.kill(r.origins()...), r.powerOff(ahead...)
	r.lost(since)
	for _, n := range r.origins() {
		r.restore(n, n.backups[0])
	}
	heal()
	r.mustNotPublish("P61", func() {
		startOrigin()
		r.awaitWarning("P61", 30*second, "origin_unchecked", true)
		hold(25*second, startAhead)
		r.awaitWarning("P34", 30*second, "origin_behind", true)
		r.await("freshet resume fails", "P76", 0, func() string {
			if r.command(limit, "resume") == "" {
				return "it succeeded, though a relay is ahead"
			}
			return ""
		})
	})
	r.mustNotPublish("P78", func() {
		r.overrideAndRestartWriters()
		time.Sleep(5 * second)
		r.powerOff(r.origins()...)()
		r.awaitWarning("P78", 30*second, "origin_closed", true)
		time.Sleep(10 * second)
	})
	r.reopen()
}

// mustNotPublish records a breach if a batch is both sent and acknowledged while meanwhile runs.
func (r *run) mustNotPublish(promise string, meanwhile func()) {
	from := r.now()
	meanwhile()
	r.await("no publish is acknowledged", promise, 0, func() string {
		for writer, sent := range r.acknowledged.Range {
			if sent.(moment) > from {
				return fmt.Sprintf("%s had one that it sent at %s", writer, seconds(sent.(moment)))
			}
		}
		return ""
	})
}
