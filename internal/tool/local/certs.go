package local

import (
	"fmt"
	"os/exec"
	"path/filepath"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/internal/network/trust"
)

// Credentials returns the folder for --tls of a role, or "" if the cluster has no
// TLS. The name is that of an origin node or a relay, or a host's region.
func (c *Cluster) Credentials(role trust.Role, name ...string) string {
	if !c.plan.TLS {
		return trust.Off
	}
	return filepath.Join(c.plan.Folder, "certs", string(role), filepath.Join(name...))
}

// As returns the option that gives a client one of the roles in trust.Clients.
func (c *Cluster) As(role trust.Role) grpc.DialOption { return c.clients[role].DialOption() }

// Certify runs `freshet certs` for the configuration as it now is, if the cluster has TLS.
func (c *Cluster) Certify(arguments ...string) error {
	if !c.plan.TLS {
		return nil
	}
	arguments = append([]string{"certs", "--config", c.ConfigPath, "--out", c.Credentials("")}, arguments...)
	if output, err := exec.Command(c.plan.Binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("freshet certs: %w: %s", err, output)
	}
	return nil
}

func (c *Cluster) loadClients() (err error) {
	c.clients = map[trust.Role]*trust.Credentials{}
	for _, role := range trust.Clients {
		c.clients[role], err = trust.Load(c.Credentials(role))
		if err != nil {
			return err
		}
	}
	return nil
}
