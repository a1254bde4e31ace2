package traffic

import "sync"

// workers starts each job at once, on an idle goroutine if there is one.
// A new goroutine for every lookup would spend a sixth of it on growing its stack.
type workers struct {
	jobs    chan func()
	running sync.WaitGroup
}

func newWorkers() *workers { return &workers{jobs: make(chan func())} }

func (w *workers) start(job func()) {
	select {
	case w.jobs <- job:
	default:
		w.running.Go(func() {
			job()
			for next := range w.jobs {
				next()
			}
		})
	}
}

// wait returns once all jobs have ended. No other may be started.
func (w *workers) wait() {
	close(w.jobs)
	w.running.Wait()
}
