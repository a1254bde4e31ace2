package group

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// The orphan is from the middle of term 5, and the ids of its terms went with its checkpoint.
// The other two members went back to a backup, and have got further in a term 5 of their own.
func TestAnOrphanWithUnnamedTermsIsNotCoveredByAnotherHistory(t *testing.T) {
	stored := &wal.Group{State: wal.State{Commit: 100}, Entries: []wal.Entry{{Term: 5, Index: 100, Type: raftpb.EntryNormal, Length: 4}}}
	g := &group{}
	orphan, err := g.orphanOf(map[int]*wal.Group{g.number: stored}, imageHeader{}, func(wal.Entry) ([]byte, error) { return []byte("lost"), nil }, true).orphan(func([]byte) bool { return false })
	if err != nil {
		t.Fatal(err)
	}
	g.member = &member{group: g, hard: wal.State{Commit: 200}, outline: outlineAt(founding)}
	g.member.admission = admitted
	for index := founding.Index + 1; index <= 200; index++ {
		g.member.outline.add(position{5, index}, raftpb.EntryNormal, 5, func() []byte { return []byte("other") })
	}
	if (&Node{groups: []*group{g}}).Covers(0, orphan.Terms) {
		t.Error("the group has none of the orphan's entries, and its rows would be removed")
	}
}
