// Package trust says who is at the other end of a connection.
//
// One authority signs a certificate for every node and kind of client of a
// cluster. The certificate's one URI is its holder's [Identity]:
//
//	freshet:/CLUSTER/origin/SITE/NAME
//	freshet:/CLUSTER/relay/REGION/NAME
//	freshet:/CLUSTER/host/REGION         any host of the region; add /NAME for one
//	freshet:/CLUSTER/trainer             or reader, monitor, operator
//	freshet:/CLUSTER/trainer/MODEL       a trainer of only that model
//
// A caller verifies a role and not an address, so nodes can move, and hosts
// need not be listed. Package port has the table of what each role may call.
package trust

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// Role is what a certificate's holder may do.
type Role string

// The roles of nodes, and then those of clients.
const (
	Origin Role = "origin"
	Relay  Role = "relay"
	Host   Role = "host"

	Trainer  Role = "trainer"
	Reader   Role = "reader"
	Monitor  Role = "monitor"
	Operator Role = "operator"
)

// Only the certificate of one of Nodes is good for answering a call.
var (
	Nodes   = []Role{Origin, Relay, Host}
	Clients = []Role{Trainer, Reader, Monitor, Operator}
)

const (
	scheme = "freshet"
	// AnyNode is a server name in every node's certificate.
	AnyNode = "node." + scheme
)

// ServerName is what a caller that wants a node of the role looks for in its certificate.
func (r Role) ServerName() string { return string(r) + "." + scheme }

// serverNames lists the names in the certificates of a role. A relay may answer lookups, so it
// passes for a host with clients. A host never passes for a relay, whose rows are believed.
func (r Role) serverNames() []string {
	switch r {
	case Relay:
		return []string{Relay.ServerName(), Host.ServerName(), AnyNode}
	case Origin, Host:
		return []string{r.ServerName(), AnyNode}
	}
	return nil
}

// serverNames adds to those of its role a name in its region for each that clients call it by, such as 5f1c….host.freshet.
// They are for clients that cannot see a certificate's URI, and can only ask for a name.
func (i Identity) serverNames() []string {
	names := i.Role.serverNames()
	for _, role := range []Role{Relay, Host} {
		if slices.Contains(names, role.ServerName()) {
			names = append(names, role.serverNameIn(i.Site))
		}
	}
	return names
}

// serverNameIn has a digest of the region's name, since that may have dots and capitals.
func (r Role) serverNameIn(region string) string {
	digest := sha256.Sum256([]byte(region))
	return hex.EncodeToString(digest[:16]) + "." + r.ServerName()
}

// Identity is who a certificate says that its holder is. Clients have no Site
// or Name. A host without a Name may go by any.
type Identity struct {
	Cluster    string
	Role       Role
	Site, Name string
	// Model, if set, is the only one that a trainer may publish to.
	Model string
}

func (i Identity) String() string {
	return strings.TrimRight(strings.Join([]string{i.Cluster, string(i.Role), cmp.Or(i.Site, i.Model), i.Name}, "/"), "/")
}

func (i Identity) uri() *url.URL {
	return &url.URL{Scheme: scheme, OmitHost: true, Path: "/" + i.String()}
}

// Covers returns an error unless the holder may be the node that it claims to be.
func (i Identity) Covers(role Role, site, name string) error {
	if i.Role == role && i.Site == site && (i.Name == name || i.Name == "" && role == Host) {
		return nil
	}
	return fmt.Errorf("a certificate for %s is not one for %s %q of %q: give each node its own folder from `freshet certs`", i, role, name, site)
}

// Caller returns who made a connection. It is the zero Identity if no certificate was verified.
func Caller(state *tls.ConnectionState) Identity {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	identity, _ := identityOf(state.PeerCertificates[0]) // the handshake has checked it
	return identity
}

func identityOf(certificate *x509.Certificate) (Identity, error) {
	if len(certificate.URIs) != 1 {
		return Identity{}, errors.New("the certificate must have one URI, which names its role: make it with `freshet certs`")
	}
	return parseIdentity(certificate.URIs[0])
}

func parseIdentity(uri *url.URL) (Identity, error) {
	var words [4]string
	copy(words[:], strings.Split(strings.TrimPrefix(uri.Path, "/"), "/"))
	i := Identity{Cluster: words[0], Role: Role(words[1]), Site: words[2], Name: words[3]}
	if i.Role == Trainer {
		i.Site, i.Model = "", words[2]
	}
	node := slices.Contains(Nodes, i.Role) && i.Site != "" && (i.Name != "" || i.Role == Host)
	client := slices.Contains(Clients, i.Role) && i.Site == "" && i.Name == ""
	if i.Cluster == "" || !node && !client || i.uri().String() != uri.String() {
		return Identity{}, fmt.Errorf("the certificate's URI %q names no role in a cluster: make it with `freshet certs`", uri)
	}
	return i, nil
}
