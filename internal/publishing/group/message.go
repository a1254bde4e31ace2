package group

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

// Message goes from one node to another about one group. It has one of raft,
// question and answer, and is never changed once sent.
type Message struct {
	Group    int
	era      uint64
	raft     *raftpb.Message
	pacing   pacing
	question *question
	answer   *answer
	// damaged says that Decode found an entry that fails its checksum.
	damaged bool
}

// question asks a node where it stands in a group.
type question struct {
	// Start names this run of the asker. An answer that repeats it was given after the run began.
	Start uint64
	// At is the time on the asker's clock.
	At time.Duration `json:",omitempty"`
	// Silent says that the asker counts in no quorum yet, and wants a leader's confirmation.
	Silent bool
	// AlsoRestarted is another voter that restarted while the asker could not vouch for the log. See checked.go.
	AlsoRestarted nodeRun `json:",omitzero"`
	// RequestedID asks the leader to give the asker's seat to this new id, if the membership
	// is still Seen. The condition makes a late or repeated request harmless.
	RequestedID uint64 `json:"Claim"`
	Seen        membership
	// Log describes the asker's log, which Subject names, if it has a member. See proof.go.
	Log     *excerpt `json:",omitempty"`
	Subject subject  `json:",omitzero"`
	// Landmark is that of the asker's machine. It stands in for the sums of entries that have been trimmed.
	Landmark Landmark `json:",omitzero"`
	// Busy makes this the reply of a node that is running, but cannot answer yet.
	// An answer with nothing in it would pass for an empty folder's.
	Busy bool `json:",omitempty"`
	// Room and Spare are those of the asker's memory. See full.go.
	Room  room       `json:",omitempty"`
	Spare *nodeSpare `json:",omitempty"`
	// Fitness is the asker's account of itself, if that is new. It rides on a question
	// and not on an answer, so that it reaches a node whose own messages do not get out.
	Fitness *fitness.Report `json:",omitempty"`
}

type answer struct {
	// Start is the question's, and Run names the run of the node that answers.
	Start, Run uint64
	// AskedAt is the question's At, and At the time on the clock of the node that answers.
	AskedAt, At time.Duration `json:",omitempty"`
	// Wall is that node's wall clock, as a time since 1970.
	Wall time.Duration `json:",omitempty"`
	// Membership is the newest that the node knows to be committed.
	Membership membership `json:"Roster"`
	// ID is zero if the node has no member. Lost then says that it once had one.
	ID   uint64
	Lost bool
	Term uint64
	// Last includes entries that are not yet durable.
	Last position
	// Log describes the member's log, and LogCheck is what it found of the asker's. A node without a member gives neither.
	Log      *excerpt  `json:",omitempty"`
	LogCheck *logCheck `json:"Verdict,omitempty"`
	// Leading says that the member leads in Term. Working and Eligible are what its methods of
	// those names report, and HasRivals says that it has heard a member of another history.
	Leading, Working, Eligible, HasRivals bool `json:",omitempty"`
	// Pending are the memberships in the log that have not been applied.
	Pending []membership
	// Confirmed says that a quorum confirmed the node as leader in Term after it was asked.
	Confirmed bool
	// OnceCurrent takes the place of Warm and Reach if the member has not lately been confirmed to be up to date.
	// That may well be the fault of a slow leader, which must not then conclude that nobody can take over.
	OnceCurrent *readiness `json:",omitempty"`
	// Warm says that the member could take over at no cost, and Reach how many regions it could then feed.
	Warm  bool
	Reach int
	// Strangers are the listed relays that are not connected to the node.
	Strangers []string `json:",omitempty"`
	// Unchecked says that the node does not vouch for the log: it is not checked, or only by hearsay.
	Unchecked bool `json:",omitempty"`
	// Survivor says that the member has run, with all that it ever acknowledged, since the group was last checked.
	Survivor bool `json:",omitempty"`
	// Unfit says that the node should not lead this group if another can.
	Unfit bool `json:",omitempty"`
	// Digest is the member's last. Uncompared says that it has none, and is ready for a comparison.
	Digest     Digest
	Uncompared bool
	CopiedFrom string
	// OutvotedIn is the last comparison that found the node's rows wrong.
	OutvotedIn uint64
	// Override is an entry for the leader to propose, and Recorded lists those that a leader has committed.
	Override []byte   `json:",omitempty"`
	Recorded [][]byte `json:",omitempty"`
}

const (
	kindRaft = iota
	kindQuestion
	kindAnswer
)

const (
	envelopeBytes = 1 + 4 + 8
	pacingBytes   = 1 + 4 + 4 + 1
)

// appendTo writes | 1 byte: need | 4: trip, in microseconds | 4: rate | 1: isStrained |.
func (p pacing) appendTo(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(append(dst, byte(p.need)), uint32(min(p.trip, time.Hour).Microseconds()))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(p.rate))
	if p.isStrained {
		return append(dst, 1)
	}
	return append(dst, 0)
}

func cutPacing(src []byte) (p pacing, rest []byte, err error) {
	if len(src) < pacingBytes || need(src[0]) > spare {
		return pacing{}, nil, errors.New("it has no pacing")
	}
	p.need, p.trip = need(src[0]), time.Duration(binary.LittleEndian.Uint32(src[1:]))*time.Microsecond
	p.rate, p.isStrained = int(min(binary.LittleEndian.Uint32(src[5:]), mostRate)), src[9] != 0
	return p, src[pacingBytes:], nil
}

var errMalformed = errors.New("malformed message")

// readiness is an answer's Warm and Reach.
type readiness struct {
	Warm  bool
	Reach int
}

// Bulky reports whether the message belongs with entries. Keep others apart from
// those, or a dense layer will hold up heartbeats.
func (m Message) Bulky() bool {
	return m.raft.GetType() == raftpb.MsgApp || m.raft.GetType() == raftpb.MsgTimeoutNow
}

// Size is roughly the memory that the message holds on to.
func (m Message) Size() int {
	size := 256
	for _, e := range m.raft.GetEntries() {
		size += entrySize(e)
	}
	return size
}

// Encode returns the message in pieces, so that entries need no copying:
//
//	| 1 byte: kind | 4: group | 8: era | JSON of a question or an answer
//	| 1 byte: kind | 4: group | 8: era | 10: pacing | 4: length | Raft's message less its entries' data | for each entry: 4: length | data
func (m Message) Encode() [][]byte {
	front := make([]byte, envelopeBytes, 128)
	binary.LittleEndian.PutUint32(front[1:], uint32(m.Group))
	binary.LittleEndian.PutUint64(front[5:], m.era)
	switch {
	case m.question != nil:
		front[0] = kindQuestion
		return [][]byte{append(front, toJSON(m.question)...)}
	case m.answer != nil:
		front[0] = kindAnswer
		return [][]byte{append(front, toJSON(m.answer)...)}
	}
	r := m.raft
	bare := &raftpb.Message{
		Type: r.Type, To: r.To, From: r.From, Term: r.Term, LogTerm: r.LogTerm, Index: r.Index, Commit: r.Commit,
		Snapshot: r.Snapshot, Reject: r.Reject, RejectHint: r.RejectHint, Context: r.Context,
	}
	pieces := make([][]byte, 1, 1+2*len(r.Entries))
	for _, e := range r.Entries {
		bare.Entries = append(bare.Entries, &raftpb.Entry{Term: e.Term, Index: e.Index, Type: e.Type})
		pieces = append(pieces, binary.LittleEndian.AppendUint32(nil, uint32(len(e.Data))), e.Data)
	}
	front, err := proto.MarshalOptions{}.MarshalAppend(append(m.pacing.appendTo(front), 0, 0, 0, 0), bare)
	if err != nil {
		panic(err) // it has no required fields and no strings
	}
	binary.LittleEndian.PutUint32(front[envelopeBytes+pacingBytes:], uint32(len(front)-envelopeBytes-pacingBytes-4))
	pieces[0] = front
	return pieces
}

// Decode is the inverse of Encode. The message keeps parts of frame.
func Decode(frame []byte) (m Message, err error) {
	if len(frame) < envelopeBytes {
		return Message{}, errMalformed
	}
	m.Group, m.era = int(binary.LittleEndian.Uint32(frame[1:])), binary.LittleEndian.Uint64(frame[5:])
	switch body := frame[envelopeBytes:]; frame[0] {
	case kindQuestion:
		m.question = &question{}
		err = json.Unmarshal(body, m.question)
	case kindAnswer:
		m.answer = &answer{}
		err = json.Unmarshal(body, m.answer)
	case kindRaft:
		if m.pacing, body, err = cutPacing(body); err == nil {
			m.raft, err = decodeRaft(body)
		}
		m.damaged = hasDamagedEntry(m.raft)
	default:
		err = fmt.Errorf("unknown kind %d", frame[0])
	}
	if err != nil {
		return Message{}, fmt.Errorf("%w: %w", errMalformed, err)
	}
	return m, nil
}

func decodeRaft(body []byte) (*raftpb.Message, error) {
	bare, body, err := cutPiece(body)
	if err != nil {
		return nil, err
	}
	r := &raftpb.Message{}
	if err := proto.Unmarshal(bare, r); err != nil {
		return nil, err
	}
	for i, e := range r.Entries {
		e.Data, body, err = cutPiece(body)
		if err != nil {
			return nil, err
		}
		if r.GetType() == raftpb.MsgApp && e.GetIndex() != r.GetIndex()+1+uint64(i) {
			return nil, errors.New("entries are not consecutive")
		}
	}
	if len(body) > 0 {
		return nil, errors.New("bytes follow its entries")
	}
	switch r.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgSnap, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgReadIndexResp:
		if r.GetTerm() > 0 {
			return r, nil
		}
	case raftpb.MsgReadIndex:
		if len(r.Entries) == 1 {
			return r, nil
		}
	}
	return nil, fmt.Errorf("no member sends such a %v", r.GetType())
}

func cutPiece(src []byte) (piece, rest []byte, err error) {
	if len(src) < 4 || uint64(binary.LittleEndian.Uint32(src)) > uint64(len(src)-4) {
		return nil, nil, errors.New("it is cut short")
	}
	end := 4 + int(binary.LittleEndian.Uint32(src))
	return src[4:end:end], src[end:], nil
}
