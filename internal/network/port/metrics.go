package port

import (
	"bytes"
	"net/http"
)

// renderers is how many requests for metrics are worked on at once.
const renderers = 2

// rendered has a handler write to memory, a few requests at a time, and sends the result afterwards.
// A caller that reads nothing then holds only the bytes of its answer, and not the megabyte that it takes to make them.
func rendered(handler http.Handler) http.Handler {
	turns := make(chan struct{}, renderers)
	render := func(answer *heldAnswer, r *http.Request) {
		turns <- struct{}{}
		defer func() { <-turns }()
		handler.ServeHTTP(answer, r)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := &heldAnswer{ResponseWriter: w}
		render(answer, r)
		_, _ = answer.body.WriteTo(w)
	})
}

// heldAnswer keeps back a body. Headers are sent only with that.
type heldAnswer struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (a *heldAnswer) Write(p []byte) (int, error) { return a.body.Write(p) }
