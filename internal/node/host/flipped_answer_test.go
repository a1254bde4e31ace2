package host

import (
	"context"
	"fmt"
	"path"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/client"
)

// flipper flips one bit of the next request or answer of a method, as it is on the wire.
type flipper struct {
	method    string
	inRequest bool
	bit       int
	// armed stays set if the message has no such bit.
	armed bool
}

func (f *flipper) flip(m proto.Message) error {
	data, _ := proto.Marshal(m)
	if f.bit >= 8*len(data) {
		return nil
	}
	data[f.bit/8] ^= 1 << (f.bit % 8)
	f.armed = false
	return proto.Unmarshal(data, m)
}

func (f *flipper) intercept(ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if !f.armed || path.Base(method) != f.method {
		return call(ctx, method, request, reply, cc, options...)
	}
	sent := proto.Clone(request.(proto.Message))
	if f.inRequest {
		if err := f.flip(sent); err != nil {
			return err
		}
	}
	if err := call(ctx, method, sent, reply, cc, options...); err != nil || f.inRequest {
		return err
	}
	return f.flip(reply.(proto.Message))
}

func TestNoBitOfARequestOrAnAnswerCanFlipAndChangeTheRowsThatAReadReturns(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	layers := map[uint64][]byte{1: {1, 2, 3, 4}, 2: {5, 6}}
	r.publish(items, model(6, 1))
	r.publish(tower, layers)
	options := r.hostOptions(whole)
	plain, _ := r.startHost(options)
	r.await(r.holds(plain, "items", model(6, 1)))
	r.await(r.holds(plain, "tower", layers))

	var f flipper
	host, err := client.DialHost(t.Context(), options.Listen, grpc.WithChainUnaryInterceptor(f.intercept))
	r.check(err)
	defer host.Close()
	// read describes all that it was given, up to an error.
	read := func(method, table string) (text string, _ error) {
		add := func(rows *client.Rows) {
			for i, id := range rows.IDs {
				text += fmt.Sprintln(id, rows.Versions[i], rows.Found[i], rows.Value(i))
			}
			text += fmt.Sprintf("%x", rows.Values)
		}
		if method == "LookupMany" {
			rows, err := host.Lookup(t.Context(), table, []uint64{2, 99, 1})
			if err == nil {
				add(rows)
			}
			return text, err
		}
		for page, err := range host.Scan(t.Context(), table) {
			if err != nil {
				return text, err
			}
			add(page)
		}
		return text, nil
	}
	for _, method := range []string{"LookupMany", "Scan"} {
		for table, step := range map[string]int{"items": 31, "tower": 1} { // its wide rows would take long
			f.armed = false
			want, err := read(method, table)
			r.check(err)
			for _, inRequest := range []bool{false, true} {
				for bit := 0; bit == 0 || !f.armed; bit += step {
					f = flipper{method, inRequest, bit, true}
					if got, err := read(method, table); err == nil && got != want || len(got) > len(want) || got != want[:len(got)] {
						t.Fatalf("%s of %s, with %+v, gave\n%s\nin place of\n%s", method, table, f, got, want)
					}
				}
			}
		}
	}
}

// BenchmarkLookup measures a host and its client together, over loopback.
func BenchmarkLookup(b *testing.B) {
	const rows = 200_000
	r := newRegion(b)
	r.publish(items, model(rows, 1))
	host, _ := r.startHost(r.hostOptions(whole))
	r.await(r.holds(host, "items", model(rows, 1)))
	for _, count := range []int{1, 1000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			ids, next := make([]uint64, count), uint64(0)
			for b.Loop() {
				for i := range ids {
					ids[i], next = next, (next+7919)%rows
				}
				if _, err := host.Lookup(b.Context(), "items", ids); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
