package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/tool/local"
)

// Only the host's file "known" shows that the origin has lost a publish, and the system will not read it at first.
func TestAHostThatCannotReadHowFarItHadGotDoesNotGoBackward(t *testing.T) {
	c := start(t, smallest())
	trainer, host, ids := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(0)
	witness := forwardWitness{c, ids, map[*local.Process][]uint64{}}
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	c.awaitEqual(trainer)
	witness.look(host)
	c.expectNothingToRepair() // by its end, the host has had marks above those rows
	c.stopAll(host)           // which notes them
	rows, err := filepath.Glob(filepath.Join(host.Data, "partition-*"))
	c.must(err)
	for _, file := range rows {
		c.must(os.Remove(file)) // as if it had crashed
	}
	known := filepath.Join(host.Data, "known")
	c.must(os.Rename(known, known+"-whole"))
	c.must(os.Symlink(t.TempDir(), known)) // not even root can read a folder as a file

	c.resumeOnBackupsAndEmptyRelays(backups)
	c.awaitUsers(c.Relays["europe"][0], ids)
	c.must(host.Start())
	expectRefusal := func() {
		if rows, err := c.lookUpOnce(host, "users", ids); err == nil {
			t.Fatalf("the host answers at version %d, after %d", rows.Versions[0], witness.served[host][0])
		}
	}
	c.await(func() error {
		expectRefusal()
		if !strings.Contains(host.Log(1000), "refusing until it can read") {
			return errors.New("the host has not said why it refuses")
		}
		return nil
	})

	c.must(os.Rename(known+"-whole", known))
	c.awaitStatus(`europe-host-1: refuses lookups, because this node has seen publishes that the origin has lost`)
	expectRefusal()
}
