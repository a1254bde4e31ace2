package main

import (
	"fmt"
	"log/slog"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/internal/port"
	"github.com/larkfeed/freshet/internal/trust"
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

// securityFlags are shared by the commands that run a node.
type securityFlags struct {
	tlsFlags
	Insecure bool `env:"FRESHET_INSECURE" help:"Listen beyond loopback without TLS. Whoever reaches the node may then do anything."`
}

func (f securityFlags) security(log *slog.Logger) port.Security {
	return port.Security{Credentials: f.credentials, Insecure: f.Insecure, Log: log}
}
