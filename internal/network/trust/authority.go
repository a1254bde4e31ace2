package trust

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	authorityFolder  = "authority"
	authorityKeyFile = "ca.key"
	authorityLife    = 10 * 365 * 24 * time.Hour
	// backdating lets a machine whose clock is behind take a new certificate.
	backdating = 7 * 24 * time.Hour
)

// Authority signs a cluster's certificates, and keeps them in a tree of folders.
type Authority struct {
	root string
	own  tls.Certificate
	// trusted is the text of ca.crt: own, and any others that were appended to it.
	trusted []byte
}

// OpenAuthority opens the authority in a tree. If the tree is empty, it makes one.
func OpenAuthority(root, cluster string) (*Authority, error) {
	folder := filepath.Join(root, authorityFolder)
	if entries, _ := os.ReadDir(root); len(entries) == 0 {
		if err := createAuthority(folder, cluster); err != nil {
			return nil, err
		}
	}
	own, err := tls.LoadX509KeyPair(filepath.Join(folder, authorityFile), filepath.Join(folder, authorityKeyFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not empty, and has no authority: %w: put back %s, or choose an empty folder and replace every certificate", root, err, folder)
	}
	if own.Leaf.Subject.CommonName != cluster {
		return nil, fmt.Errorf("%s is for cluster %q, not %q: give each cluster a folder of its own", root, own.Leaf.Subject.CommonName, cluster)
	}
	trusted, err := os.ReadFile(filepath.Join(folder, authorityFile))
	return &Authority{root: root, own: own, trusted: trusted}, err
}

func createAuthority(folder, cluster string) error {
	key, err := openKey(filepath.Join(folder, authorityKeyFile))
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		// The serial number tells it from its successor, for software that finds an issuer by name.
		Subject:   pkix.Name{CommonName: cluster, SerialNumber: rand.Text()[:8]},
		NotBefore: time.Now().Add(-backdating), NotAfter: time.Now().Add(authorityLife),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	return sign(filepath.Join(folder, authorityFile), template, template, key.Public(), key)
}

// Folder returns where a tree has an identity's credentials.
func Folder(root string, i Identity) string {
	switch {
	case i.Model != "":
		return filepath.Join(root, string(i.Role)+"@"+i.Model)
	case i.Role != Host:
		return filepath.Join(root, string(i.Role), i.Name)
	case i.Name == "":
		return filepath.Join(root, string(i.Role), i.Site)
	}
	return filepath.Join(root, string(i.Role), i.Site+"@"+i.Name)
}

// SingleHosts returns the names of a region's hosts that have a folder of their own in a tree.
func SingleHosts(root, region string) (names []string, err error) {
	entries, err := os.ReadDir(filepath.Join(root, string(Host)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if name, found := strings.CutPrefix(entry.Name(), region+"@"); found && entry.IsDir() {
			names = append(names, name)
		}
	}
	return names, err
}

// Issue sees that an identity has credentials that last for keep or longer. If
// it has none, it signs ones that last for life, and reports so. A key is never replaced.
func (a *Authority) Issue(i Identity, keep, life time.Duration) (signed bool, err error) {
	if parsed, err := parseIdentity(i.uri()); err != nil || parsed != i {
		return false, fmt.Errorf("%q cannot be named in a certificate: leave out empty names and slashes", i)
	}
	folder := Folder(a.root, i)
	key, err := openKey(filepath.Join(folder, keyFile))
	if err != nil {
		return false, err
	}
	if err := replace(filepath.Join(folder, authorityFile), a.trusted, 0o644); err != nil {
		return false, err
	}
	if old, err := read(folder); err == nil && old.identity == i && time.Until(old.own.Leaf.NotAfter) >= keep &&
		old.own.Leaf.CheckSignatureFrom(a.own.Leaf) == nil && slices.Equal(old.own.Leaf.DNSNames, i.serverNames()) {
		return false, nil
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: string(i.Role)}, URIs: []*url.URL{i.uri()},
		NotBefore: time.Now().Add(-backdating), NotAfter: time.Now().Add(life),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if template.NotAfter.After(a.own.Leaf.NotAfter) {
		return false, fmt.Errorf("the authority ends on %s: ask for a shorter life, or replace it as docs/security.md says", a.own.Leaf.NotAfter.Format(time.DateOnly))
	}
	if slices.Contains(Nodes, i.Role) {
		template.DNSNames = i.serverNames()
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return true, sign(filepath.Join(folder, certificateFile), template, a.own.Leaf, key.Public(), a.own.PrivateKey)
}

func sign(path string, template, issuer *x509.Certificate, subject crypto.PublicKey, key crypto.PrivateKey) error {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, subject, key)
	if err != nil {
		return err
	}
	return replace(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o644)
}

// openKey reads a key, or makes one. It is P-256, because gRPC's C core takes no Ed25519.
func openKey(path string) (crypto.Signer, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return createKey(path)
	}
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(text); block != nil {
		key, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if signer, ok := key.(crypto.Signer); ok {
			return signer, nil
		}
	}
	return nil, fmt.Errorf("%s is not a PKCS #8 key: remove it to have a new one made", path)
}

func createKey(path string) (crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return nil, err
	}
	return key, replace(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}

// replace writes a file so that a running node never reads half of it.
func replace(path string, text []byte, mode fs.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name()) // if it was not renamed
	_, err = file.Write(text)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
