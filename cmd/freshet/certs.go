package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
)

type certsCommand struct {
	Config string    `required:"" placeholder:"FILE" help:"The cluster's configuration."`
	Out    localPath `required:"" placeholder:"FOLDER" help:"Where the authority and the credentials are kept. It is made if need be."`
	Days   int       `default:"365" help:"How long a new certificate lasts."`
	// Renew replaces certificates that are not yet due. It is off by default so that running the command again changes no file without
	// need. Turn it on to give all certificates one new expiry date. Nothing was measured, and there is no journal entry.
	Renew   bool     `help:"Renew every certificate, and not only those with under a third of --days left."`
	Host    []string `placeholder:"REGION/NAME" help:"Also make credentials for this one host, besides those that a region's hosts share."`
	Secrets string   `placeholder:"SITE" help:"Print this site's credentials as Kubernetes Secrets, for kubectl apply."`
}

func (*certsCommand) Help() string {
	return "Makes a folder for each origin node, each relay, each region's hosts, each kind of client and each model's trainers. " +
		"Copy each to where it is used, and name it with --tls. Run this again to add nodes or to renew: it replaces no key, " +
		"and nodes take up new files without a restart."
}

func (c *certsCommand) Run() error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	identities, err := c.identities(cluster)
	if err != nil {
		return err
	}
	if c.Days < 1 || c.Days > 3650 {
		return errors.New("--days: use 1 to 3650")
	}
	authority, err := trust.OpenAuthority(string(c.Out), cluster.Cluster)
	if err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	life := time.Duration(c.Days) * 24 * time.Hour
	keep := life / 3
	if c.Renew {
		keep = math.MaxInt64
	}
	report := os.Stdout
	if c.Secrets != "" {
		report = os.Stderr
	}
	for _, identity := range identities {
		signed, err := authority.Issue(identity, keep, life)
		if err != nil {
			return err
		}
		outcome := "kept"
		if signed {
			outcome = "signed"
		}
		fmt.Fprintf(report, "%-6s  %s\n", outcome, trust.Folder(string(c.Out), identity))
	}
	if c.Secrets != "" {
		return writeSecrets(os.Stdout, string(c.Out), cluster, c.Secrets, identities)
	}
	fmt.Printf("Copy each folder to where it is used, and name it with --tls. Keep the authority in %s to yourself.\n", c.Out)
	return nil
}

func (c *certsCommand) identities(cluster *config.Config) ([]trust.Identity, error) {
	var identities []trust.Identity
	add := func(role trust.Role, site, name string) {
		if identity := (trust.Identity{Cluster: cluster.Cluster, Role: role, Site: site, Name: name}); !slices.Contains(identities, identity) {
			identities = append(identities, identity)
		}
	}
	for _, node := range cluster.Origin.Nodes {
		add(trust.Origin, cluster.Origin.Site, node.Name)
	}
	for _, region := range cluster.Regions {
		for _, node := range region.Relays {
			add(trust.Relay, region.Name, node.Name)
		}
		add(trust.Host, region.Name, "")
		single, err := trust.SingleHosts(string(c.Out), region.Name)
		if err != nil {
			return nil, fmt.Errorf("--out: %w", err)
		}
		for _, name := range single {
			add(trust.Host, region.Name, name)
		}
	}
	for _, host := range c.Host {
		region, name, _ := strings.Cut(host, "/")
		if !slices.Contains(cluster.RegionNames(), region) || name == "" {
			return nil, fmt.Errorf("--host %s: write REGION/NAME, with one of the regions %v", host, cluster.RegionNames())
		}
		add(trust.Host, region, name)
	}
	for _, role := range trust.Clients {
		add(role, "", "")
	}
	if len(cluster.Models) > 0 {
		for _, model := range cluster.AllModels() {
			identities = append(identities, trust.Identity{Cluster: cluster.Cluster, Role: trust.Trainer, Model: model.Name.String()})
		}
	}
	return identities, nil
}
