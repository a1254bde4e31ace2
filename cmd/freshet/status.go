package main

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/config"
	"github.com/larkfeed/freshet/internal/status"
)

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

type statusCommand struct {
	originFlags
	JSON bool `help:"Print the StatusResponse of the gRPC API, as JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	origins, err := c.addresses()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := client.Status(ctx, origins, c.dialOption)
	if err != nil {
		return err
	}
	if !c.JSON {
		status.Print(os.Stdout, response)
		return nil
	}
	return printJSON(response)
}

func printJSON(response proto.Message) error {
	text, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(response)
	if err != nil {
		return err
	}
	// Protojson varies its spacing on purpose. Indenting it again makes the output stable.
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(json.RawMessage(text))
}
