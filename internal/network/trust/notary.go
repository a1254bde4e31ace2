package trust

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/clusterid"
)

// maxSignature leaves room for a chain of several RSA certificates.
const maxSignature = 16 << 10

// Notary signs the catalog with an origin node's key, and checks such signatures on any node.
// So a relay can pass a catalog on, but cannot make one up.
type Notary struct {
	Credentials *Credentials
	// Cluster returns the node's cluster id. A cluster that is made anew usually keeps its
	// certificates, so the id is signed too.
	Cluster func() clusterid.ID
}

// signature is all that a node needs, beside its own ca.crt, to check a catalog.
type signature struct {
	Cluster []byte
	Chain   [][]byte
	Value   []byte
}

// signedText cannot be mistaken for anything that the same key signs in a TLS handshake.
func signedText(cluster, catalog []byte) []byte {
	return slices.Concat([]byte("freshet catalog\x00"), cluster, []byte{0}, catalog)
}

func algorithmOf(certificate *x509.Certificate) (x509.SignatureAlgorithm, crypto.Hash) {
	switch certificate.PublicKeyAlgorithm {
	case x509.RSA:
		return x509.SHA256WithRSA, crypto.SHA256
	case x509.Ed25519:
		return x509.PureEd25519, 0
	}
	return x509.ECDSAWithSHA256, crypto.SHA256
}

// Signer changes when Sign would use another certificate or cluster id.
func (n Notary) Signer() string {
	r, _ := n.Credentials.current()
	return string(n.Cluster()) + string(r.own.Leaf.Signature)
}

// Sign returns this node's signature of an encoded catalog.
func (n Notary) Sign(catalog []byte) ([]byte, error) {
	r, _ := n.Credentials.current()
	key, ok := r.own.PrivateKey.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("the key in %s cannot sign: make it with `freshet certs`", n.Credentials.folder)
	}
	cluster := []byte(n.Cluster())
	_, hash := algorithmOf(r.own.Leaf)
	value, err := crypto.SignMessage(key, rand.Reader, signedText(cluster, catalog), hash)
	if err != nil {
		return nil, err
	}
	return asn1.Marshal(signature{Cluster: cluster, Chain: r.own.Certificate, Value: value})
}

// Verify returns an error unless an origin node of this cluster signed a catalog. It also returns
// when that node's certificate began, in Unix seconds.
//
// A signature outlives its certificate, since a region that is cut off must go on passing its catalog to hosts
// that restart. It does not outlive the authority's place in ca.crt, so replacing the authority voids a thief's.
func (n Notary) Verify(catalog, encoded []byte) (issued int64, err error) {
	var s signature
	if len(encoded) == 0 || len(encoded) > maxSignature {
		return 0, errors.New("it is not signed")
	}
	if _, err := asn1.Unmarshal(encoded, &s); err != nil {
		return 0, fmt.Errorf("malformed signature: %w", err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(s.Chain...))
	if err != nil || len(chain) == 0 {
		return 0, errors.New("malformed signature: it has no certificate")
	}
	leaf := chain[0]
	r, _ := n.Credentials.current()
	options := x509.VerifyOptions{Roots: r.authorities, Intermediates: x509.NewCertPool()}
	options.CurrentTime = slices.MinFunc([]time.Time{time.Now(), leaf.NotAfter}, time.Time.Compare)
	for _, between := range chain[1:] {
		options.Intermediates.AddCert(between)
	}
	if _, err := leaf.Verify(options); err != nil {
		return 0, fmt.Errorf("its signer is not trusted: %w", err)
	}
	signer, err := identityOf(leaf)
	if err != nil || signer.Role != Origin || signer.Cluster != n.Credentials.Cluster {
		return 0, fmt.Errorf("it is signed by %q, which is not an origin node of this cluster", signer)
	}
	if !n.Cluster().Matches(clusterid.ID(s.Cluster)) {
		return 0, errors.New("it is of another cluster of the same name")
	}
	algorithm, _ := algorithmOf(leaf)
	if err := leaf.CheckSignature(algorithm, signedText(s.Cluster, catalog), s.Value); err != nil {
		return 0, fmt.Errorf("it is not what was signed: %w", err)
	}
	return leaf.NotBefore.Unix(), nil
}
