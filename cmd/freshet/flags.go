package main

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
)

// tlsFlags are shared by the commands that talk to a node, or run one.
type tlsFlags struct {
	// TLS gains mutual authentication, roles and encryption. It costs about a fifth of a small lookup's CPU, and 0.13% of a fast link's
	// bytes. It is off by default only because it needs certificates. Give it to every node that listens beyond loopback, and to its
	// callers. See journal/tls-within-the-budget.md.
	TLS string `name:"tls" env:"FRESHET_TLS" placeholder:"FOLDER" help:"The credentials to use, from 'freshet certs', or off."`

	credentials *trust.Credentials
	dialOption  grpc.DialOption
}

// AfterApply is called once the command line is parsed.
func (f *tlsFlags) AfterApply() (err error) {
	f.credentials, err = trust.Load(f.TLS)
	if err != nil {
		return fmt.Errorf("--tls: %w", err)
	}
	f.dialOption = f.credentials.DialOption()
	return nil
}

// callTimeout is how long a tool waits for an answer that should come at once.
const callTimeout = 15 * time.Second

// originFlags are how a tool finds the origin.
type originFlags struct {
	Config string   `required:"" xor:"where" placeholder:"FILE" help:"Ask the origin nodes in this configuration."`
	Origin []string `required:"" xor:"where" placeholder:"HOST:PORT" help:"Ask this origin node."`
	tlsFlags

	// listed names the origin nodes in the configuration, if one was given.
	listed []string
}

// AfterApply leaves the addresses in Origin, whichever flag was given.
func (f *originFlags) AfterApply() error {
	if err := f.tlsFlags.AfterApply(); err != nil || f.Config == "" {
		return err
	}
	cluster, err := config.Load(f.Config)
	if err != nil {
		return err
	}
	f.Origin = config.Addresses(cluster.Origin.Nodes)
	f.listed = cluster.OriginNames()
	return nil
}

func (f *originFlags) dialOrigin(ctx context.Context) (*client.Origin, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return client.DialOrigin(ctx, f.Origin, f.dialOption)
}
