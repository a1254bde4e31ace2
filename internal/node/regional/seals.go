package regional

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

const (
	// saveSealsEvery is the least time from the start of one save to that of the next.
	saveSealsEvery = 20 * time.Millisecond
	// sealsStuckAfter is how long a save may take before the relay leaves importing to its sibling. Frames still wait for it.
	sealsStuckAfter = 2 * time.Second
	// retrySealsEvery spaces out the saves of a disk that has failed.
	retrySealsEvery = 250 * time.Millisecond
)

// sealSaver saves a relay's seals for the frames from the origin that wait to be taken in; see replica/seals.go.
// No frame stops waiting because the disk is slow or broken: a folder that had missed a version would pass for a witness.
type sealSaver struct {
	// write saves the seals that the node has when it is called. writing keeps it from running beside itself.
	write   func() error
	writing sync.Mutex
	// setStuck is replica.Node.SetSealsStuck.
	setStuck func(stuck bool) (changed bool)
	log      *slog.Logger
	asked    chan struct{}

	mu sync.Mutex
	// next is closed once the next save to begin has succeeded. It is nil until a frame waits for that.
	next chan struct{}
}

func newSealSaver(write func() error, setStuck func(bool) bool, log *slog.Logger) *sealSaver {
	return &sealSaver{write: write, setStuck: setStuck, log: log, asked: make(chan struct{}, 1)}
}

func (s *sealSaver) save() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.write()
}

// ask is link.Exchange.SaveSeals. The channel is closed once a save that begins after this call has succeeded.
func (s *sealSaver) ask() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
		s.asked <- struct{}{}
	}
	return s.next
}

// run saves whenever it has been asked, until ctx ends.
func (s *sealSaver) run(ctx context.Context) {
	for {
		select {
		case <-s.asked:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		waiting := s.next
		s.next = nil
		s.mu.Unlock()

		rested := time.After(saveSealsEvery)
		for s.saveWatched() != nil {
			if !clock.Sleep(ctx, retrySealsEvery) {
				return
			}
		}
		close(waiting)
		<-rested
	}
}

// saveWatched saves once, and tells the node whether its disk keeps up.
func (s *sealSaver) saveWatched() error {
	reported := make(chan struct{})
	overdue := time.AfterFunc(sealsStuckAfter, func() {
		s.reportStuck("the disk is slow, or hangs")
		close(reported)
	})
	err := s.save()
	switch {
	case !overdue.Stop():
		<-reported
		s.ask() // only a quicker save ends that, and an idle trainer would cause none
	case err != nil:
		s.reportStuck(err)
	case s.setStuck(false):
		s.log.Info("the data folder keeps up again")
	}
	return err
}

func (s *sealSaver) reportStuck(reason any) {
	if s.setStuck(true) {
		s.log.Warn("taking no rows from the origin until the data folder can note them: check the disk", "reason", reason)
	}
}
