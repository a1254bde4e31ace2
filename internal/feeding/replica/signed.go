package replica

import (
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// Only the origin decides the catalog. It signs what it sends, each node checks
// that, and relays pass on the very bytes that were signed. See trust.Notary.
//
// The signature also lets the origin believe a catalog that comes back up. After a restore or an override, a region may
// hold one that the origin has lost. Each node hands such a catalog to any sender that lacks it, until it reaches the
// origin, which records one that descends from both. See model/catalog/lineage.go.

// maxLost is how many catalogs a node keeps for the origin. Others are handed up again once its catalog has changed.
const maxLost = 8

// Notary makes and checks the origin's signatures.
type Notary interface {
	// Sign is called only on an origin node.
	Sign(catalog []byte) (signature []byte, err error)
	// Verify also returns when the signer's certificate began.
	Verify(catalog, signature []byte) (issued int64, err error)
}

// SetNotary has the node believe only signed catalogs. Call it before the node learns or connects. Without TLS there is none.
func (n *Node) SetNotary(notary Notary) { n.catalog.notary = notary }

// signedCatalog is a catalog, with the bytes in which it travels. It is never changed once shared.
type signedCatalog struct {
	*catalog.Catalog
	message *wire.SignedCatalog
	issued  int64
}

// sign prepares a catalog that the node has from its own log to be sent.
func (n *Node) sign(recorded *catalog.Catalog) *signedCatalog {
	signed := &signedCatalog{Catalog: recorded, message: &wire.SignedCatalog{Catalog: recorded.Encode()}}
	if n.catalog.notary != nil {
		signature, err := n.catalog.notary.Sign(signed.message.Catalog)
		if err != nil {
			n.options.Log.Error("cannot sign the catalog, so no region will take it from this node", "error", err)
		}
		signed.message.Signature = signature
	}
	return signed
}

// SignAgain is for an origin node that has a new certificate. The regions get
// the new signature, so that the authority behind the old one can be retired.
func (n *Node) SignAgain() {
	n.catalog.learning.Lock()
	defer n.catalog.learning.Unlock()
	if known := n.Catalog(); known != nil {
		if signed := n.sign(known); !n.CatalogDamaged() {
			n.catalog.signed.Store(signed)
			n.wakePeers()
		}
	}
}

// ReplaceVoidSignature takes a sender's signature of the node's catalog, if the authority behind its own has been retired.
// The node may have passed that one over when it came, since the retired authority's certificate can be the newer.
// The driver of a relay or host calls it from time to time.
func (n *Node) ReplaceVoidSignature() {
	own := n.catalog.signed.Load()
	if own == nil || n.catalog.notary == nil {
		return
	}
	if _, err := n.catalog.notary.Verify(own.message.Catalog, own.message.Signature); err == nil {
		return
	}
	for _, peer := range n.Peers() {
		sent := peer.signed.Load()
		if sent == nil {
			continue
		}
		if other, err := n.verify(sent); err == nil && other.Includes(own.Catalog) && own.Includes(other.Catalog) {
			n.catalog.learning.Lock()
			n.catalog.signed.CompareAndSwap(own, other)
			n.catalog.learning.Unlock()
			n.wakePeers()
			return
		}
	}
}

func (n *Node) verify(message *wire.SignedCatalog) (signed *signedCatalog, err error) {
	signed = &signedCatalog{message: message}
	if n.catalog.notary != nil {
		signed.issued, err = n.catalog.notary.Verify(message.Catalog, message.Signature)
		if err != nil {
			return nil, fmt.Errorf("the origin does not vouch for this catalog: %w", err)
		}
	}
	signed.Catalog, err = catalog.Decode(message.Catalog)
	return signed, err
}

// SignedCatalog returns the node's catalog as it is sent and saved, or nil.
func (n *Node) SignedCatalog() *wire.SignedCatalog {
	if signed := n.catalog.signed.Load(); signed != nil {
		return signed.message
	}
	return nil
}

// LearnSigned is Learn for what SignedCatalog once returned.
func (n *Node) LearnSigned(message *wire.SignedCatalog) error {
	signed, err := n.verify(message)
	if err == nil {
		n.learn(signed)
	}
	return err
}

// LoadCatalog is LearnSigned for one that was marshalled to a file.
func (n *Node) LoadCatalog(file io.Reader) error {
	encoded, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	var saved wire.SignedCatalog
	if err := proto.Unmarshal(encoded, &saved); err != nil {
		return err
	}
	return n.LearnSigned(&saved)
}

// LostCatalogs returns the catalogs that the node has met, and that its own does not include.
func (n *Node) LostCatalogs() (lost []*catalog.Catalog) {
	for _, signed := range n.lost() {
		lost = append(lost, signed.Catalog)
	}
	return lost
}

func (n *Node) lost() []*signedCatalog {
	if lost := n.catalog.lost.Load(); lost != nil {
		return *lost
	}
	return nil
}

// keepLost notes a catalog for the origin, unless one that the node has includes it. The learning lock is held.
func (n *Node) keepLost(met *signedCatalog) {
	lost := n.lost()
	if n.Catalog().Includes(met.Catalog) || slices.ContainsFunc(lost, func(kept *signedCatalog) bool { return kept.Includes(met.Catalog) }) {
		return
	}
	n.forgetLost(met.Catalog)
	if lost = n.lost(); len(lost) < maxLost {
		n.catalog.lost.Store(new(append(slices.Clone(lost), met)))
		n.wakePeers()
	}
}

// forgetLost drops the lost catalogs that a newer one includes. The learning lock is held.
func (n *Node) forgetLost(newer *catalog.Catalog) {
	kept := slices.DeleteFunc(slices.Clone(n.lost()), func(lost *signedCatalog) bool { return newer.Includes(lost.Catalog) })
	n.catalog.lost.Store(&kept)
}

// catalogToReturn returns a catalog that a sender lacks, and that it has not been handed since its own last changed.
func (p *Peer) catalogToReturn() *wire.SignedCatalog {
	theirs, own := p.catalog.Load(), p.node.catalog.signed.Load()
	if theirs == nil || own == nil {
		return nil
	}
	if theirs != p.returnedTo {
		p.returnedTo, p.returned = theirs, nil
	}
	for _, held := range append([]*signedCatalog{own}, p.node.lost()...) {
		sent := held == p.catalogSent || slices.Contains(p.returned, held.Catalog)
		if !sent && !theirs.Includes(held.Catalog) {
			p.returned = append(p.returned[max(0, len(p.returned)-maxLost):], held.Catalog)
			return held.message
		}
	}
	return nil
}

// receiveReturned takes a catalog that a receiver says this node lacks. It is never put in force here: the origin decides.
func (p *Peer) receiveReturned(message *wire.SignedCatalog) {
	if message == nil {
		return
	}
	returned, err := p.node.verify(message)
	if err != nil {
		return // an honest node's may be signed under an authority that has been retired
	}
	p.node.catalog.learning.Lock()
	defer p.node.catalog.learning.Unlock()
	p.node.keepLost(returned)
}
