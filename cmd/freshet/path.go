package main

import (
	"fmt"
	"strings"
)

// localPath is a file or folder on this machine.
//
// To the operating system s3://bucket/x is a folder named "s3:". An export would succeed
// there, and its user would believe in a backup. So, as for rsync, a colon before the
// first slash means another place, and is refused.
type localPath string

func (p *localPath) UnmarshalText(text []byte) error {
	path := string(text)
	first, _, _ := strings.Cut(path, "/")
	if strings.Contains(first, ":") || path == "-" {
		return fmt.Errorf("%q is not on this machine, and Freshet uses only local files: name a local or mounted path, "+
			"and copy with another tool; if you do mean a local one, write ./%s", path, path)
	}
	*p = localPath(path)
	return nil
}
