//go:build !linux

package headroom

import "context"

// GatherUnless does nothing: only Linux takes advice about huge pages.
func GatherUnless(context.Context, func() bool) {}
