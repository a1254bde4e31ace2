package disk

import (
	"errors"
	"io"
	"io/fs"
	"testing"
)

func TestAFolderThatIsEmptiedStaysEmpty(t *testing.T) {
	folder := osFolder(t.TempDir())
	if err := Sign(folder, Identity{Role: originRole}); err != nil {
		t.Fatal(err)
	}
	checkpoint := func() error { return Replace(WhileSigned(folder), "rows", func(io.Writer) error { return nil }) }
	if err := errors.Join(checkpoint(), folder.Remove("rows"), folder.Remove(IdentityFile)); err != nil {
		t.Fatal(err)
	}
	err := checkpoint()
	if names, _ := folder.List(); !errors.Is(err, fs.ErrNotExist) || len(names) > 0 {
		t.Errorf("a checkpoint gave %v, and left %v", err, names)
	}
}
