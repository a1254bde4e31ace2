package group

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func FuzzDecode(f *testing.F) {
	one, two := new(uint64(1)), new(uint64(2))
	for _, m := range []Message{
		{Group: 3, question: &question{Start: 1, RequestedID: 9}},
		{answer: &answer{Membership: foundingMembership([seats]string{"a", "b", "c"})}},
		{era: 5, raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: one, Index: one, Entries: []*raftpb.Entry{{Index: two, Data: []byte("x")}}}},
	} {
		f.Add(bytes.Join(m.Encode(), nil))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := Decode(frame)
		if err != nil {
			return
		}
		encoded := bytes.Join(m.Encode(), nil)
		if m, err = Decode(encoded); err != nil || !bytes.Equal(encoded, bytes.Join(m.Encode(), nil)) {
			t.Errorf("%q does not come back as itself: %v", encoded, err)
		}
	})
}

func FuzzReadImageHeader(f *testing.F) {
	var seed bytes.Buffer
	if err := (imageHeader{Member: 1, At: founding}).writeTo(&seed); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.Bytes())
	f.Fuzz(func(_ *testing.T, image []byte) { _, _ = readImageHeader(bytes.NewReader(image)) })
}
