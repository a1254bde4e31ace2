package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/larkfeed/freshet/lab/precision"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/workload"
)

// unlimited is a budget in bits a second that one machine cannot fill.
const unlimited = 100e9

// auditEvery is Freshet's default, in model time.
const auditEvery = time.Hour

// Table is a table in the configuration file.
type Table struct {
	Name      string
	Format    string
	Dimension int  `yaml:",omitempty"`
	Dense     bool `yaml:",omitempty"`
	// Precision is left out for exact, so that a program from before that setting can read the file.
	Precision      string        `yaml:",omitempty"`
	TTL            time.Duration `yaml:"ttl,omitempty"`
	MaxExpiryShare float64       `yaml:"max_expiry_share,omitempty"`
}

// Tables lists a workload's tables, in a run that has the given precision.
func Tables(w *workload.Workload, ofRun precision.Precision) (tables []Table) {
	for _, spec := range w.Tables {
		table := Table{Name: spec.Name, Format: spec.Format, Dimension: spec.Dimension, Dense: spec.Dense}
		if own := ofRun.For(spec.Format); own.Kind() != precision.Exact {
			table.Precision = own.String()
		}
		tables = append(tables, table)
	}
	return tables
}

// Model is a further model in the configuration file.
type Model struct {
	Name   string
	Share  float64
	Tables []Table
}

type section = map[string]any

// SetBudgets writes new budgets for some links to the configuration file.
// The nodes obey it some time later: see [Cluster.AwaitBudgets].
func (c *Cluster) SetBudgets(budgets scenario.Budgets) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.Copy(c.budgets, budgets)
	return c.writeLocked()
}

// SetEgress limits all that leaves the training site, from the next change of budgets on.
// Status does not report this limit, so it rides with a change that status does report.
func (c *Cluster) SetEgress(bitsPerSecond float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.egress = bitsPerSecond
}

func (c *Cluster) configPath() string { return filepath.Join(c.options.Scratch, "freshet.yaml") }

func (c *Cluster) writeLocked() error {
	config := Config{Setting: c.options.Setting, Tables: c.options.Tables, Models: c.options.Models, Roster: rosterOf(c.members), Budgets: c.budgets, Egress: c.egress}
	return errors.Join(config.Write(c.configPath()), config.Write(filepath.Join(c.options.Logs, "freshet.yaml")))
}

// Config is what a configuration file is made from.
type Config struct {
	Setting scenario.Setting
	Tables  []Table
	Models  []Model
	Roster  Roster
	Certs   Certs
	// Budgets are in bits a second. A link that has none here is wide open.
	Budgets scenario.Budgets
	Egress  float64
}

// Unplaced returns a roster of a setting's nodes with addresses that lead nowhere, for commands that only read the file.
func Unplaced(setting scenario.Setting) Roster {
	var roster Roster
	for _, node := range setting.Nodes() {
		roster = append(roster, Member{Node: node, Address: node.Name + ":7400"})
	}
	return roster
}

// Write replaces a file in one step, since nodes may be reading it.
func (c Config) Write(path string) error {
	text, err := yaml.Marshal(c.sections())
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path+".new", text, 0o644), os.Rename(path+".new", path))
}

func (c Config) sections() section {
	setting := c.Setting
	staleness := section{"target": setting.Target().Real(setting), "bound": setting.Bound.Real(setting)}
	if setting.NoBound {
		staleness["bound"] = "off"
	}
	origin := c.withNetworks(scenario.TrainingSite, section{"site": scenario.TrainingSite, "nodes": c.nodes(scenario.Origin, scenario.TrainingSite)})
	if c.Egress > 0 {
		origin["egress"] = rate(c.Egress)
	}
	if history := setting.History; history != nil && history.Length == 0 {
		origin["history"] = "off"
	} else if history != nil {
		origin["history"] = max(history.Real(setting), time.Second)
	}
	var regions, links []section
	for _, region := range setting.RegionNames() {
		regions = append(regions, c.withNetworks(region, section{"name": region, "relays": c.nodes(scenario.Relay, region)}))
	}
	for _, link := range setting.Links() {
		links = append(links, section{"from": link.From, "to": link.To, "budget": rate(cmp.Or(c.Budgets[link], unlimited))})
	}
	groups, partitions := setting.Shape()
	all := section{
		"cluster":    "lab",
		"groups":     groups,
		"partitions": partitions,
		"staleness":  staleness,
		"feeds":      c.feeds(),
		"tables":     c.Tables,
		"origin":     origin,
		"regions":    regions,
		"links":      links,
	}
	if len(c.Models) > 0 {
		all["models"] = c.Models
	}
	return all
}

func (c Config) feeds() section {
	setting := c.Setting
	feeds := section{"policy": setting.Policy, "coding": setting.Coding, "audit_every": setting.Real(auditEvery)}
	feeds["memory"] = "proportional" // without the default's floor, so that a small run meets what a large one would
	topK := section{}
	if setting.TopKEvery.Length > 0 {
		topK["every"] = setting.TopKEvery.Real(setting)
	}
	if setting.TopKShare != 0 {
		topK["share"] = setting.TopKShare
	}
	if len(topK) > 0 {
		feeds["top_k"] = topK
	}
	return feeds
}

// rate rounds down, so that Freshet is never told of more than the lab allows.
func rate(bitsPerSecond float64) string { return fmt.Sprintf("%dbps", int64(bitsPerSecond)) }

func (c Config) nodes(role scenario.Role, site string) (nodes []section) {
	for _, member := range c.Roster.Of(role, site) {
		node := section{"name": member.Name, "address": member.Address}
		if member.Serves() {
			node["shard"] = member.shard()
		}
		nodes = append(nodes, node)
	}
	return nodes
}
