package headroom

import (
	"slices"
	"testing"
	"testing/fstest"
)

func file(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text)} }

func TestAThrottlingLimitIsSeenOnAGroupOrAboveIt(t *testing.T) {
	cgroups := fstest.MapFS{
		"system.slice/memory.high":                 file("4096\n"),
		"system.slice/freshet.service/memory.high": file("max\n"),
		"user.slice/memory.high":                   file("1024\n"),
	}
	for group, want := range map[string][]float64{"/system.slice/freshet.service": {4096}, "/user.slice": {1024}, "/": nil, "": nil} {
		var got []float64
		for _, l := range version2.limitsOn(cgroups, group) {
			got = append(got, l.bytes)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%q has the limits %v, want %v", group, got, want)
		}
	}
}

func TestEachLimitCountsAllThatItsGroupHoldsButItsPageCache(t *testing.T) {
	cgroups := fstest.MapFS{
		"pod/memory.max":      file("1000\n"),
		"pod/memory.stat":     file("anon 700\nfile 250\nshmem 50\nanon_thp 600\nactive_file 200\n"),
		"pod/host/memory.max": file("500\n"), // it has no figures

		"memory/memory.limit_in_bytes":          file("9223372036854771712\n"),
		"memory/pod/memory.limit_in_bytes":      file("1000\n"),
		"memory/pod/memory.stat":                file("rss 0\ntotal_rss 700\ntotal_cache 250\ntotal_shmem 50\n"),
		"memory/pod/host/memory.limit_in_bytes": file("500\n"),
	}
	for _, h := range []hierarchy{version1, version2} {
		var got []pool
		for _, l := range h.limitsOn(cgroups, "/pod/host") {
			got = append(got, l.pool(cgroups, 100, 10))
		}
		if want := []pool{{free: 400, total: 500}, {free: 240, total: 1000}}; !slices.Equal(got, want) {
			t.Errorf("under %q the pools are %v, want %v", h.root, got, want)
		}
	}
}
