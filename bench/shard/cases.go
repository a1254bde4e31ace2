package main

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/freshet/lab/process"
)

// A shape is one case of the benchmark.
type shape struct {
	hosts, partitions, rows int
	rate                    float64
	// steady is how long the shard runs without a fault, before the first and after each.
	steady time.Duration
	// length is how long the case wide is measured, and trouble for how long troubledHosts are paused or starved.
	length, trouble time.Duration
	troubledHosts   int
	// leastStarvedLag is how far each starved host must fall behind, for the run to show anything.
	leastStarvedLag time.Duration
	// play runs the case, on a loaded shard to which rows are being written.
	play func(*run, context.Context) error
}

var cases = map[string]shape{
	"wide": {
		hosts: 19, partitions: 19, rows: 4e6, rate: 960e3, steady: 5 * time.Second,
		length: time.Minute, play: (*run).playWide,
	},
	"faults": {
		hosts: 19, partitions: 19, rows: 4e6, rate: 960e3, steady: 5 * time.Second,
		trouble: 10 * time.Second, troubledHosts: 12, play: (*run).playFaults,
	},
	"starved": {
		hosts: 19, partitions: 19, rows: 4e6, rate: 960e3, steady: 5 * time.Second,
		trouble: 2 * time.Minute, troubledHosts: 16, leastStarvedLag: time.Minute, play: (*run).playStarved,
	},
	"large": {
		hosts: 1, partitions: 2, rows: 26e6, rate: 100e3, steady: 5 * time.Second,
		play: (*run).playLarge,
	},
}

func (r *run) playWide(ctx context.Context) error {
	began, rows, ownCPU := time.Now(), r.ledger.rowsWritten(), process.OwnCPU()
	hostCPU, relayCPU := meanCPU(r.shard.hosts), meanCPU(r.shard.relays)
	err := sleep(ctx, r.length)
	written := float64(max(r.ledger.rowsWritten()-rows, 1))
	r.result.set("rows_per_second", written/time.Since(began).Seconds())
	r.result.set("host_cpu_us_per_row", 1e6*(meanCPU(r.shard.hosts)-hostCPU).Seconds()/written)
	r.result.set("relay_cpu_us_per_row", 1e6*(meanCPU(r.shard.relays)-relayCPU).Seconds()/written)
	r.result.set("own_cpu_us_per_row", 1e6*(process.OwnCPU()-ownCPU).Seconds()/written)
	return err
}

func (r *run) playFaults(ctx context.Context) error {
	if err := r.pauseHosts(ctx); err != nil {
		return err
	}
	if err := r.killRelay(ctx); err != nil {
		return err
	}
	if err := r.restartRelay(ctx); err != nil {
		return err
	}
	return r.crashHosts(ctx)
}

func (r *run) playLarge(ctx context.Context) error {
	if err := r.crashHosts(ctx); err != nil {
		return err
	}
	if err := r.killRelay(ctx); err != nil {
		return err
	}
	// The relay's return is no part of this case. It comes back once the writes have stopped, so that its rows are checked too.
	r.trainer.setRate(0)
	return r.shard.relays[1].Start()
}

func (r *run) pauseHosts(ctx context.Context) error {
	paused := r.shard.hosts[:r.troubledHosts]
	r.say("%d hosts pause for %v", len(paused), r.trouble)
	excuse(paused, down)
	if err := errors.Join(each(paused, (*node).Pause), sleep(ctx, r.trouble), each(paused, (*node).Resume)); err != nil {
		return err
	}
	return r.timeRecovery(ctx, "after_pause_s", paused)
}

// killRelay cuts every other node off from some of its rows, so those may fall behind for a while. They must go on answering.
func (r *run) killRelay(ctx context.Context) error {
	dying, others := r.shard.relays[1:], append(r.shard.relays[:1:1], r.shard.hosts...)
	r.say("%s dies", dying[0].name)
	excuse(dying, down)
	excuse(others, cutOff)
	r.kill(ctx, dying)
	for _, host := range r.shard.hosts {
		host.watch.takeLongestStop()
	}
	err := r.timeRecovery(ctx, "after_relay_death_s", others)
	var longest time.Duration
	for _, host := range r.shard.hosts {
		longest = max(longest, host.watch.takeLongestStop())
	}
	r.result.set("longest_stop_s", longest.Seconds())
	return err
}

func (r *run) restartRelay(ctx context.Context) error {
	returning := r.shard.relays[1:]
	r.say("%s returns", returning[0].name)
	if err := each(returning, (*node).Start); err != nil {
		return err
	}
	return r.timeRecovery(ctx, "after_relay_return_s", returning)
}

func (r *run) crashHosts(ctx context.Context) error {
	r.say("every plain host crashes")
	excuse(r.shard.hosts, down)
	r.kill(ctx, r.shard.hosts)
	if err := each(r.shard.hosts, (*node).Start); err != nil {
		return err
	}
	return r.timeRecovery(ctx, "after_crash_s", r.shard.hosts)
}
