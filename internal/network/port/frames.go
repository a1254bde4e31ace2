package port

import "encoding/binary"

// The little of HTTP/2 (RFC 9113) and of gRPC's framing that is needed to count what a connection holds.
const (
	prefaceBytes       = 24
	frameHeaderBytes   = 9
	messageHeaderBytes = 5

	dataFrame     = 0
	headersFrame  = 1
	resetFrame    = 3
	settingsFrame = 4

	endStreamFlag = 0x1
	paddedFlag    = 0x8
)

type frame struct {
	length      int
	kind, flags byte
	stream      uint32
}

// frameScanner finds the frames in one direction of a connection, however its bytes are cut into pieces.
type frameScanner struct {
	header [frameHeaderBytes]byte
	filled int // of header
	frame  frame
	left   int // of the frame's payload, or of the preface
	// padding is how many of those are not data. It is -1 before a padded frame's first byte, which tells.
	padding int
}

// scan calls begin for each frame whose header ends in bytes, and then data with each piece of a DATA frame's content.
func (s *frameScanner) scan(bytes []byte, begin func(frame), data func(stream uint32, piece []byte)) {
	for len(bytes) > 0 {
		if s.left == 0 {
			n := copy(s.header[s.filled:], bytes)
			s.filled, bytes = s.filled+n, bytes[n:]
			if s.filled == frameHeaderBytes {
				s.beginFrame()
				begin(s.frame)
			}
			continue
		}
		if s.padding < 0 {
			s.padding, s.left, bytes = int(bytes[0]), s.left-1, bytes[1:]
			continue
		}
		n := min(s.left, len(bytes))
		if content := min(n, s.left-s.padding); content > 0 && s.frame.kind == dataFrame && s.frame.stream != 0 {
			data(s.frame.stream, bytes[:content])
		}
		s.left, bytes = s.left-n, bytes[n:]
	}
}

func (s *frameScanner) beginFrame() {
	s.frame = frame{
		length: int(binary.BigEndian.Uint32(s.header[:]) >> 8), kind: s.header[3], flags: s.header[4],
		stream: binary.BigEndian.Uint32(s.header[5:]) &^ (1 << 31),
	}
	s.filled, s.left, s.padding = 0, s.frame.length, 0
	if s.frame.kind == dataFrame && s.frame.flags&paddedFlag != 0 {
		s.padding = -1
	}
}

// messageScanner finds the gRPC messages in one stream's data.
type messageScanner struct {
	header [messageHeaderBytes]byte
	filled int // of header
	// length is what the latest message says that it has, and left how much of that is to come.
	length, left int64
}

// next takes bytes up to the end of the present message. It returns how many, and whether the message has ended.
func (s *messageScanner) next(bytes []byte) (taken int, ended bool) {
	if s.filled < messageHeaderBytes {
		taken = copy(s.header[s.filled:], bytes)
		s.filled += taken
		if s.filled < messageHeaderBytes {
			return taken, false
		}
		s.length = int64(binary.BigEndian.Uint32(s.header[1:]))
		s.left = s.length
	}
	body := min(s.left, int64(len(bytes)-taken))
	s.left -= body
	if s.left == 0 {
		s.filled = 0
	}
	return taken + int(body), s.left == 0
}
