package network

import (
	"errors"
	"os"
	"testing"
	"time"
)

func needsTunnels(t *testing.T) {
	tunnel, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		t.Skip(err)
	}
	tunnel.Close()
}

func TestLargePacketsVanishOnOnePathOnly(t *testing.T) {
	needsTunnels(t)
	network, west, east := twoSites(t)
	neighbour := must(network.AddMachine("west"))
	const headers = 52 // of IP, and of TCP with timestamps
	// A packet passes the link's own line first.
	must(network.Impair(eastward, Impairment{Delay: time.Millisecond}))
	heal := must(network.ImpairPaths([]*Machine{west}, []*Machine{east}, Impairment{Largest: 1400}))
	if err := errors.Join(echo(west, east, 1400-headers, time.Minute), echo(neighbour, east, 100_000, time.Minute)); err != nil {
		t.Fatal(err)
	}
	for _, size := range []int{1401 - headers, 100_000} {
		if err := echo(west, east, size, time.Second); !timedOut(err) {
			t.Fatalf("%d bytes: got %v, want a timeout", size, err)
		}
	}
	if err := errors.Join(heal(), echo(west, east, 100_000, time.Minute)); err != nil {
		t.Fatal(err)
	}
}

func TestSlowCardThrottlesItsOwnSiteToo(t *testing.T) {
	network, _, east := twoSites(t)
	neighbour := must(network.AddClient("east"))
	const bytesPerSecond = 100_000
	heal := must(network.SlowCard(east, 8*bytesPerSecond))
	began := time.Now()
	err := echo(neighbour, east, bytesPerSecond, time.Minute)
	if took := time.Since(began); err != nil || took < 900*time.Millisecond {
		t.Errorf("a second's worth of bytes passed in %v: %v", took, err)
	}
	if err := errors.Join(heal(), echo(neighbour, east, 100*bytesPerSecond, time.Minute)); err != nil {
		t.Fatal(err)
	}
}

func TestDisconnectedMachineIsSilent(t *testing.T) {
	network, _, east := twoSites(t)
	neighbour := must(network.AddClient("east"))
	reconnect := must(network.Disconnect(east))
	if err := echo(neighbour, east, 1, 500*time.Millisecond); !timedOut(err) {
		t.Fatalf("got %v, want a timeout", err)
	}
	if err := errors.Join(reconnect(), echo(neighbour, east, 1, time.Minute)); err != nil {
		t.Fatal(err)
	}
}
