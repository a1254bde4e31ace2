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
	TLS string `name:"tls" env:"FRESHET_TLS" placeholder:"FOLDER" help:"The credentials to use, from 'freshet certs'."`

	credentials *trust.Credentials
	dialOption  grpc.DialOption
}

// AfterApply is called once the command line is parsed.
func (f *tlsFlags) AfterApply() (err error) {
	if f.credentials, err = trust.Load(f.TLS); err != nil {
		return fmt.Errorf("--tls: %w", err)
	}
	f.dialOption = f.credentials.DialOption()
	return nil
}

// patience is how long a tool waits for an answer that should come at once.
const patience = 15 * time.Second

// originFlags are how a tool finds the origin.
type originFlags struct {
	Config string   `required:"" xor:"where" placeholder:"FILE" help:"Ask the origin nodes in this configuration."`
	Origin []string `required:"" xor:"where" placeholder:"HOST:PORT" help:"Ask this origin node."`
	tlsFlags
}

func (f originFlags) addresses() ([]string, error) {
	if f.Config == "" {
		return f.Origin, nil
	}
	cluster, err := config.Load(f.Config)
	if err != nil {
		return nil, err
	}
	return config.Addresses(cluster.Origin.Nodes), nil
}

func (f originFlags) dialOrigin(ctx context.Context) (*client.Origin, error) {
	origins, err := f.addresses()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return client.DialOrigin(ctx, origins, f.dialOption)
}
