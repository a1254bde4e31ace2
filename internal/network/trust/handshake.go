package trust

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
)

// Config returns the settings for one handshake, at either end. A caller must
// set ServerName. An answering end that takes callers without a certificate may lower ClientAuth.
func (c *Credentials) Config() *tls.Config {
	r, _ := c.current()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{r.own},
		RootCAs:      r.authorities,
		ClientCAs:    r.authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// A resumed session would outlive the certificate or the authority that began it.
		SessionTicketsDisabled: true,
		// Small first records are for browsers. Here they would only be more headers.
		DynamicRecordSizingDisabled: true,
		VerifyConnection:            c.verifyCluster,
	}
}

func (c *Credentials) verifyCluster(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return nil // which ClientAuth has allowed
	}
	other, err := identityOf(state.PeerCertificates[0])
	if err != nil {
		return fmt.Errorf(distrust+"%w", err)
	}
	if other.Cluster != c.Cluster {
		return fmt.Errorf(distrust+"its certificate is for cluster %q, and ours for %q: check the address, and the folder given to --tls", other.Cluster, c.Cluster)
	}
	return nil
}

// Handshake runs a connection's handshake, and returns who is at the other end.
func Handshake(ctx context.Context, conn *tls.Conn) (Identity, error) {
	if err := conn.HandshakeContext(ctx); err != nil {
		return Identity{}, explain(err)
	}
	state := conn.ConnectionState()
	return Caller(&state), nil
}

// distrust begins the error of a handshake that will fail again until someone acts.
const distrust = "not trusted: "

// Distrusted reports whether an error is of that kind. gRPC passes on only its text.
func Distrusted(err error) bool { return err != nil && strings.Contains(err.Error(), distrust) }

// OtherSite is why a node turns away a client whose address is in another site, or in none.
const OtherSite = distrust + "that node takes no calls from another site, since no budget would count them: run this in its site"

// OtherSiteAdvice is all that such a client is told. Clients know the refusal by OtherSite alone.
const OtherSiteAdvice = OtherSite + ". If it is there, add its address to that site's `networks`"

// OtherSiteAlert returns the TLS record that says so before any handshake: the fatal alert access_denied.
func OtherSiteAlert() []byte { return []byte{0x15, 3, 3, 0, 2, 2, 49} }

// Misdirected reports whether a call reached a node of another role or another site than it should have.
func Misdirected(err error) bool {
	return err != nil && (strings.Contains(err.Error(), OtherSite) || strings.Contains(err.Error(), otherRole))
}

const otherRole = "give the address of that kind of node"

// explain adds what to do about a handshake that failed.
func explain(err error) error {
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Err.Error() == "tls: access denied" {
		return errors.New(OtherSiteAdvice)
	}
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return errors.New(distrust + "the other end does not use TLS: give --tls to both ends, or to neither")
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); !ok {
		return err
	}
	if wrong, ok := errors.AsType[x509.HostnameError](err); ok {
		if found, err := identityOf(wrong.Certificate); err == nil {
			return fmt.Errorf(distrust+"the certificate there is for %s, where %s was expected: "+otherRole, found, wrong.Host)
		}
	}
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return fmt.Errorf(distrust+"%w: check both clocks, or renew the other end's certificate with `freshet certs`", err)
	}
	return fmt.Errorf(distrust+"%w: both ends need credentials from the same `freshet certs` folder", err)
}

// DialOption has a gRPC client use the credentials. It needs [Expect] beside it.
func (c *Credentials) DialOption() grpc.DialOption {
	if c == nil {
		return Option{DialOption: grpc.WithTransportCredentials(insecure.NewCredentials())}
	}
	return Option{grpc.WithTransportCredentials(calling{credentials.NewTLS(nil), c}), c}
}

// Option is what [Credentials.DialOption] returns. It shows its credentials, for connections that are not gRPC's.
type Option struct {
	grpc.DialOption
	Credentials *Credentials
}

// Expect has a gRPC client that uses TLS accept only a node of the role.
func Expect(role Role) grpc.DialOption { return grpc.WithAuthority(role.ServerName()) }

// CheckRegion returns an error if a call was answered under a certificate of another region. Without TLS it passes.
func CheckRegion(answered *peer.Peer, region string) error {
	secured, ok := answered.AuthInfo.(credentials.TLSInfo)
	if !ok {
		return nil
	}
	if holder := Caller(&secured.State); holder.Site != region {
		return fmt.Errorf(distrust+"the certificate there is for %s, and not for region %q: find what runs at that address", holder, region)
	}
	return nil
}

// calling is gRPC's own TLS, with the folder's files as they are at each handshake.
type calling struct {
	credentials.TransportCredentials
	own *Credentials
}

func (c calling) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := credentials.NewTLS(c.own.Config()).ClientHandshake(ctx, authority, conn)
	return secured, info, explain(err)
}

func (c calling) Clone() credentials.TransportCredentials { return c }
