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

// writeSecrets gives each role that a site needs, and each model's trainers, one Kubernetes Secret, as deploy/helm expects.
// A listed node's files have its name before theirs, as in origin-0.tls.key.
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
		name := secretName(identity)
		if secrets[name] == nil {
			secrets[name] = map[string]string{}
		}
		for _, file := range []string{"ca.crt", "tls.crt", "tls.key"} {
			contents, err := os.ReadFile(filepath.Join(trust.Folder(root, identity), file))
			if err != nil {
				return err
			}
			switch {
			case identity.Name == "":
				secrets[name][file] = string(contents)
			case identity.Role == trust.Origin, identity.Role == trust.Relay:
				secrets[name][identity.Name+"."+file] = string(contents)
			}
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

// secretName is freshet-ROLE, or freshet-trainer-MODEL. Kubernetes takes fewer names than Freshet does.
// So one that had to be changed ends in a digest of the model's, which keeps "ads_2" apart from "ads-2".
func secretName(identity trust.Identity) string {
	name := "freshet-" + string(identity.Role)
	if identity.Model == "" {
		return name
	}
	model := strings.ReplaceAll(identity.Model, "_", "-")
	if model != identity.Model || strings.HasSuffix(model, "-") {
		digest := sha256.Sum256([]byte(identity.Model))
		model += fmt.Sprintf("-%x", digest[:4])
	}
	return name + "-" + model
}
