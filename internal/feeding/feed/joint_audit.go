package feed

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/fanout"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A receiver that lacks only logged blocks has, at each place in the log, the rows that its relay had there. So all such
// receivers can be asked the same questions. The relay reads its rows once, and logs each Digests between the blocks.
//
// The answers are each session's own, and so is all that follows from them: narrower questions, repairs, and dense layers.
// A session that leaves a joint audit part way asks every question itself.

// jointAudit is a partition's reading of its rows for those sessions.
type jointAudit struct {
	// reading has the ranges that are left. It is nil between audits.
	reading *comparison
	// readUntil is when the rows that have been read are paid for.
	readUntil time.Duration
}

// loggedQuestion is an entry that has no rows.
type loggedQuestion struct {
	// number is its own in the log.
	number uint64
	// questions has the Digests, and then its riders. It is empty in the entry that ends the audit.
	questions []question
}

// mostJointRows is about how many rows are read in one step, under the lock.
const mostJointRows = 4 << 10

// awaitsJointAudit reports whether the session's next audit is to be a joint one.
func (s *Sender) awaitsJointAudit() bool {
	a := &s.audit
	return a.wanted && a.running == nil && !a.verifyWanted && !s.Comparing() && s.lacksOnlyBlocks()
}

// StepJointAudit begins one, or logs the questions that are due. Call it at every tick. It reports whether there may be any to send.
func (p *Partition) StepJointAudit(now time.Duration) bool {
	joint, log := &p.jointAudit, &p.log
	takesPart := func(s *Sender) bool { return s.audit.jointFrom != 0 }
	if joint.reading == nil || !slices.ContainsFunc(log.readers, takesPart) {
		p.beginJointAudit(now)
	}
	// Any session with nothing pending believes its receiver to have just what this copy has.
	asker := slices.IndexFunc(log.readers, func(s *Sender) bool { return takesPart(s) && s.lacksOnlyBlocks() })
	if joint.reading == nil || asker < 0 {
		return false
	}
	reading := joint.reading
	joint.readUntil = max(joint.readUntil, now)
	for first := reading.rowsRead; reading.canAsk() && joint.readUntil <= now+auditBurst && reading.rowsRead-first < mostJointRows; {
		before := reading.rowsRead
		log.readers[asker].appendDigests(now, reading, Pace{Bytes: ServingBytes, Serving: true}, nil, nil)
		joint.readUntil += p.auditTime(reading.rowsRead - before)
		p.logQuestion(now, reading.unanswered)
		reading.unanswered, reading.riders = nil, 0
	}
	if reading.done() {
		joint.reading = nil
		p.logQuestion(now, nil)
	}
	p.limitLog()
	return true
}

// beginJointAudit begins one for the sessions that await it, if there are any.
func (p *Partition) beginJointAudit(now time.Duration) {
	p.jointAudit.reading = nil
	for _, s := range p.log.readers {
		if !s.awaitsJointAudit() {
			continue
		}
		s.audit.wanted, s.audit.jointFrom = false, p.log.End()
		s.audit.running = p.auditOf(true)
		if p.jointAudit.reading == nil {
			p.jointAudit = jointAudit{reading: p.auditOf(false), readUntil: now}
		}
	}
}

// auditOf returns an audit of the dense tables, or of all others.
func (p *Partition) auditOf(dense bool) *comparison {
	c := newComparison(p.Rows, everyValue)
	c.todo = slices.DeleteFunc(c.todo, func(whole stretch) bool { return whole.table.ID().Dense() != dense })
	return c
}

func (p *Partition) logQuestion(now time.Duration, questions []question) {
	const questionMemory = 256
	p.noteGap()
	p.log.Append(fanout.Entry[loggedBlock]{
		Block: loggedBlock{question: &loggedQuestion{number: p.log.End(), questions: questions}},
		Floor: frontier.NewFloor(p.Rows.Frontier), Logged: now,
	}, fanout.Size{Memory: questionMemory * int64(len(questions))})
	for _, reader := range p.log.readers {
		reader.spareBlocks()
	}
}

// mustAsk reports whether a logged question is of the session's audit, and has yet to be sent.
func (s *Sender) mustAsk(logged *loggedQuestion) bool {
	return s.audit.jointFrom != 0 && logged.number >= s.audit.jointFrom
}

// appendLoggedQuestion sends the question at the cursor. It changes nothing but the session.
func (s *Sender) appendLoggedQuestion(logged *loggedQuestion, out []*wire.Message) []*wire.Message {
	a := &s.audit
	defer s.spareBlocks()
	s.cursor.Next++
	if len(logged.questions) == 0 {
		a.jointFrom, a.resting = 0, false
		return out
	}
	a.jointFrom = logged.number + 1
	a.running.unanswered = append(a.running.unanswered, logged.questions...)
	a.running.riders += len(logged.questions) - 1
	return append(out, &wire.Message{Body: &wire.Message_Digests{Digests: logged.questions[0].digests}})
}

// leaveJointAudit has the session go on with its audit alone.
func (s *Sender) leaveJointAudit() {
	if a := &s.audit; a.jointFrom != 0 {
		a.jointFrom, a.resting = 0, false
		a.running.todo = append(s.feed.partition.auditOf(false).todo, a.running.todo...)
		s.spareBlocks()
	}
}
