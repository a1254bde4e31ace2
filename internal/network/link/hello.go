package link

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/port"
)

// Protocol rises with every change to frames that an older node would misread, and whenever
// an older node's word can no longer be trusted. Nodes of different protocols exchange nothing.
// The hello's own layout never changes, so any two versions can say why they disagree.
const Protocol = 11

const maxHello = 2048

// hello is the first thing that each end of a connection sends.
type hello struct {
	Protocol int
	Shape    partition.Shape
	Node     replica.Identity
	// Cluster is absent from a StartTLS hello.
	Cluster *clusterid.Affiliation `json:",omitempty"`
	// StartTLS says that its sender talks only under TLS, and tells nothing but its site.
	StartTLS bool `json:"Knock,omitzero"`
	// NoCatalog says that a relay has none.
	NoCatalog bool `json:",omitzero"`
	// CatalogRefused is an origin node's answer that the relay will get none from there yet.
	CatalogRefused bool `json:"Withheld,omitzero"`
}

// startTLS comes before a handshake, since the answer to that must already be charged to some site's link.
func (h hello) startTLS() hello {
	return hello{Protocol: h.Protocol, Node: replica.Identity{Site: h.Node.Site}, StartTLS: true}
}

func (h hello) affiliation() clusterid.Affiliation {
	if h.Cluster == nil {
		return clusterid.Affiliation{} // which matches no cluster
	}
	return *h.Cluster
}

func (h hello) writeTo(w io.Writer) error {
	body, err := json.Marshal(h)
	if err != nil {
		return err
	}
	if len(body) > maxHello {
		return fmt.Errorf("this node's hello takes %d bytes and the limit is %d; shorten its name, site or cluster", len(body), maxHello)
	}
	head := binary.BigEndian.AppendUint16([]byte{port.FeedByte}, uint16(len(body)))
	_, err = w.Write(append(head, body...))
	return err
}

// readHello reads no byte past the hello.
func readHello(r io.Reader) (h hello, err error) {
	var head [3]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return h, err
	}
	length := binary.BigEndian.Uint16(head[1:])
	if head[0] != port.FeedByte || length > maxHello {
		return h, errors.New("the other end is not a Freshet node; check its address")
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil {
		return h, err
	}
	if err := json.Unmarshal(body, &h); err != nil {
		return h, fmt.Errorf("malformed hello: %w", err)
	}
	return h, nil
}

// admit says why the two nodes must not exchange rows, if so. Both ends reach the same decision.
func (h hello) admit(other hello) error {
	self, remote := h.Node, other.Node
	switch {
	case other.StartTLS:
		return errors.New("it uses TLS and this node does not; give --tls to every node, or to none")
	case other.Protocol != h.Protocol:
		return fmt.Errorf("%q speaks feed protocol %d and this node speaks %d; restart the one with the lower number on the other's version of Freshet (see docs/upgrade.md)",
			remote.Name, other.Protocol, h.Protocol)
	case remote.Cluster != self.Cluster:
		return fmt.Errorf("%q belongs to cluster %q and this node to %q; check the addresses in the configuration", remote.Name, remote.Cluster, self.Cluster)
	case other.Shape != h.Shape:
		return fmt.Errorf("%q has %d partitions in %d groups and this node has %d in %d; give both the same configuration",
			remote.Name, other.Shape.Partitions, other.Shape.Groups, h.Shape.Partitions, h.Shape.Groups)
	case remote.Role < replica.Origin || remote.Role > replica.Host:
		return fmt.Errorf("%q has the unknown role %d; run the same version of Freshet on both", remote.Name, remote.Role)
	case remote.Role != replica.Relay && self.Role != replica.Relay:
		return fmt.Errorf("%q is a %s and this node a %s, but every feed has a relay at one end; check the addresses", remote.Name, remote.Role, self.Role)
	case remote.Site != self.Site && (remote.Role == replica.Host || self.Role == replica.Host):
		return fmt.Errorf("%q is in site %q and this node in %q, but hosts never talk across sites; give the host a relay of its own region", remote.Name, remote.Site, self.Site)
	}
	return nil
}
