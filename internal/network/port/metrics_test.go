package port

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
)

// unread is an answer whose caller takes only gzip's header until it is released.
type unread struct {
	*httptest.ResponseRecorder
	stuck    func()
	released chan struct{}
}

func (u unread) Write(p []byte) (int, error) {
	if len(p) > 10 {
		u.stuck()
		<-u.released
	}
	return len(p), nil
}

func TestMetricsThatAreNotReadHoldLittleMemory(t *testing.T) {
	const callers = 100
	p := must(Listen("127.0.0.1:0", Security{}))
	defer p.Close()
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // the second empties pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, released := heap(), make(chan struct{})
	var stuck, answering sync.WaitGroup
	stuck.Add(callers)
	for range callers {
		request := httptest.NewRequest(http.MethodGet, "/metrics", nil)
		request.Header.Set("Accept-Encoding", "gzip")
		answering.Go(func() { p.serveHTTP(unread{httptest.NewRecorder(), sync.OnceFunc(stuck.Done), released}, request) })
	}
	stuck.Wait()
	if each := (heap() - before) / callers; each > 32<<10 {
		t.Errorf("each caller holds %d KiB", each>>10)
	}
	close(released)
	answering.Wait()
}
