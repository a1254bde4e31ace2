package regional

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestANodeLoadsNothingWhileItCannotReadItsMarks(t *testing.T) {
	for _, name := range []string{"known", "seals"} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			folder, err := disk.OS(path)
			if err != nil {
				t.Fatal(err)
			}
			n := openOn(t, folder)
			n.loaded.Store(false)
			if err := os.Mkdir(filepath.Join(path, name), 0o700); err != nil { // not even root can read that
				t.Fatal(err)
			}
			ctx, stop := context.WithCancel(t.Context())
			stopped := make(chan struct{})
			go func() {
				n.load(ctx)
				close(stopped)
			}()
			for !n.loaded.Load() && !strings.Contains(n.Ready().Error(), filepath.Join(path, name)) {
				time.Sleep(time.Millisecond)
			}
			stop()
			<-stopped
			if n.loaded.Load() {
				t.Error("it went on without that file")
			}
		})
	}
}
