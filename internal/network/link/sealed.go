package link

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

// A relay saves the origin's seals before it takes in the origin's rows; see replica/seals.go. One sync for each
// frame would be far too slow. So while a frame waits, the connection is read on, and one save serves all that come meanwhile.

const (
	// mostHeld is about how many bytes of frames may wait on one connection. Each counts as heldOverhead more than it has.
	mostHeld     = 4 << 20
	heldOverhead = 128
	// heldAfterEnd keeps a disk that hangs from holding on to a broken connection.
	heldAfterEnd = 200 * time.Millisecond
	// Every origin node sends a relay the seals of all the groups that it leads, and the relay imports from only a few.
	// Seals for which no frame waits cause a save only every unawaitedSaveEvery, which still shows whether the disk is fit to import.
	// The relay's own save of each second takes the rest.
	unawaitedSaveEvery = time.Second
)

// sealedPeer is a peer whose frames can bring seals. See [replica.Peer].
type sealedPeer interface {
	KeepSealsAhead(now time.Duration, frame []byte) (kept, mustWait bool)
}

var _ sealedPeer = (*replica.Peer)(nil)

// holdForSeals returns a session's hold, or nil if its frames wait for nothing.
func (x *Exchange) holdForSeals(from peer, remote replica.Identity) func(frame []byte) <-chan struct{} {
	sealed, ok := from.(sealedPeer)
	if !ok || x.SaveSeals == nil || remote.Role != replica.Origin {
		return nil
	}
	var lastSave <-chan struct{}
	// hasUnsaved says that the connection has brought seals since lastSave was asked for.
	var hasUnsaved bool
	return func(frame []byte) <-chan struct{} {
		now := clock.Now()
		kept, mustWait := sealed.KeepSealsAhead(now, frame)
		hasUnsaved = hasUnsaved || kept
		if hasUnsaved && (mustWait || now >= time.Duration(x.nextUnawaitedSave.Load())) {
			x.nextUnawaitedSave.Store(int64(now + unawaitedSaveEvery))
			lastSave = x.SaveSeals()
			hasUnsaved = false
		}
		if !mustWait {
			return nil
		}
		return lastSave
	}
}

type heldFrame struct {
	bytes []byte
	// until is nil if the frame waits only for those ahead of it.
	until <-chan struct{}
}

func (f heldFrame) due() bool {
	select {
	case <-f.until:
		return true
	default:
		return f.until == nil
	}
}

// readHeldFrames is readFrames, but delivers each frame only once the channel that hold gave for it, if any, is closed.
// Frames keep their order, and hold never runs beside deliver. It reads on only while it has nothing to deliver, so
// a slow receiver still slows its sender. interrupt must make reads of the stream fail.
// Frames that still wait are dropped when ctx ends, or heldAfterEnd after the stream has.
func readHeldFrames(
	ctx context.Context, stream io.Reader, interrupt func(error), hold func(frame []byte) <-chan struct{}, deliver func(frame []byte) error,
) error {
	frames := make(chan []byte)
	var ended error // set before frames is closed
	go func() {
		defer close(frames)
		ended = readFrames(stream, func(frame *frameBuffer) error {
			frames <- bytes.Clone(frame.bytes)
			return nil
		})
	}()
	abandon := func(err error) error {
		interrupt(err)
		for range frames { // the socket may not be closed under a read
		}
		return err
	}
	var queue []heldFrame
	var overdue <-chan time.Time
	for held, open := 0, true; open || len(queue) > 0; {
		if len(queue) > 0 && queue[0].due() {
			frame := queue[0].bytes
			queue[0] = heldFrame{}
			queue, held = queue[1:], held-len(frame)-heldOverhead
			if err := deliver(frame); err != nil {
				return abandon(err)
			}
			continue
		}
		var until <-chan struct{}
		if len(queue) > 0 {
			until = queue[0].until
		}
		incoming := frames
		if !open || held >= mostHeld {
			incoming = nil
		}
		select {
		case <-until:
		case <-ctx.Done():
			return abandon(context.Cause(ctx))
		case <-overdue:
			return ended
		case frame, more := <-incoming:
			if more {
				queue, held = append(queue, heldFrame{frame, hold(frame)}), held+len(frame)+heldOverhead
			} else {
				open, overdue = false, time.After(heldAfterEnd)
			}
		}
	}
	return ended
}
