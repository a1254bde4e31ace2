package network

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

var eastward = Link{From: "west", To: "east"}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// twoSites returns a machine in the west, and one in the east that echoes.
func twoSites(t testing.TB) (network Network, west, east *Machine) {
	network, err := New([]Link{eastward}, 1)
	if errors.Is(err, ErrNotPermitted) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { network.Close() })
	west, east = must(network.AddMachine("west")), must(network.AddMachine("east"))
	listener := must(east.Listen())
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() { defer connection.Close(); _, _ = io.Copy(connection, connection) }()
		}
	}()
	return network, west, east
}

func echo(from, to *Machine, size int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	connection, err := from.Dial(ctx, to.Address)
	if err != nil {
		return err
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(timeout))
	go func() { _, _ = connection.Write(make([]byte, size)) }()
	_, err = io.ReadFull(connection, make([]byte, size))
	return err
}

func timedOut(err error) bool {
	var failure net.Error
	return errors.As(err, &failure) && failure.Timeout()
}

func TestShaperThrottlesAndCountsEveryHeader(t *testing.T) {
	network, west, east := twoSites(t)
	const size, bytesPerSecond = 1_000_000, 2e6
	if err := network.Shape(eastward, 8*bytesPerSecond); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	if err := echo(west, east, size, time.Minute); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(began).Seconds(); took < size/bytesPerSecond {
		t.Errorf("%d bytes passed in %.2f s, faster than the shaper allows", size, took)
	}
	for link, counter := range must(network.Counters()) {
		if least := uint64(size * frameBytes / 1448); counter.Sent < least {
			t.Errorf("%s counted %d bytes; with headers there were at least %d", link, counter.Sent, least)
		}
	}
}

func TestCutIsSilentOneWayAndStillCounted(t *testing.T) {
	network, west, east := twoSites(t)
	heal := must(network.Cut(eastward.Reverse()))
	if err := echo(west, east, 1, 500*time.Millisecond); !timedOut(err) {
		t.Fatalf("across a cut: got %v, want a timeout", err)
	}
	if must(network.Counters())[eastward.Reverse()].Sent == 0 {
		t.Error("the answer to the handshake was not sent, or not counted")
	}
	if err := errors.Join(heal(), echo(west, east, 1, time.Minute)); err != nil {
		t.Fatal(err)
	}
}

func TestImpairmentsAddUp(t *testing.T) {
	network, west, east := twoSites(t)
	must(network.Impair(eastward, Impairment{Delay: 40 * time.Millisecond}))
	must(network.Impair(eastward, Impairment{Delay: 40 * time.Millisecond, Duplicate: 0.5}))
	began := time.Now()
	if err := echo(west, east, 1, time.Minute); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(began); took < 160*time.Millisecond {
		t.Errorf("two round trips took %v, want at least 160ms", took)
	}
	heal := must(network.Impair(eastward, Impairment{Loss: 1}))
	if err := echo(west, east, 1, 500*time.Millisecond); !timedOut(err) {
		t.Fatalf("with every packet lost: got %v, want a timeout", err)
	}
	if err := errors.Join(heal(), echo(west, east, 100_000, time.Minute)); err != nil {
		t.Fatal(err)
	}
}

func TestIsolationSparesOthers(t *testing.T) {
	network, west, east := twoSites(t)
	neighbour := must(network.AddClient("east"))
	rejoin := must(network.Isolate(east, []*Machine{west}))
	if err := echo(west, east, 1, 500*time.Millisecond); !timedOut(err) {
		t.Fatalf("to an isolated machine: got %v, want a timeout", err)
	}
	if err := errors.Join(echo(neighbour, east, 1, time.Minute), rejoin(), echo(west, east, 1, time.Minute)); err != nil {
		t.Fatal(err)
	}
}

func TestClientsCannotUseLinks(t *testing.T) {
	network, _, east := twoSites(t)
	if err := echo(must(network.AddClient("west")), east, 1, time.Second); err == nil {
		t.Error("a client reached another site")
	}
	if sent := must(network.Counters())[eastward].Sent; sent != 0 {
		t.Errorf("an unused link carried %d bytes", sent)
	}
}

func TestWatchSeesTheCountersInOrder(t *testing.T) {
	network, west, east := twoSites(t)
	if err := echo(west, east, 1000, time.Minute); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	epoch, count := time.Now(), 0
	var last Reading
	err := network.Watch(ctx, epoch, time.Millisecond, func(reading Reading) {
		if reading.Before < last.After || reading.After < reading.Before || reading.Counters[eastward].Sent < 1000 {
			t.Errorf("%+v follows %+v", reading, last)
		}
		if last, count = reading, count+1; count == 10 {
			stop()
		}
	})
	if stop(); err != nil || count < 10 {
		t.Errorf("got %d readings and then %v", count, err)
	}
}

// BenchmarkLink echoes bytes over a link: as it starts, shaped, and through a delay line.
func BenchmarkLink(b *testing.B) {
	const size = 64 << 20
	for name, prepare := range map[string]func(Network) error{
		"open":   func(Network) error { return nil },
		"shaped": func(n Network) error { return n.Shape(eastward, 50e9) },
		"line":   func(n Network) error { _, err := n.Impair(eastward, Impairment{}); return err },
	} {
		b.Run(name, func(b *testing.B) {
			network, west, east := twoSites(b)
			err := prepare(network)
			b.SetBytes(size)
			for b.Loop() {
				if err = errors.Join(err, echo(west, east, size, time.Minute)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
