package origin

import (
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/history"
)

func TestARescueWithMoreTermsThanAHistoryHasIsNotDecoded(t *testing.T) {
	for terms, want := range map[int]int{history.MaxTerms: history.MaxTerms, history.MaxTerms + 1: 0} {
		encoded, err := proto.Marshal(&freshetv1.RescueRequest{Terms: make([]*freshetv1.RescueRequest_Term, terms)})
		if err != nil {
			t.Fatal(err)
		}
		var decoded freshetv1.RescueRequest
		err = codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, &decoded)
		if len(decoded.Terms) != want || (err == nil) != (want > 0) {
			t.Errorf("of %d terms, %d were decoded (%v)", terms, len(decoded.Terms), err)
		}
	}
}
