package group

import (
	"io"
	"log"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Node.Propose promises to copy an entry, and leaves that to Raft, whose authors mean to drop the copy one day.
func TestRaftCopiesWhatIsProposed(t *testing.T) {
	storage := raft.NewMemoryStorage()
	founding := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1}}}
	if err := storage.ApplySnapshot(&raftpb.Snapshot{Metadata: founding}); err != nil {
		t.Fatal(err)
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, ElectionTick: 2, HeartbeatTick: 1, Storage: storage, MaxInflightMsgs: 1, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil || node.Campaign() != nil {
		t.Fatal(err)
	}
	node.Advance(node.Ready())
	entry := []byte("proposed")
	if err := node.Propose(entry); err != nil {
		t.Fatal(err)
	}
	clear(entry)
	if entries := node.Ready().Entries; string(entries[len(entries)-1].Data) != "proposed" {
		t.Error("Raft keeps the caller's memory, which the intake uses again: copy the entry in member.propose")
	}
}
