// Package software says which version of Freshet is running.
package software

import (
	"runtime/debug"
	"sync"
)

// version is set by the linker, to what tools/version prints.
var version string

// Version falls back on the tag or the commit that Go stamped, as `go install` does.
var Version = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok && version == "" {
		return build.Main.Version
	}
	return version
})
