package trust

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// The files of a credentials folder.
const (
	authorityFile   = "ca.crt"
	certificateFile = "tls.crt"
	keyFile         = "tls.key"
)

const (
	// rereadEvery is how old a reading of the folder may be when it is used.
	rereadEvery = time.Second
	// warnBefore is how long before its end a certificate counts as trouble.
	warnBefore = 14 * 24 * time.Hour
)

// Credentials follows the files of a folder, so that they can be replaced without
// a restart. It is safe for concurrent use. Nil stands for doing without TLS.
type Credentials struct {
	// Identity never changes: files that are for someone else are not taken up.
	Identity
	folder string

	mu      sync.Mutex
	reading *reading
	readAt  time.Time
	refusal error // why the folder's present files are not in use
}

// reading is a folder's contents at one time.
type reading struct {
	own         tls.Certificate
	identity    Identity
	authorities *x509.CertPool
	// authorityEnd is when the authority that signed own expires.
	authorityEnd time.Time
}

// Off stands in a folder's place to say that there is no TLS. A command line needs such a word, since it refuses empty values.
const Off = "off"

// Load reads a folder made by `freshet certs`. The folders "" and Off give nil.
func Load(folder string) (*Credentials, error) {
	if folder == "" || folder == Off {
		return nil, nil
	}
	folder, err := absolute(folder)
	if err != nil {
		return nil, err
	}
	first, err := read(folder)
	if err != nil {
		return nil, err
	}
	return &Credentials{Identity: first.identity, folder: folder, reading: first, readAt: time.Now()}, nil
}

// absolute keeps a folder apart from the working folder, which the program may change. Links in it are still followed at each reading.
// filepath.Abs would begin with $PWD, which may have links of its own, so that ".." would lead elsewhere.
func absolute(folder string) (string, error) {
	if filepath.IsAbs(folder) {
		return folder, nil
	}
	working, err := syscall.Getwd()
	if err != nil {
		return "", fmt.Errorf("%s is in the working folder, which cannot be found: %w: give an absolute path", folder, err)
	}
	return filepath.Join(working, folder), nil
}

func read(folder string) (*reading, error) {
	own, err := tls.LoadX509KeyPair(filepath.Join(folder, certificateFile), filepath.Join(folder, keyFile))
	authorities, failure := readCertificates(filepath.Join(folder, authorityFile))
	if err != nil || failure != nil {
		return nil, fmt.Errorf("%s is not a credentials folder: %w: give one that `freshet certs` made, with %s, %s and %s",
			folder, cmp.Or(err, failure), authorityFile, certificateFile, keyFile)
	}
	r := &reading{own: own, authorities: x509.NewCertPool()}
	for _, authority := range authorities {
		r.authorities.AddCert(authority)
	}
	r.identity, err = identityOf(own.Leaf)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", folder, err)
	}
	between := x509.NewCertPool()
	for _, encoded := range own.Certificate[1:] {
		if certificate, err := x509.ParseCertificate(encoded); err == nil {
			between.AddCert(certificate)
		}
	}
	chains, err := own.Leaf.Verify(x509.VerifyOptions{Roots: r.authorities, Intermediates: between, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return nil, fmt.Errorf("%s: %w: check this machine's clock, or run `freshet certs` again and copy the whole folder", folder, err)
	}
	r.authorityEnd = chains[0][len(chains[0])-1].NotAfter
	return r, nil
}

func readCertificates(path string) ([]*x509.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var encoded []byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		encoded = append(encoded, block.Bytes...)
	}
	if len(encoded) == 0 {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return x509.ParseCertificates(encoded)
}

// current returns the last good reading. A folder that is half copied is not good.
func (c *Credentials) current() (*reading, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.readAt) >= rereadEvery {
		next, err := read(c.folder)
		if err == nil && next.identity != c.Identity {
			err = fmt.Errorf("%s is now for %s, not %s: put the right files back", c.folder, next.identity, c.Identity)
		}
		c.readAt, c.refusal = time.Now(), err
		if err == nil {
			c.reading = next
		}
	}
	return c.reading, c.refusal
}

// Expiry returns when the certificate in use ends, and when its authority does.
func (c *Credentials) Expiry() (own, authority time.Time) {
	r, _ := c.current()
	return r.own.Leaf.NotAfter, r.authorityEnd
}

// Trouble returns what an operator should put right, or nil.
func (c *Credentials) Trouble() error {
	if c == nil {
		return nil
	}
	r, refusal := c.current()
	return errors.Join(r.endsWithin(warnBefore), refusal)
}

// endsWithin returns an error if the certificate or its authority does.
func (r *reading) endsWithin(margin time.Duration) error {
	if end := slices.MinFunc([]time.Time{r.own.Leaf.NotAfter, r.authorityEnd}, time.Time.Compare); time.Until(end) < margin {
		return fmt.Errorf("its certificate ends on %s: renew it with `freshet certs`", end.Format(time.DateOnly))
	}
	return nil
}

// Allow returns an error unless these are credentials for the given node.
func (c *Credentials) Allow(node Identity) error {
	if c == nil {
		return nil
	}
	if c.Cluster != node.Cluster {
		return fmt.Errorf("--tls: %s is for cluster %q, not %q: run `freshet certs` with this cluster's configuration", c.folder, c.Cluster, node.Cluster)
	}
	if err := c.Covers(node.Role, node.Site, node.Name); err != nil {
		return fmt.Errorf("--tls: %w", err)
	}
	return nil
}

// AllowServing returns an error unless clients would take the holder for a host.
func (c *Credentials) AllowServing() error {
	if c == nil {
		return nil
	}
	r, _ := c.current()
	if r.own.Leaf.VerifyHostname(Host.ServerName()) != nil {
		return fmt.Errorf("--tls: the certificate in %s lacks the name %s, so clients would not look rows up here: "+
			"run `freshet certs` again and copy the folder, or give this relay `serve: false`", c.folder, Host.ServerName())
	}
	return nil
}
