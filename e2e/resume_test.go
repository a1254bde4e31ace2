package e2e

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// resumeWithAnEmptiedRelay is a true resume: the origin has lost power, and one relay its folder.
func (c cluster) resumeWithAnEmptiedRelay() {
	c.t.Helper()
	c.stopAll(c.Origins...)
	c.restartOn(nil, c.Relays["europe"][0])
	c.startAll(c.Origins...)
	c.resume()
}

// shownAfterResume returns the version that hosts must show for a row that was published before a resume: the one that the origin reads.
func (c cluster) shownAfterResume(origin *client.Origin, name rowName, published state) uint64 {
	c.t.Helper()
	rows, err := origin.Read(c.ctx, name.table, []uint64{name.id})
	c.must(err)
	if !bytes.Equal(rows[0].Value, published.value) || row.Version(rows[0].Version).Era() != row.Version(published.version).Era()+1 {
		c.t.Fatalf("%v was published as %d, and after one resume the origin reads %x at %d", name, published.version, rows[0].Value, rows[0].Version)
	}
	return rows[0].Version
}

// followResume has a trainer expect its rows under the version of a resume.
func (c cluster) followResume(t *trainer) {
	c.t.Helper()
	origin := c.origin()
	for name := range t.history {
		published := t.latest(name)
		t.history[name] = append(t.history[name], state{c.shownAfterResume(origin, name, published), published.value})
	}
}

// The second resume begins the same era as the first, which the backup lacks.
func TestNoHostGoesBackwardThoughOneBackupIsResumedTwice(t *testing.T) {
	c := start(t, smallest())
	host, ids := c.Hosts[0], hundredUsers(0)
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, ids, nil)
	backups := c.backUpOrigin()
	var served []uint64
	for _, name := range []string{"second", "third"} {
		c.restartOn(backups, c.Processes()...)
		c.resume()
		if rows := c.awaitUsers(host, ids); served != nil && goneBack(rows, served) > 0 {
			t.Fatalf("the host serves %d rows at lower versions", goneBack(rows, served))
		}
		trainer := newTrainer(c.publisher(name))
		c.publishUsers(trainer, 2, ids, nil)
		c.awaitEqual(trainer)
		served = c.awaitUsers(host, ids).Versions
	}
}

// The host has shown the backup's rows under the resume's version, which is above all that the newer folders have.
func TestTheNewerFoldersComeBackAfterAFalseResume(t *testing.T) {
	c := start(t, smallest())
	trainer, host, ids := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	newer := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Processes()...)
	c.resume()
	served := c.awaitUsers(host, ids).Versions

	c.restartOn(newer, c.Origins...)
	c.awaitStatus("holds publishes that the origin has lost")
	c.overrideOnceRegionsAreSafe()
	c.await(func() error {
		rows := c.awaitUsers(host, ids)
		if count := goneBack(rows, served); count > 0 {
			t.Fatalf("the host serves %d rows at lower versions", count)
		}
		for i, id := range ids {
			if !bytes.Equal(rows.Value(i), trainer.latest(rowName{"users", id}).value) {
				return fmt.Errorf("the host has the backup's row %d", id)
			}
		}
		return nil
	})
}

func TestAfterAResumeLookupsScansAndReadsAgreeAndTrainersGoOn(t *testing.T) {
	c := start(t, smallest())
	trainer, host, ids := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	c.resumeWithAnEmptiedRelay()
	c.resume() // which must take no second era
	c.publishUsers(trainer, 2, ids[:50], nil)
	c.restartOn(nil, host)

	read, err := c.origin().Read(c.ctx, "users", ids)
	c.must(err)
	looked := c.awaitUsers(host, ids)
	for i, id := range ids {
		published := trainer.latest(rowName{"users", id})
		isNew := read[i].Version == published.version
		if isNew != (i < 50) || row.Version(read[i].Version).Era() != 1 || !bytes.Equal(read[i].Value, published.value) || looked.Versions[i] != read[i].Version {
			t.Fatalf("row %d was published as %d. The origin reads %d, and the host %d", id, published.version, read[i].Version, looked.Versions[i])
		}
	}
	direct, err := client.DialHost(c.ctx, host.Address, c.As(trust.Reader))
	c.must(err)
	defer direct.Close()
	scanned := 0
	for page, err := range direct.Scan(c.ctx, "users") {
		c.must(err)
		for i, id := range page.IDs {
			if scanned++; page.Versions[i] != looked.Versions[slices.Index(ids, id)] {
				t.Fatalf("a scan has row %d at version %d", id, page.Versions[i])
			}
		}
	}
	if scanned != len(ids) {
		t.Errorf("a scan has %d rows", scanned)
	}
}

func TestARollbackAndAnExportReachBackPastAResume(t *testing.T) {
	c := startWithHistory(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	c.completeBase()
	wanted, point := trainer.model(), c.awaitRestorePoint()
	c.train(trainer)
	c.resumeWithAnEmptiedRelay()
	c.train(trainer)

	exported := t.TempDir()
	c.mustCommand("export", "--at", point, exported)
	c.mustCommand("rollback", "--to", point)
	c.checkValues(wanted)
	c.mustCommand("rollback", "--resume-writers", "--force")
	c.train(newTrainer(c.publisher("next")))
	c.mustCommand("import", exported)
	c.checkValues(wanted)
}

func (c cluster) checkValues(wanted model) {
	c.t.Helper()
	got := c.model()
	for name, want := range wanted {
		if !bytes.Equal(got[name].value, want.value) {
			c.t.Fatalf("%v has another value than it had", name)
		}
	}
	if len(got) != len(wanted) {
		c.t.Fatalf("the origin has %d rows, and had %d", len(got), len(wanted))
	}
}
