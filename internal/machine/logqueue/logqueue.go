// Package logqueue keeps a log's reader from holding up the program that writes it.
//
// A node logs under its locks. If it wrote straight to a pipe whose reader had stalled, it would stop with that reader.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// mostBytes bounds the lines that wait for the reader. Later ones are dropped, and counted.
	mostBytes = 1 << 20
	// patience is how long a line that finds the queue empty waits to be written, so that a crash just after it does not lose it.
	patience = 2 * time.Millisecond
)

// Queue is an io.Writer of whole lines that never fails, and waits for 2 ms at most. It is safe for concurrent use.
//
// Invariant: one goroutine writes the lines, in order, and it runs exactly while drained is not nil.
type Queue struct {
	out     io.Writer
	dropped func(lines int) []byte

	mu      sync.Mutex
	lines   []line
	bytes   int
	drained chan struct{}
}

// line is some text, and the number of lines that were dropped just after it.
type line struct {
	text         []byte
	droppedAfter int
}

// New returns a queue in front of out. In place of some lines that found no room, it writes what dropped returns.
func New(out io.Writer, dropped func(lines int) []byte) *Queue {
	return &Queue{out: out, dropped: dropped}
}

// Write queues one line.
func (q *Queue) Write(text []byte) (int, error) {
	if drained := q.add(text); drained != nil {
		await(drained, patience)
	}
	return len(text), nil
}

// Flush waits a while for the queue to be written, and reports whether it was.
func (q *Queue) Flush(timeout time.Duration) bool {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	return drained == nil || await(drained, timeout)
}

// add returns nil unless the line has found the writer idle.
func (q *Queue) add(text []byte) (drained chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) > 0 && q.bytes+len(text) > mostBytes {
		q.lines[len(q.lines)-1].droppedAfter++
		return nil
	}
	q.lines, q.bytes = append(q.lines, line{text: bytes.Clone(text)}), q.bytes+len(text)
	if q.drained != nil {
		return nil
	}
	q.drained = make(chan struct{})
	go q.drain()
	return q.drained
}

// drain ignores errors, since there is nowhere to report them. A reader that has gone may be followed by another.
func (q *Queue) drain() {
	for next, ok := q.take(); ok; next, ok = q.take() {
		_, _ = q.out.Write(next.text)
		if next.droppedAfter > 0 {
			_, _ = q.out.Write(q.dropped(next.droppedAfter))
		}
	}
}

func (q *Queue) take() (next line, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == 0 {
		close(q.drained)
		q.lines, q.drained = nil, nil
		return line{}, false
	}
	next, q.lines[0] = q.lines[0], line{}
	q.lines, q.bytes = q.lines[1:], q.bytes-len(next.text)
	return next, true
}

func await(done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}
