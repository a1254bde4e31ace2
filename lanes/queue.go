package main

import (
	"cmp"
	"runtime"
	"slices"
	"strings"
	"time"
)

// coresForLanes is the least on which lanes run side by side. Below it, the small lanes would have too few for their tests.
const coresForLanes = 32

// A queue is the jobs of one lane, longest first, and the cores that they run on.
type queue struct {
	lane  *lane
	jobs  []*job
	cores int
	// launcher is the command that keeps a job to the lane's cores. It is empty if the lane has the machine to itself.
	launcher []string
	took     time.Duration
}

// usableCores heeds a container's quota, which runtime.NumCPU does not.
func usableCores() int { return runtime.GOMAXPROCS(0) }

// planQueues returns a queue for each lane that has jobs.
func planQueues(jobs []*job, recorded timings) []*queue {
	var queues []*queue
	for _, l := range lanes {
		q := &queue{lane: l}
		for _, j := range jobs {
			if j.lane == l {
				j.expected = cmp.Or(recorded[j.id()], l.usual)
				j.expected.cores = max(j.expected.cores, l.leastCores)
				if l == clusters && !racingClusters() {
					j.expected.cores *= plainClusterCost
				}
				q.jobs = append(q.jobs, j)
			}
		}
		slices.SortStableFunc(q.jobs, func(a, b *job) int { return cmp.Compare(b.expected.seconds, a.expected.seconds) })
		if len(q.jobs) > 0 {
			queues = append(queues, q)
		}
	}
	return queues
}

// assignCores divides the machine among the queues by their lanes' shares, and returns true. If there is only one queue,
// or the machine is small or cannot pin a process, it gives each queue all the cores and returns false: the queues must then run in turn.
func assignCores(queues []*queue, usable int, pinnable []string) (sideBySide bool) {
	if len(queues) == 1 || usable < coresForLanes || len(pinnable) < usable {
		for _, q := range queues {
			q.cores = usable
		}
		return false
	}
	shares := 0
	for _, q := range queues {
		shares += q.lane.share
	}
	free := pinnable[:usable]
	for _, q := range queues {
		if q.lane.share == 0 {
			q.cores = usable / 4 // about as many as the others leave idle
			q.launcher = []string{"chrt", "--idle", "0"}
			continue
		}
		q.cores = len(free) * q.lane.share / shares
		q.launcher = []string{"taskset", "--cpu-list", strings.Join(free[:q.cores], ",")}
		free = free[q.cores:]
		shares -= q.lane.share
	}
	return true
}

// run starts the jobs in order, each as soon as the lane has room for it, and waits for them all.
// A job that needs more than the whole lane runs alone.
func (q *queue) run(load float64, do func(*job)) {
	began := time.Now()
	room := float64(q.cores) * q.lane.load * load
	running := 0
	ended := make(chan *job)
	awaitOne := func() {
		room += (<-ended).expected.cores
		running--
	}
	for _, j := range q.jobs {
		for running > 0 && j.expected.cores > room {
			awaitOne()
		}
		room -= j.expected.cores
		running++
		go func() {
			do(j)
			ended <- j
		}()
	}
	for running > 0 {
		awaitOne()
	}
	q.took = time.Since(began)
}
