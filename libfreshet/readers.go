//go:build cgo

package main

// #include "freshet.h"
import "C"

import (
	"strings"
	"sync/atomic"

	"github.com/larkfeed/freshet/client"
)

var readers = handles[reader]{kind: "reader"}

// reader is what a freshet_reader names. It never changes.
type reader struct {
	*region
	// towers is nil unless it was loaded.
	towers *client.Towers
}

// region is what the readers of one freshet_open share.
type region struct {
	// owner has the connections, and chosen is of the model or the release that was asked for.
	owner, chosen *client.Reader
	follows       bool
	// users counts the readers. Once it is zero the connections are closed, and it stays zero.
	users atomic.Int64
}

// current returns a reader of the one release that a lookup may read.
func (r *reader) current() *client.Reader {
	switch {
	case r.towers != nil:
		return r.towers.Reader()
	case r.follows:
		return r.chosen.Live()
	}
	return r.chosen
}

// successor gives out another reader of the same connections.
func (r *reader) successor(towers *client.Towers, out *C.freshet_reader) error {
	for {
		users := r.users.Load()
		if users == 0 {
			return invalid("the reader was closed meanwhile")
		}
		if r.users.CompareAndSwap(users, users+1) {
			*out = readers.add(&reader{r.region, towers})
			return nil
		}
	}
}

//export goOpen
func goOpen(options *C.freshet_options, timeout C.uint32_t, out *C.freshet_reader, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		if options == nil || out == nil {
			return invalid("options or reader is NULL")
		}
		*out = 0
		relays := strings.Fields(strings.ReplaceAll(C.GoString(options.relays), ",", " "))
		model, release := C.GoString(options.model), C.GoString(options.release)
		if len(relays) == 0 || model != "" && release != "" {
			return invalid("give the address of at least one relay, and at most one of model and release")
		}
		tls, err := client.TLS(C.GoString(options.tls))
		if err != nil {
			return invalid("tls: %w", err)
		}
		ctx, cancel, err := within(timeout)
		if err != nil {
			return err
		}
		defer cancel()
		owner, err := client.NewReader(ctx, relays, tls)
		if err != nil {
			return err
		}
		opened := &region{owner: owner, chosen: owner, follows: release == ""}
		if release != "" {
			opened.chosen = owner.InRelease(release)
		} else if model != "" {
			if opened.chosen, err = owner.InModel(model); err != nil {
				_ = owner.Close() // it never fails
				return err
			}
		}
		opened.users.Store(1)
		*out = readers.add(&reader{region: opened})
		return nil
	})
}

//export goClose
func goClose(handle C.freshet_reader, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		r, err := readers.remove(handle)
		if err != nil || r.users.Add(-1) > 0 {
			return err
		}
		return r.owner.Close()
	})
}

//export goDescribe
func goDescribe(handle C.freshet_reader, name *C.char, out *C.freshet_table, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		r, err := readers.get(handle)
		if err != nil {
			return err
		}
		if name == nil || out == nil {
			return invalid("table or description is NULL")
		}
		table, err := r.current().Table(C.GoString(name))
		if err != nil {
			return err
		}
		*out = C.freshet_table{format: C.uint32_t(table.Format), dimension: C.uint32_t(table.Dimension), row_bytes: C.uint64_t(table.Width())}
		writeString(out.release[:], table.Release())
		if r.towers != nil {
			tower, _ := r.towers.Tower(C.GoString(name))
			out.version = C.uint64_t(tower.Version)
			if tower.InEval {
				out.in_eval = 1
			}
		}
		return nil
	})
}
