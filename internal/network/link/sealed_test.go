package link

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// heldStream runs readHeldFrames. A frame's first byte names it, and it waits if holds has a channel under that name.
type heldStream struct {
	*io.PipeWriter
	seen, delivered []byte
	ended           chan error
}

var errBadFrame = errors.New("a bad frame")

func newHeldStream(holds map[byte]chan struct{}) *heldStream {
	from, to := io.Pipe()
	s := &heldStream{PipeWriter: to, ended: make(chan error, 1)}
	go func() {
		s.ended <- readHeldFrames(context.Background(), from, func(err error) { from.CloseWithError(err) }, func(frame []byte) <-chan struct{} {
			s.seen = append(s.seen, frame[0])
			return holds[frame[0]]
		}, func(frame []byte) error {
			if s.delivered = append(s.delivered, frame[0]); frame[0] == '!' {
				return errBadFrame
			}
			return nil
		})
	}()
	return s
}

func (s *heldStream) send(names string) {
	for _, name := range []byte(names) {
		if _, err := s.Write([]byte{1, name}); err != nil {
			return
		}
	}
}

func TestFramesWaitInOrderForTheSaveOfTheirSeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := make(chan struct{}), make(chan struct{})
		s := newHeldStream(map[byte]chan struct{}{'B': first, 'D': first, 'E': second})
		expect := func(delivered string) {
			t.Helper()
			synctest.Wait()
			if string(s.seen) != "aBcDEf" || string(s.delivered) != delivered {
				t.Errorf("it has seen %q and delivered %q, want all and %q", s.seen, s.delivered, delivered)
			}
		}
		s.send("aBcDEf")
		expect("a")
		close(first)
		expect("aBcD")
		_ = s.Close() // what has been read still waits, and is not lost
		expect("aBcD")
		close(second)
		expect("aBcDEf")
		if err := <-s.ended; !errors.Is(err, io.EOF) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestOnlySoManyFramesWaitForASave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		saved := make(chan struct{})
		s := newHeldStream(map[byte]chan struct{}{'A': saved})
		const fit = mostHeld / batch
		go func() {
			large := append(binary.AppendUvarint(nil, batch), slices.Repeat([]byte{'A'}, batch)...)
			_, _ = s.Write(slices.Repeat(large, 2*fit))
			s.send("!AAAA")
		}()
		synctest.Wait()
		if len(s.seen) > fit {
			t.Errorf("%d frames wait, and %d fit", len(s.seen), fit)
		}
		close(saved)
		if err := <-s.ended; !errors.Is(err, errBadFrame) || len(s.delivered) != 2*fit+1 {
			t.Errorf("it ended with %v after %d frames, want the bad one after %d", err, len(s.delivered), 2*fit+1)
		}
	})
}

func TestABrokenConnectionEndsThoughItsFramesWaitForADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newHeldStream(map[byte]chan struct{}{'B': make(chan struct{})})
		s.send("aBc")
		_ = s.Close()
		if err := <-s.ended; !errors.Is(err, io.EOF) || string(s.delivered) != "a" {
			t.Errorf("it ended with %v, and delivered %q", err, s.delivered)
		}
	})
}

// sealingPeer takes a frame with an S to have seals, and one with an R to have rows.
type sealingPeer struct{ peer }

func (sealingPeer) KeepSealsAhead(_ time.Duration, frame []byte) (kept, mustWait bool) {
	return slices.Contains(frame, 'S'), slices.Contains(frame, 'R')
}

func TestSealsAreSavedWhenRowsWaitForThemAndSeldomOtherwise(t *testing.T) {
	var saves []<-chan struct{}
	x := &Exchange{SaveSeals: func() <-chan struct{} {
		saves = append(saves, make(chan struct{}))
		return saves[len(saves)-1]
	}}
	hold := x.holdForSeals(sealingPeer{}, replica.Identity{Role: replica.Origin})
	for i, step := range []struct {
		frame       string
		afterAPause bool
		saves       int
	}{
		{"S", true, 1},
		{"S", false, 1},
		{"S", false, 1},
		{"R", false, 2}, // its seal may have come in an earlier frame
		{"R", false, 2},
		{"SR", false, 3},
		{"S", false, 3},
		{"ping", true, 4},
		{"ping", true, 4},
	} {
		x.nextUnawaitedSave.Store(math.MaxInt64)
		if step.afterAPause {
			x.nextUnawaitedSave.Store(0)
		}
		awaited := hold([]byte(step.frame))
		if len(saves) != step.saves {
			t.Fatalf("after frame %d there were %d saves, want %d", i, len(saves), step.saves)
		}
		var want <-chan struct{}
		if slices.Contains([]byte(step.frame), 'R') {
			want = saves[len(saves)-1]
		}
		if awaited != want {
			t.Errorf("frame %d waits for %v, want %v", i, awaited, want)
		}
	}
}
