package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	headerBytes = 12
	// maxFrameBytes leaves room for a dense layer.
	maxFrameBytes = 96 << 20
	// continued, in a frame's length, says that the next frame was sent with it. The receiver takes them together, so that they share a sync.
	continued = 1 << 31
	// burstBytes is the most that the first of such frames waits for.
	burstBytes = 8 << 20
)

var errChecksum = errors.New("a frame fails its checksum")

// writeFrame writes | length | hash of the payload | hash of those two | payload |.
// An empty frame is a pulse.
func writeFrame(w io.Writer, pieces [][]byte, isContinued bool) error {
	var length uint32
	var hasher xxh3.Hasher
	for _, piece := range pieces {
		length += uint32(len(piece))
		_, _ = hasher.Write(piece) // it cannot fail
	}
	if isContinued {
		length |= continued
	}
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, headerBytes), length)
	header = binary.LittleEndian.AppendUint32(header, uint32(hasher.Sum64()))
	_, err := w.Write(binary.LittleEndian.AppendUint32(header, uint32(xxh3.Hash(header))))
	for i := 0; i < len(pieces) && err == nil; i++ {
		_, err = w.Write(pieces[i])
	}
	return err
}

// readFrame returns a payload in memory of its own, since entries keep it.
func readFrame(r io.Reader) (payload []byte, isContinued bool, err error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, false, err
	}
	length, isContinued := lengthIn(header[:])
	if uint32(xxh3.Hash(header[:8])) != binary.LittleEndian.Uint32(header[8:]) || length > maxFrameBytes {
		return nil, false, errChecksum
	}
	payload = make([]byte, length)
	if _, err := io.ReadFull(r, payload); err != nil {
		return nil, false, err
	}
	if uint32(xxh3.Hash(payload)) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, false, errChecksum
	}
	return payload, isContinued, nil
}

func lengthIn(header []byte) (length uint32, isContinued bool) {
	word := binary.LittleEndian.Uint32(header)
	return word &^ continued, word&continued != 0
}

// deadlineConn is a connection that fails when the other end stops moving bytes.
type deadlineConn struct {
	net.Conn
	socket  *socket
	timeout time.Duration
	// release stops the connection from being closed with the transport.
	release func() bool
}

func (c deadlineConn) Read(into []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(into)
}

func (c deadlineConn) Write(data []byte) (written int, err error) {
	const step = 1 << 20 // so that the deadline measures progress, not size
	for written < len(data) && err == nil {
		err = c.SetWriteDeadline(time.Now().Add(c.timeout))
		if err == nil {
			var n int
			n, err = c.Conn.Write(data[written:min(written+step, len(data))])
			written += n
		}
	}
	return written, err
}

func (c deadlineConn) Close() error {
	c.release()
	return c.socket.Close()
}
