package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"text/template"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/plan"
)

var startingConfig = template.Must(template.New("").Funcs(template.FuncMap{
	"next":    func(i int) int { return i + 1 },
	"address": func(site, node int) string { return fmt.Sprintf("10.%d.%d.%d:7400", site, node/250, node%250+1) },
	"relay":   func(shard, copy int) int { return 2*shard + copy },
}).Parse(`# A start for {{.Size}} of rows, from freshet plan. Put in your own names, tables, addresses and networks.
cluster: ranking

# These two can never change. docs/sizing.md says how much room to grow they leave.
partitions: {{.Partitions}}
groups: {{.Groups}}

staleness: {target: {{.Target}}, bound: {{.Bound}}}
{{- with .WaitingWeight}}
feeds: {waiting_weight: {{printf "%f" .}}}
{{- end}}

tables:
  - {name: users, format: {{.Format}}, dimension: {{.Dimension}}, precision: {{.Precision}}{{with .MaxStep}}, max_step: {{.}}{{end}}}
  - {name: tower, format: fp32, dense: true}

origin:
  site: training
  # Past this many bytes of rows, in all releases together, new ids are refused. Give the hosts memory for as much, or lower it.
  capacity: {{.Capacity}}
  networks: [10.0.0.0/16]
  nodes:
{{- range $node := .Nodes}}
    - {name: origin-{{next $node}}, address: "{{address 0 $node}}"}
{{- end}}

regions:
{{- range $i := .Regions}}{{$region := next $i}}
  - name: region-{{$region}}
    networks: [10.{{$region}}.0.0/16]
    relays:
{{- range $shard := $.Shards}}{{range $copy := 2}}{{$relay := relay $shard $copy}}
      - {name: region-{{$region}}-relay-{{next $relay}}, address: "{{address $region $relay}}", shard: {{$shard}}/{{$.Shards}}}
{{- end}}{{end}}
{{- end}}

links:
{{- range $i := .Regions}}
  - {from: training, to: region-{{next $i}}, budget: {{$.Budget}}}
{{- if gt $.Links 1}}{{range $earlier := $i}}
  - {from: region-{{next $earlier}}, to: region-{{next $i}}, budget: {{$.Budget}}}
{{- end}}{{end}}
{{- end}}
`))

// writeConfig does nothing without --write. It never replaces a file.
func (c *planCommand) writeConfig(shape plan.Shape, origin plan.Origin, budget config.Rate) error {
	switch {
	case c.Write == "":
		return nil
	case shape.Partitions > config.MaxPartitions:
		return fmt.Errorf("--write: this needs %d partitions, and a cluster has at most %d: use fewer shards or larger machines, "+
			"or split the model's tables over several clusters, and plan each", shape.Partitions, config.MaxPartitions)
	case c.Links != 1 && c.Links != c.Regions:
		return errors.New("--write: use --links 1 for direct links, or as many as --regions for a full mesh")
	}
	precision, maxStep, waitingWeight := cmp.Or(c.Precision, "exact"), "", 0.0
	if precision == "auto" {
		maxStep = c.MaxStep
		if c.WaitingWeight != config.DefaultWaitingWeight {
			waitingWeight = c.WaitingWeight
		}
	}
	var text bytes.Buffer
	if err := startingConfig.Execute(&text, map[string]any{
		"Size": c.Size, "Partitions": shape.Partitions, "Groups": shape.Groups, "Shards": shape.Shards,
		"Target": c.Target, "Bound": c.Bound, "Format": c.Format, "Dimension": c.Dimension, "Precision": precision,
		"MaxStep": maxStep, "WaitingWeight": waitingWeight,
		"Nodes": origin.Machines, "Capacity": strings.ReplaceAll(humanize.Bytes(uint64(origin.Capacity)), " ", ""),
		"Regions": c.Regions, "Links": c.Links, "Budget": budget,
	}); err != nil {
		return err
	}
	if _, err := config.Parse(text.Bytes()); err != nil {
		return fmt.Errorf("--write: no cluster can have these settings: %w", err)
	}
	file, err := os.OpenFile(string(c.Write), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("--write: %s exists, and may describe a cluster: name another file", c.Write)
	}
	if err != nil {
		return err
	}
	_, err = text.WriteTo(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	fmt.Printf("\nWrote %s, with %d groups, %d partitions and precision %s. Each region has %d relays.\n",
		c.Write, shape.Groups, shape.Partitions, precision, 2*shape.Shards)
	return nil
}
