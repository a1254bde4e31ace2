package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/larkfeed/freshet/knownbug"
)

// docs/origin.md: if one folder is damaged, the node catches up, and the operator does nothing.
// docs/recovery.md: a folder names its cluster twice, and either is enough.
func TestAnOriginNodeRejoinsWithAFlippedBitInItsIdentityFile(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	c := start(t, smallest())
	node := c.Origins[2]
	node.Kill()
	path := filepath.Join(node.Data, "IDENTITY")
	text, err := os.ReadFile(path)
	c.must(err)
	text[len(text)/2] ^= 1
	c.must(os.WriteFile(path, text, 0o600))
	c.must(node.Start())
	c.awaitReadyz(node)
}
