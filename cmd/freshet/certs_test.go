package main

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/larkfeed/freshet/internal/node/config"
)

const clusterToCertify = `
cluster: ranking
tables: &tables [{name: items, format: fp32, dimension: 4}]
models: [{name: ads, tables: *tables}, {name: ads-2, tables: *tables}, {name: ads_2, tables: *tables}]
origin: {site: training, nodes: [{name: o0, address: "o0:1"}, {name: o1, address: "o1:1"}, {name: o2, address: "o2:1"}]}
regions: [{name: europe, relays: [{name: r0, address: "r0:1"}, {name: r1, address: "r1:1"}]}]
links: [{from: training, to: europe, budget: 1Gbps}]
`

func stopOn(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func certified(t *testing.T, hosts ...string) *certsCommand {
	c := &certsCommand{Config: filepath.Join(t.TempDir(), "freshet.yaml"), Out: localPath(t.TempDir()), Days: 1, Host: hosts}
	stopOn(t, os.WriteFile(c.Config, []byte(clusterToCertify), 0o600))
	stopOn(t, c.Run())
	return c
}

func certificateIn(t *testing.T, c *certsCommand, folder string) string {
	text, err := os.ReadFile(filepath.Join(string(c.Out), folder, "tls.crt"))
	stopOn(t, err)
	return string(text)
}

func TestEachModelsTrainersHaveASecretOfTheirOwn(t *testing.T) {
	c := certified(t)
	cluster, err := config.Load(c.Config)
	stopOn(t, err)
	identities, err := c.identities(cluster)
	stopOn(t, err)
	var printed bytes.Buffer
	stopOn(t, writeSecrets(&printed, string(c.Out), cluster, "training", identities))

	holders := map[string]string{}
	for decoder := yaml.NewDecoder(&printed); ; {
		var secret struct {
			Metadata struct{ Name string }
			Files    map[string]string `yaml:"stringData"`
		}
		if decoder.Decode(&secret) != nil {
			break
		}
		holders[secret.Files["tls.crt"]] = secret.Metadata.Name
	}
	for folder, suffix := range map[string]string{
		"trainer": "", "trainer@base": "-base", "trainer@ads": "-ads", "trainer@ads-2": "-ads-2", "trainer@ads_2": "-ads-2-[0-9a-f]{8}",
	} {
		if name := holders[certificateIn(t, c, folder)]; !regexp.MustCompile("^freshet-trainer" + suffix + "$").MatchString(name) {
			t.Errorf("%s is in the Secret %q, want freshet-trainer%s", folder, name, suffix)
		}
	}
}

func TestRenewalCoversHostsThatHaveCertificatesOfTheirOwn(t *testing.T) {
	c := certified(t, "europe/host-7")
	before := certificateIn(t, c, "host/europe@host-7")
	c.Host, c.Days = nil, 365
	stopOn(t, c.Run())
	if certificateIn(t, c, "host/europe@host-7") == before {
		t.Error("the host's certificate, which ends within a day, was not renewed")
	}
}
