package leader

import "time"

const (
	// silence is how long a node that was answering promptly may say nothing before it is dialled afresh.
	// After a cut, TCP can take far longer than that to try again.
	silence = 4 * time.Second
	// longestSilence is the same for the slowest node.
	longestSilence = 20 * time.Second
	// handshakeTimeout applies until the first answer. It is as long as a node allows.
	handshakeTimeout = 10 * time.Second
)

// silenceLimit follows a node's pace, as TCP's retransmission timeout follows the round trip.
// A busy node falls silent by degrees, and dialling it afresh would only make it busier. A cut comes all at once.
//
// A node speaks once a second. After a gap of 3 s it is allowed 12, and that shrinks by a tenth with each prompt answer.
type silenceLimit struct {
	longestGap time.Duration
}

// after takes the gap that an answer has just ended, and returns how long the next may be.
func (l *silenceLimit) after(gap time.Duration) time.Duration {
	l.longestGap = max(gap, l.longestGap*9/10)
	return min(max(4*l.longestGap, silence), longestSilence)
}
