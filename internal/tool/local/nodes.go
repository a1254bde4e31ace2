package local

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// layOut makes a process for each node of the plan, and starts none.
func (c *Cluster) layOut() error {
	var failures []error
	note := func(_ *Process, err error) { failures = append(failures, err) }
	for range c.plan.Origins {
		note(c.newOrigin())
	}
	for _, region := range c.plan.Regions {
		c.budgets[region] = c.plan.Budget
		failures = append(failures, c.wireUp(region))
		for _, shard := range c.plan.relayShards() {
			note(c.newRelay(region, shard))
		}
		for i := range c.plan.Shards * c.plan.Copies {
			shard := partition.Shard{Index: i % c.plan.Shards, Count: c.plan.Shards}
			note(c.newHost(region, shard, c.Relays[region][i%2]))
		}
	}
	return errors.Join(failures...)
}

// relayShards returns the shard of each of a region's relays.
func (p Plan) relayShards() []partition.Shard {
	if p.Dedicated {
		return make([]partition.Shard, 2)
	}
	var shards []partition.Shard
	for index := range p.Shards {
		shard := partition.Shard{Index: index, Count: p.Shards}
		shards = append(shards, shard, shard)
	}
	return shards
}

func (p Plan) addressOf(node string) (string, error) {
	if address, given := p.Addresses[node]; given {
		return address, nil
	}
	return FreeAddress()
}

// newNode makes a process with the next name of its kind, such as europe-relay-3. It is never nil.
func (c *Cluster) newNode(role trust.Role, region string, arguments ...string) (*Process, error) {
	kind := string(role)
	if region != "" {
		kind = region + "-" + kind
	}
	c.numbers[kind]++
	name := fmt.Sprintf("%s-%d", kind, c.numbers[kind])
	address, err := c.plan.addressOf(name)
	data := filepath.Join(c.plan.Folder, name)
	credentials := c.Credentials(role, name)
	if role == trust.Host {
		credentials = c.Credentials(role, region)
	}
	p := c.add(name, slices.Concat([]string{string(role), "--name", name, "--data", data, "--listen", address, "--tls", credentials}, arguments))
	p.Address, p.Region, p.Data = address, region, data
	return p, err
}

func (c *Cluster) newOrigin() (*Process, error) {
	origin, err := c.newNode(trust.Origin, "", "--config", c.ConfigPath)
	c.Origins = append(c.Origins, origin)
	return origin, err
}

func (c *Cluster) newRelay(region string, shard partition.Shard) (*Process, error) {
	relay, err := c.newNode(trust.Relay, region, "--config", c.wiredConfigPath(region))
	relay.Shard = shard
	c.Relays[region] = append(c.Relays[region], relay)
	return relay, err
}

func (c *Cluster) newHost(region string, shard partition.Shard, relay *Process) (*Process, error) {
	host, err := c.newNode(trust.Host, region, "--region", region, "--shard", shard.String(), "--relay", relay.Address)
	host.Shard = shard
	c.Hosts = append(c.Hosts, host)
	return host, err
}

// AddOrigin lists one more origin node in the configuration, and starts it.
func (c *Cluster) AddOrigin() (*Process, error) {
	origin, err := c.newOrigin()
	if err := cmp.Or(err, c.writeConfig(), c.Certify()); err != nil {
		return nil, err
	}
	return origin, origin.Start()
}

// AddRelay lists one more relay in the configuration, and starts it. With the zero shard it is a dedicated one.
func (c *Cluster) AddRelay(region string, shard partition.Shard) (*Process, error) {
	relay, err := c.newRelay(region, shard)
	if err := cmp.Or(err, c.writeConfig(), c.Certify()); err != nil {
		return nil, err
	}
	return relay, relay.Start()
}

// RemoveRelays takes relays out of the configuration. It leaves them running.
func (c *Cluster) RemoveRelays(relays ...*Process) error {
	for region, listed := range c.Relays {
		c.Relays[region] = slices.DeleteFunc(slices.Clone(listed), func(p *Process) bool { return slices.Contains(relays, p) })
	}
	return c.writeConfig()
}

// AddHost starts one more plain host.
func (c *Cluster) AddHost(region string, shard partition.Shard) (*Process, error) {
	host, err := c.newHost(region, shard, c.Relays[region][0])
	if err != nil {
		return nil, err
	}
	return host, host.Start()
}

// AddRegion lists one more region, with a link from the origin, and starts its relays.
func (c *Cluster) AddRegion(region string) error {
	c.budgets[region] = c.plan.Budget
	for _, shard := range c.plan.relayShards() {
		if _, err := c.newRelay(region, shard); err != nil {
			return err
		}
	}
	if err := cmp.Or(c.writeConfig(), c.Certify()); err != nil {
		return err
	}
	for _, relay := range c.Relays[region] {
		if err := relay.Start(); err != nil {
			return err
		}
	}
	return nil
}

// RemoveRegion takes a region and its link out of the configuration. It leaves its nodes running.
func (c *Cluster) RemoveRegion(region string) error {
	delete(c.Relays, region)
	delete(c.budgets, region)
	return c.writeConfig()
}
