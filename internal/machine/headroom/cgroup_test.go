package headroom

import (
	"slices"
	"testing"
	"testing/fstest"
)

func TestAThrottlingLimitIsSeenOnAGroupOrAboveIt(t *testing.T) {
	cgroups := fstest.MapFS{
		"system.slice/memory.high":                 {Data: []byte("4096\n")},
		"system.slice/freshet.service/memory.high": {Data: []byte("max\n")},
		"user.slice/memory.high":                   {Data: []byte("1024\n")},
	}
	for group, want := range map[string][]uint64{"/system.slice/freshet.service": {4096}, "/user.slice": {1024}, "/": nil, "": nil} {
		if got := throttlingLimits(cgroups, group); !slices.Equal(got, want) {
			t.Errorf("%q has the limits %v, want %v", group, got, want)
		}
	}
}
