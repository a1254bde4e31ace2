package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
)

// writeSecrets gives each identity that a site needs a Kubernetes Secret of its own, as deploy/helm expects.
// The chart's hosts share their region's, so those that have certificates of their own are left out.
func writeSecrets(w io.Writer, root string, cluster *config.Config, site string, identities []trust.Identity) error {
	clients := []trust.Role{trust.Monitor, trust.Reader}
	if site == cluster.Origin.Site {
		clients = []trust.Role{trust.Monitor, trust.Trainer, trust.Operator}
	} else if !slices.Contains(cluster.RegionNames(), site) {
		return fmt.Errorf("--secrets: there is no site %q: use %s, or one of %v", site, cluster.Origin.Site, cluster.RegionNames())
	}
	secrets := map[string]map[string]string{}
	for _, identity := range identities {
		if identity.Site != site && !slices.Contains(clients, identity.Role) {
			continue
		}
		if identity.Role == trust.Host && identity.Name != "" {
			continue
		}
		name := secretName(identity)
		secrets[name] = map[string]string{}
		for _, file := range []string{"ca.crt", "tls.crt", "tls.key"} {
			contents, err := os.ReadFile(filepath.Join(trust.Folder(root, identity), file))
			if err != nil {
				return err
			}
			secrets[name][file] = string(contents)
		}
	}
	encoder := yaml.NewEncoder(w)
	for _, name := range slices.Sorted(maps.Keys(secrets)) {
		metadata := map[string]string{"name": name}
		if err := encoder.Encode(map[string]any{"apiVersion": "v1", "kind": "Secret", "metadata": metadata, "stringData": secrets[name]}); err != nil {
			return err
		}
	}
	return encoder.Close()
}

// secretName is freshet-node-NAME, freshet-trainer-MODEL, or else freshet-ROLE.
func secretName(identity trust.Identity) string {
	switch {
	case identity.Name != "":
		return "freshet-node-" + kubernetesName(identity.Name)
	case identity.Model != "":
		return "freshet-trainer-" + kubernetesName(identity.Model)
	}
	return "freshet-" + string(identity.Role)
}

// kubernetesName returns a name that Kubernetes takes. One that had to be changed
// ends in a digest of the original, which keeps "ads_2" apart from "ads-2".
func kubernetesName(original string) string {
	name := strings.NewReplacer("_", "-", ".", "-").Replace(strings.ToLower(original))
	if name != original || strings.HasSuffix(name, "-") {
		digest := sha256.Sum256([]byte(original))
		name += fmt.Sprintf("-%x", digest[:4])
	}
	return name
}
