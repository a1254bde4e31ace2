// Package page shows a cluster's status in a browser.
//
// It runs beside the cluster, not in it, so it outlives any origin node. It asks
// at one pace however many people watch, and an origin node answers from
// reports that it already has: watching spends no link's budget.
package page

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

const (
	askEvery = time.Second
	// askTimeout leaves an origin node the time to give up on its siblings.
	askTimeout = 4 * time.Second
)

//go:embed assets
var assets embed.FS

// Page serves the status page.
type Page struct {
	// ServeMux takes more paths before Serve.
	*http.ServeMux
	// Script, if set, is the path of one more module for the browser to run.
	Script string

	ask    func(context.Context) (*freshetv1.StatusResponse, error)
	record record
}

// New returns a page that shows what ask answers. Its charts look back by span.
func New(span time.Duration, ask func(context.Context) (*freshetv1.StatusResponse, error)) *Page {
	p := &Page{ServeMux: http.NewServeMux(), ask: ask, record: record{span: span}}
	files, _ := fs.Sub(assets, "assets") // fails only for a malformed name
	p.Handle("GET /", http.FileServerFS(files))
	p.HandleFunc("GET /view.json", p.serveView)
	return p
}

// Serve keeps asking, and answers browsers, until ctx ends. It closes the listener.
func (p *Page) Serve(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	server := &http.Server{Handler: guard(p.ServeMux, listener.Addr()), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	go func() {
		p.keepAsking(ctx)
		server.Close()
	}()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (p *Page) keepAsking(ctx context.Context) {
	for range clock.Ticks(ctx, askEvery) {
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		status, err := p.ask(asking)
		cancel()
		p.record.add(time.Now(), status, err)
	}
}

func (p *Page) serveView(w http.ResponseWriter, _ *http.Request) {
	view, err := p.record.view(time.Now())
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	view.Script = p.Script
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(view) // fails only if the browser has gone
}

// guard keeps other web sites away from a page that has no login. On loopback it answers
// only to loopback's names, or a site could point its own name there and read the page.
func guard(next http.Handler, bound net.Addr) http.Handler {
	private := isLoopback(bound.String())
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if private && !isLoopback(r.Host) {
			http.Error(w, "open this page as localhost, not as "+strconv.Quote(r.Host), http.StatusMisdirectedRequest)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

func isLoopback(address string) bool {
	name := (&url.URL{Host: address}).Hostname()
	return name == "localhost" || net.ParseIP(name).IsLoopback()
}
