//go:build cgo

// Libfreshet is the Go reader as a C library. freshet.h is its interface, loader/entry.c loads it, and `make libfreshet` builds both.
//
// Invariant: no Go pointer reaches C, and no panic does. Every size is checked before a slice is made of C's memory.
package main

// #include "freshet.h"
import "C"

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/larkfeed/freshet/client"
)

func main() {}

// statusError is an error that has a status of its own.
type statusError struct {
	error
	status C.freshet_status
}

func invalid(format string, arguments ...any) error {
	return statusError{fmt.Errorf(format, arguments...), C.FRESHET_INVALID}
}

// guarded turns a panic into an error, also one at an address that is not mapped.
func guarded(work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = statusError{fmt.Errorf("check the pointers that were given, or else report this as a bug: %v", cause), C.FRESHET_INTERNAL}
		}
	}()
	return work()
}

// enter runs the body of a function of freshet.h.
func enter(out *C.freshet_error, work func() error) C.freshet_status {
	err := guarded(work)
	if err == nil {
		return C.FRESHET_OK
	}
	if out != nil {
		_ = guarded(func() error { writeString(out.message[:], err.Error()); return nil }) // the status still tells of the failure
	}
	if own, hasStatus := errors.AsType[statusError](err); hasStatus {
		return own.status
	}
	if errors.Is(err, client.ErrMisfit) {
		return C.FRESHET_MISFIT
	}
	return C.FRESHET_UNAVAILABLE
}

// writeString cuts a text that is too long at the end of a character.
func writeString(to []C.char, text string) {
	text = strings.ToValidUTF8(text[:min(len(text), len(to)-1)], "")
	to[copy(unsafe.Slice((*byte)(unsafe.Pointer(&to[0])), len(to)), text)] = 0
}

// view returns C's memory as a slice. T must have the size of the C type.
func view[T, FromC any](name string, first *FromC, count C.size_t, most uint64) ([]T, error) {
	var each T
	switch {
	case uint64(count) > most:
		return nil, invalid("%s: got %d, which is over the limit of %d", name, count, most)
	case count > 0 && first == nil:
		return nil, invalid("%s is NULL", name)
	case uintptr(unsafe.Pointer(first))%unsafe.Alignof(each) != 0:
		return nil, invalid("%s: align it to %d bytes", name, unsafe.Alignof(each))
	}
	return unsafe.Slice((*T)(unsafe.Pointer(first)), count), nil
}

func within(timeout C.uint32_t) (context.Context, context.CancelFunc, error) {
	if timeout == 0 {
		return nil, nil, invalid("timeout_ms is 0: give a positive time")
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(timeout)*time.Millisecond)
	return ctx, cancel, nil
}

// lastHandle is shared by all kinds, and no number is used twice. So a handle that has ended never names something else.
var lastHandle atomic.Uint64

type handles[T any] struct {
	kind string
	open sync.Map
}

func (h *handles[T]) add(value *T) C.uint64_t {
	handle := C.uint64_t(lastHandle.Add(1))
	h.open.Store(handle, value)
	return handle
}

func (h *handles[T]) get(handle C.uint64_t) (*T, error) { return h.found(h.open.Load(handle)) }

func (h *handles[T]) remove(handle C.uint64_t) (*T, error) {
	return h.found(h.open.LoadAndDelete(handle))
}

func (h *handles[T]) found(value any, isOpen bool) (*T, error) {
	if !isOpen {
		return nil, invalid("the %s has ended, or is none", h.kind)
	}
	return value.(*T), nil
}
