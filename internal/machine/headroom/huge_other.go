//go:build !linux

package headroom

import "context"

// Gather does nothing: only Linux takes advice about huge pages.
func Gather(context.Context) {}
