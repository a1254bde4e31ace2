package trust

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestAClientThatChangesItsWorkingFolderTakesUpARenewal(t *testing.T) {
	root := t.TempDir()
	t.Chdir(root)
	synctest.Test(t, func(t *testing.T) {
		client := must(Load(issue("certs", reader)))
		must(0, os.Chdir("/"))
		time.Sleep(year - time.Hour)
		issue(filepath.Join(root, "certs"), reader)
		if end, _ := client.Expiry(); time.Until(end) < year/2 {
			t.Errorf("its certificate still ends at %v: %v", end, client.Trouble())
		}
	})
}

func TestAClientReportsAFolderThatStaysUnreadableAndTheEndOfItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const life = 3 * time.Hour
		root := t.TempDir()
		must(must(OpenAuthority(root, "ranking")).Issue(reader, life/3, life))
		folder, reports := Folder(root, reader), make(chan error, 100)
		client := must(Load(folder))
		client.Watch(func(_ string, trouble error) { reports <- trouble })
		after := func(wait time.Duration) (all error) {
			time.Sleep(wait)
			if len(reports) > 1 {
				t.Errorf("it made %d reports", len(reports))
			}
			for len(reports) > 0 {
				all = errors.Join(all, <-reports)
			}
			return all
		}
		must(0, os.Rename(folder, folder+".away"))
		expect(t, after(3*watchEvery/2), "")
		expect(t, after(time.Minute), "is not a credentials folder")
		must(0, os.Rename(folder+".away", folder))
		expect(t, after(2*time.Hour), "")
		expect(t, after(40*time.Minute), "its certificate ends on")
		runtime.KeepAlive(client)
	})
}
