package link

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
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
