//go:build cgo

package main

// #include "freshet.h"
import "C"

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Go cannot recover from a lack of memory, so a count that is plainly wrong must not get as far as an allocation.
const (
	maxQueries = 1 << 12
	maxRows    = 1 << 24
	maxBytes   = 1 << 46
)

var calls = handles[call]{kind: "call"}

// lookup has its arguments checked. Its ids and buffers are C's memory, and the buffers are exactly as long as is needed.
type lookup struct {
	reader  *client.Reader
	towers  *client.Towers
	queries []client.Query
	into    client.Buffers
	// validity is that of the rows, once the lookup has run.
	validity client.Validity
	// discard is set by freshet_cancel.
	discard atomic.Bool
	// refusal says why no host can be asked.
	refusal error
}

func shapeOf(format, dimension C.uint32_t) (client.Table, error) {
	if format < C.FRESHET_FP32 || format > C.FRESHET_INT8 || dimension == 0 || dimension > row.MaxDimension {
		return client.Table{}, invalid("format %d with dimension %d: give one such as FRESHET_FP32, and from 1 to %d weights", format, dimension, row.MaxDimension)
	}
	return client.Table{Format: client.Format(format), Dimension: int(dimension)}, nil
}

func newLookup(handle C.freshet_reader, first *C.freshet_query, count C.size_t, buffers *C.freshet_buffers) (*lookup, error) {
	r, err := readers.get(handle)
	given, queriesErr := view[C.freshet_query]("queries", first, count, maxQueries)
	if err := cmp.Or(err, queriesErr); err != nil {
		return nil, err
	}
	l := &lookup{reader: r.current(), towers: r.towers, queries: make([]client.Query, len(given))}
	var rows, bytes C.size_t
	for i, query := range given {
		shape, err := shapeOf(query.format, query.dimension)
		ids, idsErr := view[uint64]("ids", query.ids, query.count, maxRows)
		if err := cmp.Or(err, idsErr); err != nil {
			return nil, err
		}
		if query.table == nil {
			return nil, invalid("the table of query %d is NULL", i)
		}
		l.queries[i] = client.Query{Table: C.GoString(query.table), IDs: ids}
		rows, bytes = rows+query.count, bytes+query.count*C.size_t(shape.Width())
		table, err := l.reader.Table(l.queries[i].Table)
		if err != nil {
			l.refusal = err
		} else if err := table.Fits(shape.Format, shape.Dimension); err != nil {
			return nil, err
		}
	}
	if buffers == nil || buffers.rows < rows || buffers.value_bytes < bytes {
		return nil, invalid("the buffers are too short: give room for %d rows, and for %d bytes of values", rows, bytes)
	}
	l.into.Validity, l.into.Discard = &l.validity, &l.discard
	var errs [4]error
	l.into.Values, errs[0] = view[byte]("values", (*byte)(buffers.values), bytes, maxBytes)
	l.into.Versions, errs[1] = view[uint64]("versions", buffers.versions, rows, maxRows)
	l.into.Found, errs[2] = view[bool]("found", buffers.found, rows, maxRows)
	if buffers.answered != nil {
		l.into.Answered, errs[3] = view[bool]("answered", buffers.answered, rows, maxRows)
	}
	return l, cmp.Or(errs[:]...)
}

func (l *lookup) run(ctx context.Context) error {
	l.withdrawRows()
	if l.refusal != nil {
		return l.refusal
	}
	return l.reader.LookupInto(ctx, l.queries, l.into)
}

// handOver is the last step before the caller gets a lookup's outcome, however long after run that is. It leaves no row
// marked as answered that may not be used at this moment.
func (l *lookup) handOver(outcome error) error {
	if _, isFinal := errors.AsType[statusError](outcome); isFinal { // The caller may use no row anyway.
		return outcome
	}
	var stale error
	if l.towers != nil {
		stale = l.towers.Check()
	}
	if stale == nil && l.validity.Ended() {
		stale = errRowsStale
	}
	if stale != nil {
		l.withdrawRows()
	}
	if l.discard.Load() { // Some rows may still be marked.
		return errCancelled
	}
	return cmp.Or(stale, outcome)
}

// withdrawRows goes in steps, so that a cancel need not wait for all of it.
func (l *lookup) withdrawRows() {
	const step = 1 << 16
	for _, column := range [][]bool{l.into.Found, l.into.Answered} {
		for part := range slices.Chunk(column, step) {
			if l.discard.Load() {
				return
			}
			clear(part)
		}
	}
}

//export goLookup
func goLookup(handle C.freshet_reader, queries *C.freshet_query, count C.size_t, buffers *C.freshet_buffers, timeout C.uint32_t, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		l, err := newLookup(handle, queries, count, buffers)
		if err != nil {
			return err
		}
		ctx, cancel, err := within(timeout)
		if err != nil {
			return err
		}
		defer cancel()
		return l.handOver(l.run(ctx))
	})
}

// call is a lookup in the background.
type call struct {
	*lookup
	cancel context.CancelFunc
	// done is closed once the lookup has run, and err is set.
	done chan struct{}
	err  error
	// end is passed after that, by each wait or cancel. Nothing touches the caller's memory once one has passed it.
	end sync.Once
}

//export goStart
func goStart(handle C.freshet_reader, queries *C.freshet_query, count C.size_t, buffers *C.freshet_buffers, timeout C.uint32_t, out *C.freshet_call, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		if out == nil {
			return invalid("call is NULL")
		}
		*out = 0
		l, err := newLookup(handle, queries, count, buffers)
		if err != nil {
			return err
		}
		ctx, cancel, err := within(timeout)
		if err != nil {
			return err
		}
		c := &call{lookup: l, cancel: cancel, done: make(chan struct{})}
		*out = calls.add(c)
		go func() {
			defer close(c.done)
			defer cancel()
			if c.err = guarded(func() error { return l.run(ctx) }); c.err != nil && l.discard.Load() {
				c.err = errCancelled
			}
		}()
		return nil
	})
}

var (
	errPending   error = statusError{errors.New("the lookup has not ended yet"), C.FRESHET_PENDING}
	errCancelled error = statusError{errors.New("the call was cancelled"), C.FRESHET_CANCELLED}
	errRowsStale       = errors.New("the rows may have passed the staleness bound since they came: look them up again")
)

//export goWait
func goWait(handle C.freshet_call, wait C.uint32_t, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		c, err := calls.get(handle)
		if err != nil {
			return err
		}
		if wait > 0 {
			select {
			case <-c.done:
			case <-time.After(time.Duration(wait) * time.Millisecond):
			}
		}
		select {
		case <-c.done:
			c.end.Do(func() { c.err = guarded(func() error { return c.handOver(c.err) }) })
			_, _ = calls.remove(handle) // a cancel may have been first
			return c.err
		default:
			return errPending
		}
	})
}

// goCancel removes the handle only after the lookup has ended. Another thread that finds it gone may free the memory.
//
//export goCancel
func goCancel(handle C.freshet_call, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		c, err := calls.get(handle)
		if err != nil {
			return err
		}
		c.discard.Store(true)
		c.cancel()
		<-c.done
		c.end.Do(func() { c.err = errCancelled })
		_, _ = calls.remove(handle) // a wait may have been first
		return nil
	})
}

//export goDecode
func goDecode(format, dimension C.uint32_t, first *C.uint8_t, bytes C.size_t, out *C.float, count C.size_t, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		shape, err := shapeOf(format, dimension)
		values, valuesErr := view[byte]("values", first, bytes, maxBytes)
		weights, weightsErr := view[float32]("weights", out, count, maxBytes)
		if err := cmp.Or(err, valuesErr, weightsErr); err != nil {
			return err
		}
		width := shape.Width()
		if len(values)%width != 0 || len(values)/width*shape.Dimension != len(weights) {
			return invalid("%d bytes are not the rows of %d weights: each row has %d bytes for %d weights", bytes, count, width, dimension)
		}
		if shape.Format != client.Int8 { // Only that has anything between its rows' weights.
			width = len(values)
		}
		for weights = weights[:0]; len(values) > 0; values = values[width:] {
			weights = client.Decode(weights, shape.Format, values[:width])
		}
		return nil
	})
}
