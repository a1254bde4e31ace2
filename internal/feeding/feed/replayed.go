package feed

import "time"

// Live blocks come at the pace of the link, and a host takes them in at once. Those that it has missed come as fast
// as it reads them, and would take every core from its lookups. So the sender marks them, and the host lets them wait.
//
// The log does not keep them for long. So they are marked only while the host is on course
// to reach its end in time. Otherwise they count as live, and the host spends all that it has on them.

const (
	// replayAfter is how long a block must have waited in the log for a replay to begin. A live one waits for a beat.
	replayAfter = time.Second
	// replaySlack is the share by which a replay may grow before it is first off course, since rows come in bursts.
	replaySlack = 0.125
)

// logReplay lasts from a block that has waited long until the end of the log. The zero value is none.
type logReplay struct {
	// rows is how many the receiver lacked when it began.
	rows     int
	began    time.Duration
	onCourse bool
}

// NoteReplay comes before each turn for a plain host. Like AppendBlocks, it changes nothing but the session.
func (s *Sender) NoteReplay(now time.Duration) {
	p, at := s.feed.partition, &s.cursor
	if !s.Forwarding() || at.Next == p.log.End() {
		at.replay = logReplay{}
		return
	}
	lacks := p.log.SizeFrom(at.Next).Rows
	if at.replay.rows == 0 {
		if now-p.log.At(at.Next).Logged < replayAfter {
			return
		}
		at.replay = logReplay{rows: lacks, began: now}
	}
	spent := float64(now-at.replay.began) / float64(p.keepsBlocksFor())
	at.replay.onCourse = float64(lacks) <= float64(at.replay.rows)*(1+replaySlack-spent)
}

// EndReplay stops marking blocks, until NoteReplay begins another replay.
func (s *Sender) EndReplay() { s.cursor.replay = logReplay{} }
