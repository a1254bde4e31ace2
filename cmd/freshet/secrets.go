package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
)

// writeSecrets gives each role that a site needs one Kubernetes Secret, as deploy/helm expects.
// A listed node's files have its name before theirs, as in origin-0.tls.key.
func writeSecrets(w io.Writer, root string, cluster *config.Config, site string, identities []trust.Identity) error {
	clients := []trust.Role{trust.Monitor, trust.Reader}
	if site == cluster.Origin.Site {
		clients = []trust.Role{trust.Monitor, trust.Trainer, trust.Operator}
	} else if !slices.Contains(cluster.RegionNames(), site) {
		return fmt.Errorf("--secrets: there is no site %q: use %s, or one of %v", site, cluster.Origin.Site, cluster.RegionNames())
	}
	secrets := map[trust.Role]map[string]string{}
	for _, identity := range identities {
		if identity.Site != site && !slices.Contains(clients, identity.Role) {
			continue
		}
		if secrets[identity.Role] == nil {
			secrets[identity.Role] = map[string]string{}
		}
		for _, file := range []string{"ca.crt", "tls.crt", "tls.key"} {
			contents, err := os.ReadFile(filepath.Join(trust.Folder(root, identity), file))
			if err != nil {
				return err
			}
			switch {
			case identity.Name == "":
				secrets[identity.Role][file] = string(contents)
			case identity.Role == trust.Origin, identity.Role == trust.Relay:
				secrets[identity.Role][identity.Name+"."+file] = string(contents)
			}
		}
	}
	encoder := yaml.NewEncoder(w)
	for _, role := range slices.Sorted(maps.Keys(secrets)) {
		metadata := map[string]string{"name": "freshet-" + string(role)}
		if err := encoder.Encode(map[string]any{"apiVersion": "v1", "kind": "Secret", "metadata": metadata, "stringData": secrets[role]}); err != nil {
			return err
		}
	}
	return encoder.Close()
}
