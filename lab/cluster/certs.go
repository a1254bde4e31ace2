package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/scenario"
)

// Certs is a folder that `freshet certs` fills. It is "" for a cluster without TLS.
type Certs string

// Make has a freshet program make the certificates for a configuration file.
func (c Certs) Make(ctx context.Context, program, config string) error {
	if c == "" {
		return nil
	}
	if output, err := exec.CommandContext(ctx, program, "certs", "--config", config, "--out", string(c)).CombinedOutput(); err != nil {
		return fmt.Errorf("freshet certs: %w: %sif the program is older than that command, add --no-tls", err, output)
	}
	return nil
}

func (c Certs) folder(names ...string) string {
	if c == "" {
		return "off"
	}
	return filepath.Join(string(c), filepath.Join(names...))
}

// environment names a node's credentials. Flags would do too, but a program from before TLS would refuse them.
func (c Certs) environment(node scenario.Node) []string {
	switch {
	case c == "":
		return []string{"FRESHET_TLS=off", "FRESHET_INSECURE=1"}
	case node.Role == scenario.Host:
		return []string{"FRESHET_TLS=" + c.Host(node.Site)}
	}
	return []string{"FRESHET_TLS=" + c.folder(string(node.Role), node.Name)}
}

// Roles has a client's option for each role that the lab plays.
type Roles struct{ Trainer, Reader, Monitor, Operator grpc.DialOption }

// Roles reads the clients' credentials.
func (c Certs) Roles() (roles Roles, failure error) {
	as := func(role string) grpc.DialOption {
		option, err := client.TLS(c.folder(role))
		failure = cmp.Or(failure, err)
		return option
	}
	roles = Roles{Trainer: as("trainer"), Reader: as("reader"), Monitor: as("monitor"), Operator: as("operator")}
	return roles, failure
}

// scraping returns the settings with which Prometheus would read metrics, or nil without TLS.
func (c Certs) scraping() (*tls.Config, error) { return c.Client("monitor") }

// Host returns the folder of a region's hosts, or "" without TLS.
func (c Certs) Host(region string) string { return c.folder(string(scenario.Host), region) }

// Client returns the settings with which a client of some role calls any node, or nil without TLS.
func (c Certs) Client(role string) (*tls.Config, error) {
	if c == "" {
		return nil, nil
	}
	own, err := tls.LoadX509KeyPair(c.folder(role, "tls.crt"), c.folder(role, "tls.key"))
	authority, failure := os.ReadFile(c.folder(role, "ca.crt"))
	config := &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: x509.NewCertPool(), ServerName: "node.freshet"}
	config.RootCAs.AppendCertsFromPEM(authority)
	return config, cmp.Or(err, failure)
}
