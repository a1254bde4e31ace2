package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
)

// weightsShown is how much of a row fits on a line.
const weightsShown = 4

type getCommand struct {
	Table string   `arg:"" help:"The table's name."`
	IDs   []uint64 `arg:"" name:"id" help:"The rows to look up."`
	Relay []string `required:"" xor:"where" placeholder:"HOST:PORT" help:"Ask any ready hosts of this relay's region."`
	Host  string   `required:"" xor:"where" placeholder:"HOST:PORT" help:"Ask this host and no other."`
	// JSON gives output that a program can parse. It is off by default because people read the text more easily. Turn it on in scripts.
	// Nothing was measured, and there is no journal entry.
	JSON bool `help:"Print a line of JSON for each row, with all its weights."`
	tlsFlags
}

func (c *getCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	rows, err := c.lookUp(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return printRowsAsJSON(rows)
	}
	return printRows(rows)
}

func (c *getCommand) lookUp(ctx context.Context) (*client.Rows, error) {
	if c.Host != "" {
		host, err := client.DialHost(ctx, c.Host, c.dialOption)
		if err != nil {
			return nil, err
		}
		defer host.Close()
		return host.Lookup(ctx, c.Table, c.IDs)
	}
	reader, err := client.NewReader(ctx, c.Relay, c.dialOption)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return reader.Lookup(ctx, c.Table, c.IDs)
}

func printRows(rows *client.Rows) error {
	columns := newColumns()
	fmt.Fprintln(columns, "ID\tVERSION\tPUBLISHED\tHOST\tWEIGHTS")
	for i, id := range rows.IDs {
		published, weights := "-", "not found"
		if rows.Found[i] {
			published, weights = row.Version(rows.Versions[i]).Time().Format(time.RFC3339), abridge(weightsOf(rows, i))
		}
		fmt.Fprintf(columns, "%d\t%d\t%s\t%s\t%s\n", id, rows.Versions[i], published, rows.Hosts[i], weights)
	}
	return columns.Flush()
}

func abridge(weights []float32) string {
	text := strings.Trim(fmt.Sprintf("%.4g", weights[:min(len(weights), weightsShown)]), "[]")
	if len(weights) > weightsShown {
		text += fmt.Sprintf(" ... (%d in all)", len(weights))
	}
	return text
}

func printRowsAsJSON(rows *client.Rows) error {
	// Ids and versions are strings, as in the API's JSON, because many readers round large numbers.
	type line struct {
		ID      uint64    `json:"id,string"`
		Version uint64    `json:"version,string"`
		Found   bool      `json:"found"`
		Host    string    `json:"host"`
		Weights []float32 `json:"weights,omitempty"`
	}
	for i, id := range rows.IDs {
		if err := json.NewEncoder(os.Stdout).Encode(line{id, rows.Versions[i], rows.Found[i], rows.Hosts[i], weightsOf(rows, i)}); err != nil {
			return err
		}
	}
	return nil
}

func weightsOf(rows *client.Rows, i int) []float32 {
	if !rows.Found[i] {
		return nil
	}
	return client.Decode(nil, rows.Table.Format, rows.Value(i))
}
