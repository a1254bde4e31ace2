package intake

import (
	"slices"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func FuzzAMessageIsDecodedAsProtobufWould(f *testing.F) {
	type request = freshetv1.PublishToGroupRequest
	marshal := func(r *request) []byte {
		encoded, _ := proto.Marshal(r)
		return encoded
	}
	rows := &freshetv1.Rows{Table: "items", Ids: []uint64{1, 2}, Values: []byte("values"), Deletes: []uint64{3}, Bulk: true}
	whole := marshal(&request{Group: 1, Rows: rows, Stamp: &freshetv1.Stamp{Writer: "w"}, Call: 7, More: []*request{{Rows: rows, After: 2}, {}, {Rows: &freshetv1.Rows{}}}})
	f.Add(whole)
	f.Add(whole[:len(whole)/2])
	f.Add(slices.Concat(whole, marshal(&request{Rows: &freshetv1.Rows{Ids: []uint64{9}, Values: []byte("later")}})))
	f.Add(marshal(&request{More: []*request{{More: []*request{{}}}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var got Message
		got.Decode(mem.BufferSlice{mem.SliceBuffer(encoded[:len(encoded)/3]), mem.SliceBuffer(encoded[len(encoded)/3:])})
		defer got.buffer.free()
		first := new(request)
		isValid := proto.Unmarshal(encoded, first) == nil && len(first.More) <= MaxMore &&
			!slices.ContainsFunc(first.More, func(r *request) bool { return len(r.More) > 0 })
		if isValid != (got.refusal == nil) {
			t.Fatalf("valid: %t, and refused with %v", isValid, got.refusal)
		}
		want := append([]*request{first}, first.More...)
		first.More = nil
		same := func(a sizedRequest, b *request) bool { return proto.Equal(a.PublishToGroupRequest, b) }
		if isValid && !slices.EqualFunc(got.requests, want, same) {
			t.Errorf("got %v, want %v", got.requests, want)
		}
	})
}
