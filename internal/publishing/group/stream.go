package group

// Raft decides which entries a member is to get. They then wait in that member's *stream*, until they have been read
// from the disk (reads.go) and the member has time for them (giveway.go). A stream only delays appends and cuts them
// at other places, and what leaves it is an append that Raft itself could have sent. So Raft's safety does not rest on it.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// An append has about maxAppendBytes at most, and Raft has maxAppendsInFlight on the way to a member.
const maxAppendBytes, maxAppendsInFlight = 8 << 20, 2

// stream is a leader's appends to one other member.
type stream struct {
	leadership *leadership
	to         uint64

	// latest is Raft's last append, whose heading the next one shares.
	latest *raftpb.Message
	// held are the entries that Raft takes to be sent and are not. They follow after, and are the stream's own slice.
	held  []*raftpb.Entry
	after position
	// reading says that some of held are being read from the disk.
	reading bool

	// flights are the appends that have not been acknowledged, oldest first.
	flights []flight
	// matched is the last index acknowledged. movedAt is when that last rose, or was the end of the log.
	matched uint64
	movedAt time.Duration
	// longestTrip is of the appends that were acknowledged since the last heartbeat.
	longestTrip time.Duration
	// currentAsOf is a time by which the member had all that was committed. It moves to awaitedAt once the member has awaited.
	currentAsOf, awaitedAt time.Duration
	awaited                uint64

	allowance allowance
}

type flight struct {
	last  uint64
	bytes int
	at    time.Duration
}

func (l *leadership) stream(now time.Duration, to uint64) *stream {
	if i := slices.IndexFunc(l.streams, func(s *stream) bool { return s.to == to }); i >= 0 {
		return l.streams[i]
	}
	s := &stream{leadership: l, to: to, movedAt: now, currentAsOf: now, awaitedAt: now, awaited: l.member.hard.Commit}
	l.streams = append(l.streams, s)
	return s
}

// take is given each of Raft's appends.
func (s *stream) take(now time.Duration, message *raftpb.Message) {
	s.latest = message
	if message.GetIndex() != s.after.Index+uint64(len(s.held)) { // Raft has gone back or skipped ahead
		s.forget()
	}
	if len(s.held) == 0 {
		s.after = position{message.GetLogTerm(), message.GetIndex()}
	}
	if len(message.Entries) == 0 {
		s.send(now, 0) // the answer shows whether an append was lost
		return
	}
	s.held = append(s.held, message.Entries...)
	s.flow(now)
}

// forget drops all that is held or on its way. Raft finds out by itself what is missing.
func (s *stream) forget() { s.held, s.flights = nil, nil }

// flow sends as much as may go now.
func (s *stream) flow(now time.Duration) {
	for len(s.held) > 0 && !s.reading {
		count := s.countUpTo(s.mayTake(now))
		if count == 0 {
			return
		}
		if slices.ContainsFunc(s.held[:count], isPlaceholder) {
			s.read(count)
			return
		}
		s.send(now, count)
	}
}

// countUpTo returns how many of the held entries it takes to reach some bytes.
func (s *stream) countUpTo(bytes int) (count int) {
	// The first entry after a restart goes only with the next; see markRestart.
	for count < len(s.held) && (bytes > 0 || count > 0 && s.leadership.member.outline.beginsAfterRestart(s.held[count-1].GetIndex())) {
		bytes -= entrySize(s.held[count])
		count++
	}
	return count
}

func (s *stream) read(count int) {
	m := s.leadership.member
	if s.after.Index < m.storage.base.Index { // the log has been cut meanwhile
		s.forget()
		return
	}
	s.reading = true
	m.storage.read(ReadToSendLane, s.held[:count], func(now time.Duration, read []*raftpb.Entry) {
		s.reading = false
		if m.leadership != s.leadership {
			return
		}
		// A leader's log only grows, so an index still means the same entry.
		for _, e := range read {
			if index := e.GetIndex(); index > s.after.Index && index-s.after.Index <= uint64(len(s.held)) {
				s.held[index-s.after.Index-1] = e
			}
		}
		// What has been read goes by itself. Were it to wait for more, a rising allowance could put it off for good.
		if ready := slices.IndexFunc(s.held, isPlaceholder); ready > 0 {
			s.send(now, min(ready, len(read)))
		}
		s.flow(now)
	})
}

// send sends an append of the first entries that are held.
func (s *stream) send(now time.Duration, count int) {
	message := &raftpb.Message{
		Type: s.latest.Type, To: s.latest.To, From: s.latest.From, Term: s.latest.Term, Commit: s.latest.Commit,
		Index: new(s.after.Index), LogTerm: new(s.after.Term), Entries: s.held[:count:count],
	}
	if count > 0 {
		last, bytes := s.held[count-1], 0
		for _, e := range message.Entries {
			bytes += entrySize(e)
		}
		s.after = position{last.GetTerm(), last.GetIndex()}
		if s.held = s.held[count:]; len(s.held) == 0 {
			s.held = nil
		}
		s.flights = append(s.flights, flight{s.after.Index, bytes, now})
		s.allowance.spend(bytes)
	}
	s.leadership.member.transmit(message, pacing{})
}

// acknowledge is given the member's answer to an append, before Raft is.
func (s *stream) acknowledge(now time.Duration, answer *raftpb.Message) {
	if answer.GetReject() {
		s.flights = nil
		return
	}
	if answer.GetIndex() > s.matched {
		s.matched, s.movedAt = answer.GetIndex(), now
	}
	for len(s.flights) > 0 && s.flights[0].last <= s.matched {
		s.longestTrip = max(s.longestTrip, now-s.flights[0].at)
		s.flights = s.flights[1:]
	}
}

// trip is how long the member's appends have lately taken to be acknowledged.
func (s *stream) trip(now time.Duration) time.Duration {
	if len(s.flights) == 0 {
		return s.longestTrip
	}
	return max(s.longestTrip, now-s.flights[0].at)
}

func (l *leadership) tickStreams(now time.Duration) {
	m := l.member
	l.streams = slices.DeleteFunc(l.streams, func(s *stream) bool { return !m.membership.has(s.to) })
	for _, s := range l.streams {
		if s.matched >= m.last.Index {
			s.movedAt = now
		}
		if s.matched >= s.awaited {
			s.currentAsOf, s.awaitedAt, s.awaited = s.awaitedAt, now, m.hard.Commit
		}
		s.allowance.refill(now, s.need(now))
		s.flow(now)
	}
}

// behindAfter is how far a member may lag before its copy is no longer called current.
const behindAfter = 10 * time.Second

// behind names the voters that are up, and lack entries that were committed long ago.
func (l *leadership) behind(now time.Duration) (nodes []string) {
	for _, s := range l.streams {
		if seat, _ := l.member.membership.find(s.to); seat.Voter && now-s.currentAsOf > behindAfter && l.member.up(now, seat.Node) {
			nodes = append(nodes, seat.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}
