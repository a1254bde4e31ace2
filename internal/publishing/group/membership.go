package group

import (
	"cmp"
	"encoding/json"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/model/seating"
)

const (
	// seats is the size of a group.
	seats = seating.Size
	// spareSeat is the number of one more, whose member never votes. It is empty except during a move; see move.go.
	spareSeat = seats
)

// founding is where every group's log starts. Because it is past index zero,
// a member with a new id is always sent a snapshot, which carries the membership.
var founding = position{Term: 1, Index: 1}

// position names a log entry.
type position struct{ Term, Index uint64 }

// compare orders logs by their last positions, as Raft's elections do.
func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// seat is a node's place in a group. An id that has left its seat never returns.
type seat struct {
	Node  string
	ID    uint64 // zero until the node claims the seat
	Voter bool
}

// membership says who is in a group. It changes through the group's log, one voter
// at a time. The first seat leads whenever it can.
type membership struct {
	// Era rises with each override; see override.go. The ids that it leaves out are never heard again.
	Era uint64
	// Parent is the era before. Base is how much of the log was known to be committed
	// when a member began this era alone, and zero if a working group began it.
	Parent, Base uint64 `json:",omitempty"`
	// Generation counts changes, from 1 at the founding. Zero means no membership.
	Generation uint64
	Seats      [seats + 1]seat
	// Outgoing is the node whose seat the member in the spare seat is to take.
	Outgoing string `json:",omitempty"`
}

func foundingMembership(nodes seating.Seats) membership {
	ms := membership{Generation: 1}
	for i, node := range nodes {
		ms.Seats[i] = seat{Node: node, ID: uint64(i + 1), Voter: true}
	}
	return ms
}

func (ms membership) newerThan(other membership) bool {
	return cmp.Or(cmp.Compare(ms.Era, other.Era), cmp.Compare(ms.Generation, other.Generation)) > 0
}

// seatOf returns the number of a node's seat, or -1.
func (ms membership) seatOf(node string) int {
	return slices.IndexFunc(ms.Seats[:], func(s seat) bool { return s.Node == node && node != "" })
}

func (ms membership) isVoter(node string) bool {
	number := ms.seatOf(node)
	return number >= 0 && ms.Seats[number].Voter
}

func (ms membership) incoming() seat { return ms.Seats[spareSeat] }

func (ms membership) moving() bool { return ms.incoming().Node != "" }

func (ms membership) position() seating.Position {
	p := seating.Position{Incoming: ms.incoming().Node, Outgoing: ms.Outgoing}
	for i := range p.Seats {
		p.Seats[i] = ms.Seats[i].Node
	}
	return p
}

// withoutMove empties the spare seat. Like the next two, it leaves the generation to its caller.
func (ms membership) withoutMove() membership {
	ms.Seats[spareSeat] = seat{}
	ms.Outgoing = ""
	return ms
}

// withIncomingIn puts the incoming member in another's seat, still as a learner.
func (ms membership) withIncomingIn(number int) membership {
	ms.Seats[number] = ms.incoming()
	return ms.withoutMove()
}

// withFirst has a node change places with the one in the first seat.
func (ms membership) withFirst(node string) membership {
	number := ms.seatOf(node)
	ms.Seats[0], ms.Seats[number] = ms.Seats[number], ms.Seats[0]
	return ms
}

func (ms membership) find(id uint64) (seat, bool) {
	for _, s := range ms.Seats {
		if s.ID == id && id != 0 {
			return s, true
		}
	}
	return seat{}, false
}

func (ms membership) has(id uint64) bool {
	_, found := ms.find(id)
	return found
}

func (ms membership) voters() (count int) {
	for _, s := range ms.Seats {
		if s.Voter {
			count++
		}
	}
	return count
}

// with returns the next membership, in which one seat has changed.
func (ms membership) with(number int, s seat) membership {
	ms.Generation++
	ms.Seats[number] = s
	return ms
}

func (ms membership) confState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, s := range ms.Seats {
		if s.Voter {
			state.Voters = append(state.Voters, s.ID)
		} else if s.ID != 0 {
			state.Learners = append(state.Learners, s.ID)
		}
	}
	return state
}

// changesTo lists what Raft must be told to get from r to next. New voters come
// first, so that there is always one.
func (ms membership) changesTo(next membership) (changes []*raftpb.ConfChange) {
	for _, s := range next.Seats {
		switch old, _ := ms.find(s.ID); {
		case s.ID == 0 || old == s:
		case s.Voter:
			changes = slices.Insert(changes, 0, &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(s.ID)})
		default:
			changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(s.ID)})
		}
	}
	for _, s := range ms.Seats {
		if s.ID != 0 && !next.has(s.ID) {
			changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(s.ID)})
		}
	}
	return changes
}

// asChange wraps r for the log. Raft sees that the entry changes membership,
// and so allows only one at a time; changesTo later says how.
func (ms membership) asChange() *raftpb.ConfChange { return &raftpb.ConfChange{Context: toJSON(ms)} }

// toJSON encodes the small, rare records of this package, none of which can fail.
func toJSON(record any) []byte {
	text, err := json.Marshal(record)
	if err != nil {
		panic(err)
	}
	return text
}
