package mux

import "time"

// Inside a site, a session that is far behind sends raw rows, and one that has caught up forwards coded blocks,
// which may be a fifth of the size. So a connection can have room for all of its sessions' blocks and not for
// their raw rows. If sessions that are behind shared it evenly, none of them would ever catch up.
//
// A connection therefore favours one such session until it has caught up, and then the next. With so many turns,
// it can forward blocks beside its backlog (feed/bases.go). The others that are forwarding are favoured too, so that
// they stay there. The rest still have turns, only fewer.

// favouredWait gives a stream 32 turns for each of another's. With 24 partitions on a connection,
// the favoured one catches up if the connection has room for a fourteenth of all their raw rows.
const favouredWait = evenWait / 32

// fillingWait gives a fill, whose turns are four times as large, as many bytes as one stream that
// forwards. So it ends even if the blocks of the partitions that were filled first could take the whole connection.
const fillingWait = 4 * favouredWait

// Each turn waits for its partition's lock, and on a busy machine for a core. In small turns a connection then carries
// less than its rows change by. So one that has had rows waiting for a second takes turns of about catchUpTurnTime.
const (
	catchUpTurnTime      = 20 * time.Millisecond
	mostCatchUpTurnBytes = 128 << 10
)

// catchUpTurnBytes returns the size of such a turn, or zero if the connection keeps up.
func (c *Conn) catchUpTurnBytes(now time.Duration) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int(min(c.meter.Read(now).Sent*catchUpTurnTime.Seconds(), mostCatchUpTurnBytes))
}

// Standing says how far a session inside a site is from forwarding.
type Standing uint8

const (
	// Ordinary: the session has no rows waiting, or has nothing to gain by catching up.
	Ordinary Standing = iota
	// Behind: it has raw rows to send, and will send only forwarded blocks after the last of them.
	Behind
	// Forwarding: it has caught up, or nearly.
	Forwarding
	// FindingGaps: it sends only digests, and falls further behind until the last of them is answered.
	FindingGaps
	// Filling: it sends the rows of a receiver that has just started, which serves nothing until that is over.
	Filling
	// Outrun: blocks have left it no room for its backlog, so it sends a round of raw rows. Those of the other streams must leave it some.
	Outrun
)

// SetStanding records the session's standing. Call it at the end of each turn.
func (s *Stream) SetStanding(standing Standing) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	endsFill := s.standing == Filling && standing != Filling
	if s.standing = standing; endsFill {
		c.resumeYielded(c.framedAt)
	}
	switch {
	case standing == Behind && c.favoured == nil:
		c.favoured = s
	case standing != Behind && c.favoured == s:
		c.favoured = nil
	}
}

// wait returns how many rounds a stream that joins a queue waits for its turn. It needs the connection's lock.
func (s *Stream) wait() uint64 {
	// A new session may be as late as any, as after a cut. As a punctual one it would wait for 64 turns of each that opened just before.
	if !s.hadTurn {
		return evenWait >> LateSteps
	}
	if s.standing == Forwarding || s.standing == FindingGaps || s.standing == Outrun || s.conn.favoured == s {
		return favouredWait
	}
	if s.standing == Filling {
		return fillingWait
	}
	return evenWait >> s.late
}
