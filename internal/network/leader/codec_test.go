package leader

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/encoding"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func requestOf(size int) *freshetv1.PublishToGroupRequest {
	return &freshetv1.PublishToGroupRequest{Group: 7, Rows: &freshetv1.Rows{Table: "items", Values: bytes.Repeat([]byte{byte(size)}, size)}}
}

func TestAPublishIsEncodedAsUsualInABufferOfAboutItsSize(t *testing.T) {
	c := newCodec()
	for _, size := range []int{1, 5000, 47_001, 46_002, 600_003, 3<<20 + 4} {
		got, err := c.Marshal(requestOf(size))
		want, _ := c.CodecV2.Marshal(requestOf(size))
		if err != nil || !bytes.Equal(got.Materialize(), want.Materialize()) {
			t.Fatalf("%d bytes of rows are encoded otherwise: %v", size, err)
		}
		if room := cap(got[0].ReadOnlyData()); room > 2*size+100 {
			t.Errorf("%d bytes of rows took a buffer of %d", size, room)
		}
		got.Free()
	}
}

func BenchmarkEncodingANodesShareOfAStep(b *testing.B) {
	request := requestOf(47_000)
	for name, c := range map[string]encoding.CodecV2{"own": newCodec(), "gRPC's": newCodec().CodecV2} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encoded, _ := c.Marshal(request)
				encoded.Free()
			}
		})
	}
}
