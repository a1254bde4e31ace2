package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// As docs/relays.md says. Its sibling confirms the move, so the relay need not wait out the bound.
func TestARelayThatIsMovedToAnotherAddressImportsThere(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)

	sibling, moved := c.Relays["europe"][0], c.Relays["europe"][1]
	moved.Kill()
	address, err := local.FreeAddress()
	c.must(err)
	moved.Address = address
	moved.SetFlag("--listen", address)
	c.must(c.RemoveRelays()) // which only writes the file
	c.restartOn(nil, moved)
	c.awaitReadyz(moved)
	c.awaitNoWarnings()

	sibling.Kill()
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
	c.awaitEqualOn(trainer, append([]*local.Process{moved}, c.Hosts...))
}

// By then its sibling would be the only importer, and a rolling upgrade must not go on to stop that one.
func TestARelayThatTheOriginHasAtAnotherAddressIsNotReady(t *testing.T) {
	c := start(t, smallest())
	relay := c.Relays["europe"][0]
	alias, err := local.FreeAddress()
	c.must(err)
	own := filepath.Join(t.TempDir(), "own.yaml")
	c.writeEdited(own, relay.Address, alias)
	relay.Kill()
	relay.SetFlag("--config", own)
	c.startAll(relay)

	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	if _, err := c.fetch(relay, "/readyz"); err == nil {
		t.Fatal("a relay that cannot import passes /readyz")
	}
	c.awaitTrouble([]*local.Process{relay}, "restart it with "+relay.Address+" in its own file")

	relay.Kill()
	c.writeEdited(own)
	c.startAll(relay)
	c.awaitReadyz(relay)
}

// As docs/relays.md says. The new relay's name sorts before the kept one, so it is the one that dials.
func TestAShardThatHasLostBothRelaysAndTheirAddressesNeedNotWaitOutTheBound(t *testing.T) {
	start(t, smallest()).moveBothRelays()
}

func TestAHostWhoseRelaysHaveAllMovedIsFedOrNamedByStatus(t *testing.T) {
	c := start(t, smallest())
	c.awaitHostRemembered()
	c.moveBothRelays()
	time.Sleep(10 * time.Second)
	host := c.Hosts[0].Name
	if status := c.status(); status.Regions[0].HostsReady < 3 && !strings.Contains(fmt.Sprint(status.Warnings), host) {
		t.Errorf("%s is neither fed nor named", host)
	}
}

func TestAHostWhoseRelaysHaveAllMovedIsFed(t *testing.T) {
	if knownbug.StillFails(t, "is stranded") {
		return
	}
	c := start(t, smallest())
	c.moveBothRelays()
	time.Sleep(10 * time.Second)
	if c.status().Regions[0].HostsReady < 3 {
		t.Errorf("%s is stranded", c.Hosts[0].Name)
	}
}

func TestAHostWhoseRelaysHaveAllMovedIsFedIfOneHasKeptItsFolder(t *testing.T) {
	c := start(t, smallest())
	c.await(func() error {
		_, err := os.Stat(filepath.Join(c.Relays["europe"][1].Data, "host-addresses"))
		return err
	})
	trainer := c.moveBothRelaysAndStart(c.startAll)
	c.awaitEqualOn(trainer, c.Hosts)
}

// moveBothRelays gives both relays new addresses and empty folders.
func (c cluster) moveBothRelays() {
	c.moveBothRelaysAndStart(func(standIn ...*local.Process) { c.restartOn(nil, standIn...) })
}

// moveBothRelaysAndStart leaves it to its caller to start the relay that keeps its name.
func (c cluster) moveBothRelaysAndStart(start func(standIn ...*local.Process)) *trainer {
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)

	lost, kept := c.Relays["europe"][0], c.Relays["europe"][1]
	lost.Kill()
	kept.Kill()
	dead := kept.Address
	var err error
	kept.Address, err = local.FreeAddress()
	c.must(err)
	c.Relays["europe"] = []*local.Process{kept}
	added, err := c.AddRelay("europe", kept.Shard)
	c.must(err)
	added.Kill()
	added.Name = "europe-relay-0"
	added.SetFlag("--name", added.Name)
	added.SetFlag("--tls", c.Credentials(trust.Relay, added.Name))
	c.must(c.RemoveRelays()) // which only writes the file
	c.must(c.Certify())
	c.restartOn(nil, added)
	own := filepath.Join(c.t.TempDir(), "own.yaml")
	c.writeEdited(own, kept.Address, dead)
	kept.SetFlag("--config", own)
	kept.SetFlag("--listen", kept.Address)
	start(kept)
	c.awaitTrouble([]*local.Process{kept}, "restart it with "+kept.Address+" in its own file")

	kept.Kill()
	c.writeEdited(own)
	c.startAll(kept)
	c.awaitReadyz(kept)
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
	c.awaitEqualOn(trainer, []*local.Process{kept, added})
	return trainer
}

// The old process is turned away by every peer, and pays for its calls from a floor, which is 0.5% of this budget.
// The two relays must leave it that, besides the 0.5% that is never handed out.
func TestRelaysLeaveRoomInTheBudgetForTheOldProcessOfOneThatHasMoved(t *testing.T) {
	c := start(t, smallest())
	sibling, moved := c.Relays["europe"][0], c.Relays["europe"][1]
	awaitShares := func(what string, least, most float64) {
		t.Helper()
		c.await(func() error {
			series := fmt.Sprintf(`freshet_link_share_bytes_per_second{to=%q}`, local.OriginSite)
			if part := (c.metric(sibling, series) + c.metric(moved, series)) * 8 / 1e9; part < least || part > most {
				return fmt.Errorf("%s: they may use %.4f of it, want %v to %v", what, part, least, most)
			}
			return nil
		})
	}
	c.awaitReadyz(moved)
	moved.Kill()
	old := *moved
	address, err := local.FreeAddress()
	c.must(err)
	moved.Address = address
	moved.SetFlag("--listen", address)
	moved.SetFlag("--data", t.TempDir())
	c.must(c.RemoveRelays()) // which only writes the file
	c.startAll(moved)
	c.awaitReadyz(moved)
	c.awaitNoWarnings()
	awaitShares("two relays share a budget", 0.994, 0.996)

	own := filepath.Join(t.TempDir(), "own.yaml")
	c.writeEdited(own, moved.Address, old.Address)
	old.SetFlag("--config", own)
	old.SetFlag("--listen", old.Address)
	old.SetFlag("--data", old.Data)
	c.must(old.Start())
	defer old.Kill()
	awaitShares("two relays share a budget with an old process", 0.9, 0.99)
}

// As above, but the old process has another number of partitions, so it is refused before any peer sees two of one name.
func TestRelaysLeaveRoomForAnOldProcessThatIsRefusedInItsGreeting(t *testing.T) {
	c := start(t, smallest())
	sibling, moved := c.Relays["europe"][0], c.Relays["europe"][1]
	c.awaitReadyz(moved)
	moved.Kill()
	old := *moved
	address, err := local.FreeAddress()
	c.must(err)
	moved.Address = address
	moved.SetFlag("--listen", address)
	moved.SetFlag("--data", t.TempDir())
	c.must(c.RemoveRelays()) // which only writes the file
	c.startAll(moved)
	c.awaitReadyz(moved)
	c.awaitNoWarnings()

	own := filepath.Join(t.TempDir(), "own.yaml")
	c.writeEdited(own, moved.Address, old.Address)
	text, err := os.ReadFile(own)
	c.must(err)
	c.must(os.WriteFile(own, regexp.MustCompile(`partitions: \d+`).ReplaceAll(text, []byte("partitions: 48")), 0o600))
	old.SetFlag("--config", own)
	old.SetFlag("--listen", old.Address)
	old.SetFlag("--data", t.TempDir())
	c.must(old.Start())
	defer old.Kill()

	series := fmt.Sprintf(`freshet_link_share_bytes_per_second{to=%q}`, local.OriginSite)
	most := 0.0
	time.Sleep(5 * time.Second)
	for range 5 { // The most of several, since a share dips while it changes hands.
		time.Sleep(time.Second)
		most = max(most, (c.metric(sibling, series)+c.metric(moved, series))*8/1e9)
	}
	if most > 0.99 {
		t.Fatalf("no room is left for the old process: the other two may use %.4f of the budget", most)
	}
}
