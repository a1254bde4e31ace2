package origin

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// damaging has the next call that it is given go through damage.
type damaging struct {
	next atomic.Pointer[func(request, reply any, call func(request any) error) error]
}

func (d *damaging) option() grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		call := func(request any) error { return invoke(ctx, method, request, reply, cc, options...) }
		if damage := d.next.Swap(nil); damage != nil {
			return (*damage)(request, reply, call)
		}
		return call(request)
	})
}

func damageAnswer[Answer any](d *damaging, flip func(Answer)) {
	d.next.Store(new(func(request, reply any, call func(any) error) error {
		err := call(request)
		if err == nil {
			flip(reply.(Answer))
		}
		return err
	}))
}

func damageRequest[Request proto.Message](d *damaging, flip func(Request)) {
	d.next.Store(new(func(request, _ any, call func(any) error) error {
		sent := proto.CloneOf(request.(Request))
		flip(sent)
		return call(sent)
	}))
}

func dialDamaging(t *testing.T, address string) (*client.Origin, *damaging) {
	d := &damaging{}
	origin, err := client.DialOrigin(t.Context(), []string{address}, d.option())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { origin.Close() })
	return origin, d
}

func TestAReadOrAListingThatArrivesDamagedIsAskedForAgain(t *testing.T) {
	publisher, address := startOrigin(t)
	versions, err := publisher.Publish(t.Context(), items(0, 2000))
	if err != nil {
		t.Fatal(err)
	}
	origin, d := dialDamaging(t, address)

	for name, damage := range map[string]func(){
		"value":   func() { damageAnswer(d, func(r *freshetv1.ReadResponse) { r.Values[0][9] ^= 1 }) },
		"version": func() { damageAnswer(d, func(r *freshetv1.ReadResponse) { r.Versions[0] ^= 1 }) },
	} {
		damage()
		rows, err := origin.Read(t.Context(), "items", []uint64{7})
		if err != nil || rows[0].Version != versions[7] || !bytes.Equal(rows[0].Value, make([]byte, 256)) {
			t.Errorf("a read with a damaged %s gave %v, %v", name, rows, err)
		}
	}

	for _, withoutValues := range []bool{false, true} {
		request := &freshetv1.ListRequest{Table: "items", WithoutValues: withoutValues}
		want, err := origin.List(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		for name, damage := range map[string]func(){
			"id":      func() { damageAnswer(d, func(r *freshetv1.ListResponse) { r.Ids[0] ^= 1 }) },
			"version": func() { damageAnswer(d, func(r *freshetv1.ListResponse) { r.Versions[0] ^= 1 }) },
			"value": func() {
				damageAnswer(d, func(r *freshetv1.ListResponse) { r.Values = append(r.Values[len(r.Values)/2:], 1) })
			},
			"next":      func() { damageAnswer(d, func(r *freshetv1.ListResponse) { r.Next ^= 1 }) },
			"beginning": func() { damageRequest(d, func(r *freshetv1.ListRequest) { r.From ^= 1 << 63 }) },
		} {
			damage()
			got, err := origin.List(t.Context(), request)
			if err != nil || !slices.Equal(got.Ids, want.Ids) || !slices.Equal(got.Versions, want.Versions) || !bytes.Equal(got.Values, want.Values) || got.Next != want.Next {
				t.Errorf("a listing with a damaged %s differs (%v)", name, err)
			}
		}
	}
}
