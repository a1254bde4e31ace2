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
	// sealPatience is the longest that a frame waits. After that none does, until a save has taken half as long at most.
	sealPatience = 200 * time.Millisecond
	// warnOfSealsEvery limits the log of a disk that is slow by turns.
	warnOfSealsEvery = time.Minute
)

// sealSaver saves a relay's seals for the frames that wait to be taken in; see replica/seals.go.
// A disk that is slow, full or hung may stop nothing, so then they do not wait, and a crash can lose their seals.
type sealSaver struct {
	// write saves the seals that the node has when it is called. writing keeps it from running beside itself.
	write    func() error
	writing  sync.Mutex
	log      *slog.Logger
	patience time.Duration
	asked    chan struct{}

	mu sync.Mutex
	// next is released by the next save to begin. It is nil until a frame waits for that.
	next *sealRound
	// unreliable says that no frame should wait.
	unreliable  bool
	nextWarning time.Duration
}

// sealRound is the frames that wait for one save.
type sealRound struct {
	released chan struct{}
	release  func()
	overdue  *time.Timer
}

func newSealSaver(write func() error, log *slog.Logger) *sealSaver {
	return &sealSaver{write: write, log: log, patience: sealPatience, asked: make(chan struct{}, 1)}
}

func (s *sealSaver) save() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.write()
}

// ask is link.Exchange.SaveSeals. The channel is closed once a save that begins after this call has ended, or the patience has.
func (s *sealSaver) ask() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case s.asked <- struct{}{}:
	default:
	}
	if s.unreliable {
		return nil
	}
	if s.next == nil {
		released := make(chan struct{})
		release := sync.OnceFunc(func() { close(released) })
		s.next = &sealRound{released, release, time.AfterFunc(s.patience, func() {
			s.giveUp("it is slow")
			release()
		})}
	}
	return s.next.released
}

func (s *sealSaver) giveUp(reason any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unreliable = true
	if now := clock.Now(); now >= s.nextWarning {
		s.nextWarning = now + warnOfSealsEvery
		s.log.Warn("taking in rows before the data folder has noted them: if this is logged often, check the disk", "reason", reason)
	}
}

// run saves whenever it has been asked, until ctx ends. Frames that wait then are released by their patience.
func (s *sealSaver) run(ctx context.Context) {
	for {
		select {
		case <-s.asked:
		case <-ctx.Done():
			return
		}
		began := clock.Now()
		clock.Sleep(ctx, max(0, began+s.saveForWaiting()-clock.Now()))
	}
}

// saveForWaiting returns how long after its start the next save may begin.
func (s *sealSaver) saveForWaiting() (gap time.Duration) {
	s.mu.Lock()
	round := s.next
	s.next = nil
	s.mu.Unlock()

	began := clock.Now()
	err := s.save()
	if err != nil {
		s.giveUp(err)
	}
	if round != nil {
		round.overdue.Stop()
		round.release()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && clock.Now()-began <= s.patience/2 {
		s.unreliable = false
	}
	if s.unreliable {
		return saveKnownEvery
	}
	return saveSealsEvery
}
