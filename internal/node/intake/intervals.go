package intake

import (
	"sync/atomic"
	"time"
)

// An entry costs about as much as twenty rows do, and with many trainers nearly every part of every batch would become one.
// So a node with many trainers begins a round only at the end of an *interval*. Each group then has one entry, and they all share one write to each disk and peer.
//
// Waiting pays only if others publish meanwhile, so the length goes by the number of trainers. A few never wait, however fast they are.
// Intervals end at multiples of their length on the origin's agreed clock, so the parts of a batch wait for the same moment on every node.

const (
	// An interval is longestInterval, or that halved up to mostHalvings times.
	longestInterval = 48 * time.Millisecond
	mostHalvings    = 5
	// intervalPerTrainer lets trainers that each wait for their last answer still send 5,000 messages a second between them.
	intervalPerTrainer = 200 * time.Microsecond
	// A request that expires within urgentWithin ends the interval.
	urgentWithin = 2 * longestInterval
	// An overtaken request waits for two rounds, one for its refusal and one for its second copy. So for contestedFor
	// after a refusal, an interval is cut in contestedParts.
	contestedFor   = longestInterval
	contestedParts = 4
	// A trainer counts for the period in which it has sent a message, and for the next.
	crowdPeriod = time.Second
)

// intervalFor returns the length of an interval on a node with so many active trainers. Zero means that nothing waits.
func intervalFor(trainers int64) time.Duration {
	for halvings := range mostHalvings + 1 {
		if interval := longestInterval >> halvings; interval <= time.Duration(trainers)*intervalPerTrainer {
			return interval
		}
	}
	return 0
}

// crowd counts the streams that have lately sent a message. It is safe for concurrent use.
type crowd struct {
	// counts has the even periods and the odd. Each is a period's number in the upper half, and its count in the lower.
	counts [2]atomic.Uint64
}

func periodOf(now time.Duration) uint32 { return uint32(now/crowdPeriod) + 2 }

// note counts a stream, unless countedIn says that it has been counted in this period.
func (c *crowd) note(now time.Duration, countedIn *uint32) {
	period := periodOf(now)
	if *countedIn == period {
		return
	}
	*countedIn = period
	count := &c.counts[period%2]
	if old := count.Load(); uint32(old>>32) < period {
		count.CompareAndSwap(old, uint64(period)<<32) // or another stream has just done so
	}
	count.Add(1)
}

func (c *crowd) size(now time.Duration) (trainers int64) {
	for i := range c.counts {
		if count := c.counts[i].Load(); uint32(count>>32)+1 >= periodOf(now) {
			trainers = max(trainers, int64(uint32(count)))
		}
	}
	return trainers
}
