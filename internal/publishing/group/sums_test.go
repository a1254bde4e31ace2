package group

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// entriesOf reads a log of two characters for each entry: its term, and its data.
func entriesOf(log string) (entries []*raftpb.Entry) {
	for i, e := range strings.Fields(log) {
		entries = append(entries, &raftpb.Entry{Term: new(uint64(e[0] - '0')), Index: new(founding.Index + 1 + uint64(i)), Data: WithChecksum([]byte(e[1:]))})
	}
	return entries
}

func sumsOfEntries(entries []*raftpb.Entry) *sums {
	s := &sums{log: sumsOf(founding, nil, nil)}
	s.add(entries)
	return s
}

func TestAMessageOfAnotherFutureContradictsALog(t *testing.T) {
	for name, c := range map[string]struct {
		kind         raftpb.MessageType
		ours, theirs string
		restsOn      uint64 // entries of theirs. An append has the rest.
		want         bool
	}{
		"an append that goes on":             {raftpb.MsgApp, "2a 2b", "2a 2b 2c", 2, false},
		"one that repeats entries":           {raftpb.MsgApp, "2a 2b 2c", "2a 2b 2c 2d", 1, false},
		"one that replaces another term's":   {raftpb.MsgApp, "2a 2b 2c", "2a 3x 3y", 1, false},
		"one that Raft will reject":          {raftpb.MsgApp, "2a 2b 2c", "2a 3x 3y", 2, false},
		"one on top of another future":       {raftpb.MsgApp, "2a 2b", "2a 2x 2y", 2, true},
		"the same, with a like last entry":   {raftpb.MsgApp, "2a 2b 2c", "2a 2x 2c 2d", 3, true},
		"one whose entries Raft would skip":  {raftpb.MsgApp, "2a 2b", "2a 2x 2y", 1, true},
		"a heartbeat":                        {raftpb.MsgHeartbeat, "2a 2b", "2a 2b", 2, false},
		"one that commits another future":    {raftpb.MsgHeartbeat, "2a 2b", "2a 2x", 2, true},
		"an acknowledgement":                 {raftpb.MsgAppResp, "2a 2b 2c", "2a 2b", 2, false},
		"one that another future had earned": {raftpb.MsgAppResp, "2a 2b 2c", "2a 2x", 2, true},
	} {
		entries := entriesOf(c.theirs)
		ours, theirs, index := sumsOfEntries(entriesOf(c.ours)), sumsOfEntries(entries), founding.Index+c.restsOn
		message := &raftpb.Message{Type: c.kind.Enum(), Term: new(uint64(3)), Index: new(index), Commit: new(index)}
		if c.kind != raftpb.MsgAppResp {
			message.LogTerm = new(theirs.at(index).Term)
		}
		if c.kind == raftpb.MsgApp {
			message.Entries = entries[c.restsOn:]
		}
		if ours.contradictMessage(message) {
			t.Errorf("%s: it is dropped while its sum is unknown", name)
		}
		theirs.sign(message)
		sent, err := Decode(slices.Concat(Message{raft: message}.Encode()...))
		if err != nil || ours.contradictMessage(sent.raft) != c.want {
			t.Errorf("%s: want a contradiction: %v (%v)", name, c.want, err)
		}
	}
}

func TestSumsAreTheSameAfterARestartWhereverTheLogWasTrimmed(t *testing.T) {
	entries := entriesOf("2a 2b 2c 3d 3e 5f 5g 5h")
	whole := sumsOfEntries(entries)
	var stored []wal.Entry
	for _, e := range entries {
		stored = append(stored, asLogged(e))
	}
	for saved := 1; saved <= len(entries); saved++ {
		for trimmed := 1; trimmed <= saved; trimmed++ {
			base, want := whole.log[trimmed].position, whole.log[trimmed:]
			if got := sumsOf(base, stored[trimmed:], whole.termEnds(whole.log[saved].Index)); !slices.Equal(got, want) {
				t.Errorf("%d saved, %d trimmed: got %v, want %v", saved, trimmed, got, want)
			}
			// An earlier Freshet's checkpoint has none.
			for i, got := range sumsOf(base, stored[trimmed:], nil) {
				if got.Term == base.Term && got.Sum != 0 || got.Term != base.Term && got != want[i] {
					t.Errorf("%d trimmed, with no sums saved: got %v for %v", trimmed, got, want[i])
				}
			}
		}
	}
}
