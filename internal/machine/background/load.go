package background

import (
	"sync"
	"time"
)

// Rests leave a catch-up an eighth of a core at first. The rows that change meanwhile must be caught up
// with too, as raw rows. So a node whose live rows take more than that would only fall further behind.

const (
	// A node is loaded once live rows have taken loadedWork in one loadWindow.
	loadWindow = time.Second
	loadedWork = loadWindow / 5
)

// load measures the work that a node's live rows make. It is safe for concurrent use.
type load struct {
	mu                  sync.Mutex
	windowBegan, worked time.Duration
	loadedUntil         time.Duration
}

// add counts a piece of work. A load is remembered for so long, since a node that has fallen behind sees no live rows.
func (l *load) add(now, took, remembered time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now-l.windowBegan > loadWindow {
		l.windowBegan, l.worked = now, 0
	}
	l.worked += took
	if l.worked >= loadedWork {
		l.loadedUntil = now + remembered
	}
}

// Loaded reports whether live rows have lately been so much work that a catch-up must not rest.
func (p *Pacer) Loaded(now time.Duration) bool {
	if p == nil {
		return false
	}
	p.load.mu.Lock()
	defer p.load.mu.Unlock()
	return now < p.load.loadedUntil
}

// NoteLiveWork counts the time that live rows have taken, on any number of cores.
func (p *Pacer) NoteLiveWork(now, took time.Duration) {
	if p != nil {
		p.load.add(now, took, p.shift.target)
	}
}
