package replica_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

func eastHas(relays ...string) *catalog.Catalog {
	var list placement.List
	for _, name := range relays {
		list = append(list, placement.Relay{Name: name, Shard: partition.Shard{Count: 1}})
	}
	return &catalog.Catalog{Settings: catalog.Settings{Relays: map[string]placement.List{"east": list}}}
}

func withBound(c *catalog.Catalog, bound time.Duration, lost ...*catalog.Catalog) *catalog.Catalog {
	file := eastHas("relay", "sibling")
	file.Bound = bound
	return c.Amend(catalog.Poll{Nodes: 1, Files: []*catalog.Catalog{file}, Lost: lost})
}

func feeds(c *replica.Copy, peer *replica.Peer) bool {
	c.RLock()
	defer c.RUnlock()
	return c.OutboundTo(peer) != nil
}

func TestARemovedRelayIsNotFed(t *testing.T) {
	p := newPair(t)
	thief := replica.Identity{Name: "removed", Site: "east", Role: replica.Relay}
	for _, sender := range []*replica.Node{p.origin.Node, p.relay.Node.Node} {
		name, peer := sender.Options().Self.Name, sender.Connect(0, thief, func() {})
		subscribe := func() {
			if err := receiveFrame(peer, 0, subscription()); err != nil {
				t.Fatal(err)
			}
		}
		record := func(file *catalog.Catalog) {
			sender.Learn(sender.Catalog().Amend(catalog.Poll{Nodes: 1, Files: []*catalog.Catalog{file}}))
		}
		record(eastHas("relay", "sibling"))
		record(eastHas("relay", "sibling", "removed"))
		subscribe()
		if !feeds(sender.Copy(partition.BaseModel.Copy(0)), peer) {
			t.Fatalf("%s does not feed a listed relay", name)
		}
		record(eastHas("relay", "sibling"))
		sender.Tick(0)
		if feeds(sender.Copy(partition.BaseModel.Copy(0)), peer) {
			t.Errorf("%s goes on feeding a relay that has been removed", name)
		}
		subscribe()
		if feeds(sender.Copy(partition.BaseModel.Copy(0)), peer) {
			t.Errorf("%s lets a relay that has been removed subscribe", name)
		}
	}
}

func TestARelayHandsBackALostCatalogAndTakesNoRowsUnderAFork(t *testing.T) {
	p, first := newPair(t), withBound(nil, time.Minute)
	lost := withBound(first, 0)
	p.relay.Learn(lost)
	p.origin.Learn(withBound(first, time.Hour))
	p.publish(5)
	p.run(t, 10, untouched)
	frontier := func() row.Version { return p.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Frontier }
	if frontier() != 0 || p.relay.Bound(partition.BaseModel) != 0 || p.origin.Bound(partition.BaseModel) != time.Hour {
		t.Errorf("the relay is at %d with a bound of %v, and the origin's is %v", frontier(), p.relay.Bound(partition.BaseModel), p.origin.Bound(partition.BaseModel))
	}
	p.origin.Learn(withBound(p.origin.Catalog(), time.Hour, p.origin.LostCatalogs()...))
	p.run(t, 10, untouched)
	if frontier() != 5 || p.relay.Bound(partition.BaseModel) != time.Hour || len(p.origin.LostCatalogs())+len(p.relay.LostCatalogs()) > 0 {
		t.Errorf("the relay is at %d with a bound of %v", frontier(), p.relay.Bound(partition.BaseModel))
	}
}

// fakeNotary's signature is the catalog, after a byte for the certificate. It trusts those from oldest on, but for any that is retired.
type fakeNotary struct {
	certificate, oldest byte
	retired             []byte
}

func (n *fakeNotary) Sign(encoded []byte) ([]byte, error) {
	return slices.Concat([]byte{n.certificate}, encoded), nil
}

func (n *fakeNotary) Verify(encoded, signature []byte) (int64, error) {
	if len(signature) == 0 || signature[0] < n.oldest || slices.Contains(n.retired, signature[0]) || !bytes.Equal(signature[1:], encoded) {
		return 0, errors.New("forged")
	}
	return int64(signature[0]), nil
}

func newSignedPair(t *testing.T) (*pair, *fakeNotary) {
	p, notary := newPair(t), &fakeNotary{}
	p.origin.SetNotary(notary)
	p.relay.SetNotary(notary)
	return p, notary
}

func TestAForgedCatalogIsTakenInNeitherDirection(t *testing.T) {
	p, _ := newSignedPair(t)
	p.origin.Learn(withBound(nil, time.Minute))
	p.run(t, 2, untouched)
	forged := withBound(p.origin.Catalog(), 0).Encode()
	sibling := p.relay.Connect(p.now, replica.Identity{Name: "sibling", Site: "east", Role: replica.Relay}, func() {})
	signature := p.relay.SignedCatalog().Signature
	if receiveFrame(sibling, p.now, &wire.Frame{Catalog: forged, CatalogSignature: signature}) == nil || p.relay.Bound(partition.BaseModel) != time.Minute {
		t.Errorf("a sibling was heard out, and the bound is %v", p.relay.Bound(partition.BaseModel))
	}
	_ = receiveFrame(p.toRelay, p.now, &wire.Frame{ReturnedCatalog: &wire.SignedCatalog{Catalog: forged, Signature: signature}})
	if len(p.origin.LostCatalogs()) > 0 {
		t.Error("the origin believes that it has lost a catalog which it never signed")
	}
}

func TestANodeTakesNoRowsBeforeASignedCatalog(t *testing.T) {
	p, _ := newSignedPair(t)
	p.publish(5)
	p.run(t, 10, untouched)
	if frontier := p.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Frontier; frontier != 0 {
		t.Errorf("the relay is at %d", frontier)
	}
}

func TestANewSignatureReachesTheRegionBeforeTheOldAuthorityGoes(t *testing.T) {
	p, notary := newSignedPair(t)
	p.origin.Learn(withBound(nil, time.Minute))
	p.run(t, 2, untouched)
	notary.certificate++
	p.origin.SignAgain()
	p.run(t, 2, untouched)
	notary.oldest++
	if err := p.relay.LearnSigned(p.relay.SignedCatalog()); err != nil {
		t.Errorf("the relay would pass its hosts a catalog that they cannot check: %v", err)
	}
}

func TestANewAuthoritysSignatureIsTakenThoughItsCertificateIsTheOlder(t *testing.T) {
	p, notary := newSignedPair(t)
	notary.certificate = 2
	p.origin.Learn(withBound(nil, time.Minute))
	p.run(t, 2, untouched)
	notary.certificate = 1
	p.origin.SignAgain()
	p.run(t, 2, untouched)
	notary.retired = []byte{2}
	p.relay.ReplaceVoidSignature()
	if err := p.relay.LearnSigned(p.relay.SignedCatalog()); err != nil {
		t.Errorf("the relay would pass its hosts a catalog that they cannot check: %v", err)
	}
}

func TestARemovedRelayCannotShrinkTheOriginsShare(t *testing.T) {
	p := newPair(t)
	p.origin.Senders.Set(map[string][]string{"home": {"origin"}})
	for _, file := range []*catalog.Catalog{eastHas("relay", "sibling"), eastHas("relay", "sibling", "removed"), eastHas("relay", "sibling")} {
		p.origin.Learn(p.origin.Catalog().Amend(catalog.Poll{Nodes: 1, Files: []*catalog.Catalog{file}}))
	}
	thief := p.origin.Connect(0, replica.Identity{Name: "removed", Site: "east", Role: replica.Relay}, func() {})
	if err := receiveFrame(thief, 0, &wire.Frame{Senders: 3}); err != nil || p.origin.Senders.Count() != 1 {
		t.Errorf("the origin shares its budgets among %d nodes (%v)", p.origin.Senders.Count(), err)
	}
}
