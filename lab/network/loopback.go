package network

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

// Loopback returns what is left of a network where namespaces are not
// permitted. Machines are ports of 127.0.0.1. Nothing can be shaped, counted or
// cut, and each attempt fails with [ErrNotPermitted].
func Loopback() Network { return &loopback{taken: map[string]bool{}} }

type loopback struct {
	mutex sync.Mutex
	taken map[string]bool // addresses handed out, which may not be bound yet
}

func (l *loopback) AddMachine(site string) (*Machine, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for {
		listener, err := net.Listen("tcp4", "127.0.0.1:0")
		if err != nil {
			return nil, fmt.Errorf("find a free port: %w", err)
		}
		defer listener.Close() // held until the end, so that the next try gets another
		if address := listener.Addr().String(); !l.taken[address] {
			l.taken[address] = true
			return Here(site, address), nil
		}
	}
}

func (l *loopback) AddClient(site string) (*Machine, error)      { return l.AddMachine(site) }
func (*loopback) Shape(Link, float64) error                      { return ErrNotPermitted }
func (*loopback) Counters() (map[Link]Counter, error)            { return nil, ErrNotPermitted }
func (*loopback) Cut(Link) (Undo, error)                         { return nil, ErrNotPermitted }
func (*loopback) Impair(Link, Impairment) (Undo, error)          { return nil, ErrNotPermitted }
func (*loopback) Isolate(*Machine, []*Machine) (Undo, error)     { return nil, ErrNotPermitted }
func (*loopback) ImpairLocal(*Machine, Impairment) (Undo, error) { return nil, ErrNotPermitted }
func (*loopback) SlowCard(*Machine, float64) (Undo, error)       { return nil, ErrNotPermitted }
func (*loopback) Disconnect(*Machine) (Undo, error)              { return nil, ErrNotPermitted }
func (*loopback) Close() error                                   { return nil }

func (*loopback) ImpairPaths(_, _ []*Machine, _ Impairment) (Undo, error) {
	return nil, ErrNotPermitted
}

func (*loopback) Watch(context.Context, time.Time, time.Duration, func(Reading)) error {
	return ErrNotPermitted
}
