package client

import "sync"

// allowance is the overflowBytes that a publisher's lanes share. It takes no lane's lock, so any lane may use it under its own.
type allowance struct {
	mu    sync.Mutex
	taken int64
	// freed is closed when some is next given back. It is nil unless somebody waits.
	freed chan struct{}
}

// take returns nil if it has taken so many bytes, and otherwise a channel that is closed when it is worth trying again.
func (a *allowance) take(bytes int64) (freed <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.taken+bytes <= overflowBytes {
		a.taken += bytes
		return nil
	}
	if a.freed == nil {
		a.freed = make(chan struct{})
	}
	return a.freed
}

func (a *allowance) give(bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.taken -= bytes
	if a.freed != nil {
		close(a.freed)
		a.freed = nil
	}
}
