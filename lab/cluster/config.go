package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/scenario"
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
}

type member struct{ Name, Address string }

type section = map[string]any

// SetBudgets writes a new budget for some links to the configuration file.
// The nodes obey it some time later: see [Cluster.AwaitBudgets].
func (c *Cluster) SetBudgets(links []network.Link, bitsPerSecond float64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, link := range links {
		c.budgets[link] = bitsPerSecond
	}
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
	text, err := yaml.Marshal(c.configLocked())
	if err != nil {
		return err
	}
	draft := c.configPath() + ".new"
	return errors.Join(
		os.WriteFile(draft, text, 0o644), os.Rename(draft, c.configPath()),
		os.WriteFile(filepath.Join(c.options.Logs, "freshet.yaml"), text, 0o644))
}

func (c *Cluster) configLocked() section {
	setting := c.options.Setting
	staleness := section{"target": setting.Real(scenario.Target), "bound": setting.Real(scenario.Bound)}
	if setting.NoBound {
		staleness["bound"] = "off"
	}
	origin := section{"site": scenario.TrainingSite, "nodes": c.members(scenario.Origin, scenario.TrainingSite)}
	if c.egress > 0 {
		origin["egress"] = rate(c.egress)
	}
	var regions, links []section
	for _, region := range setting.RegionNames() {
		regions = append(regions, section{"name": region, "relays": c.members(scenario.Relay, region)})
	}
	for _, link := range setting.Links() {
		links = append(links, section{"from": link.From, "to": link.To, "budget": rate(c.budgets[link])})
	}
	return section{
		"cluster":   "lab",
		"staleness": staleness,
		"feeds":     section{"policy": setting.Policy, "coding": setting.Coding, "audit_every": setting.Real(auditEvery)},
		"tables":    c.options.Tables,
		"origin":    origin,
		"regions":   regions,
		"links":     links,
	}
}

// rate rounds down, so that Freshet is never told of more than the lab allows.
func rate(bitsPerSecond float64) string { return fmt.Sprintf("%dbps", int64(bitsPerSecond)) }

func (c *Cluster) members(role scenario.Role, site string) []member {
	var members []member
	for _, node := range c.Nodes {
		if node.Role == role && node.Site == site {
			members = append(members, member{Name: node.Name, Address: node.Machine.Address})
		}
	}
	return members
}
