package link

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/feeding/mux"
)

// frameBuffer holds a frame that has been read. Its messages may alias it, and may be
// handled by workers after the reader has gone on. So it is used again only once all have released it.
type frameBuffer struct {
	bytes []byte
	users atomic.Int32
}

var frameBuffers = sync.Pool{New: func() any { return new(frameBuffer) }}

// retain and release do nothing to a nil frameBuffer.
func (f *frameBuffer) retain() {
	if f != nil {
		f.users.Add(1)
	}
}

func (f *frameBuffer) release() {
	if f != nil && f.users.Add(-1) == 0 {
		frameBuffers.Put(f)
	}
}

// readFrames delivers frames until the stream or deliver fails. A frame is valid only in the call, unless that retains it.
func readFrames(stream io.Reader, deliver func(*frameBuffer) error) error {
	reader := bufio.NewReaderSize(stream, batch)
	for {
		length, err := binary.ReadUvarint(reader)
		if err != nil {
			return err
		}
		if length == 0 || length > mux.MaxFrame {
			return fmt.Errorf("malformed frame: its length is %d, outside 1 to %d", length, mux.MaxFrame)
		}
		frame := frameBuffers.Get().(*frameBuffer)
		frame.retain()
		frame.bytes = slices.Grow(frame.bytes[:0], int(length))[:length]
		if _, err = io.ReadFull(reader, frame.bytes); err == nil {
			err = deliver(frame)
		}
		frame.release()
		if err != nil {
			return err
		}
	}
}
