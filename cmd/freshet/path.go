package main

import (
	"fmt"
	"strings"

	"github.com/larkfeed/freshet/internal/tool/paths"
)

// localPath is a file or folder on this machine.
//
// To the operating system gs://bucket/x is a folder named "gs:". An export would succeed
// there, and its user would believe in a backup. So, as for rsync, a colon before the
// first slash means another place, and is refused.
type localPath string

func (p *localPath) UnmarshalText(text []byte) error {
	path := string(text)
	first, _, _ := strings.Cut(path, "/")
	if strings.Contains(first, ":") || path == "-" {
		return fmt.Errorf("%q is not on this machine: name a local or mounted path, or for a model's files one like s3://bucket/folder; "+
			"if you do mean a local one, write ./%s", path, path)
	}
	*p = localPath(path)
	return nil
}

// modelPath is where a model's files are: a localPath, or an address in an object store.
type modelPath localPath

func (p *modelPath) UnmarshalText(text []byte) error {
	if paths.InBucket(string(text)) {
		*p = modelPath(text)
		return nil
	}
	return (*localPath)(p).UnmarshalText(text)
}
