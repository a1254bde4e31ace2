package chart

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
)

type cluster struct {
	t    *testing.T
	pods map[string]*pod
	// subnet is drawn at random, so that tests can run side by side. used counts its addresses.
	subnet string
	used   int
}

// unpackImage builds the container image, and returns a folder with its files.
func unpackImage(t *testing.T) string {
	parts, root := t.TempDir(), t.TempDir()
	must(t, os.Symlink(filepath.Join(checkout, "bin/freshet"), filepath.Join(parts, "freshet")))
	licences := output(t, tool("../tools/licences"))
	must(t, os.WriteFile(filepath.Join(parts, "THIRD-PARTY-LICENCES"), []byte(licences), 0o644))
	output(t, exec.Command("go", "run", "../image", parts, runtime.GOARCH, "freshet:test", filepath.Join(parts, "image.tar")))
	image, err := tarball.ImageFromPath(filepath.Join(parts, "image.tar"), nil)
	must(t, err)
	unpack := exec.Command("tar", "-x", "-C", root)
	unpack.Stdin = mutate.Extract(image)
	output(t, unpack)
	return root
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, pods: map[string]*pod{}, subnet: fmt.Sprintf("127.%d.%d", 128+rand.IntN(127), rand.IntN(256))}
	loopback := c.subnet + ".0/24"
	config := editedExample(t, "10.0.0.0/16", loopback, "10.1.0.0/16", loopback, "10.2.0.0/16", loopback)
	image, certs := unpackImage(t), t.TempDir()
	for _, site := range []string{"training", "europe", "asia"} {
		objects := install(t, config, certs, site)
		for _, deployment := range all[*apps.Deployment](objects) {
			c.pods[deployment.Name] = newPod(t, image, deployment.Name, deployment.Spec.Template.Spec, objects)
		}
		for _, set := range all[*apps.ReplicaSet](objects) {
			spec := set.Spec.Template.Spec
			c.pods[set.Name] = newPod(t, image, set.Name+"-x7k2p", spec, objects)
			if named[*core.Service](t, objects, spec.Subdomain).Spec.PublishNotReadyAddresses {
				c.pods[set.Name].dnsName = fmt.Sprintf("%s.%s.freshet.svc.%s.example", spec.Hostname, spec.Subdomain, site)
			}
		}
		for _, set := range all[*apps.StatefulSet](objects) {
			for i := range *set.Spec.Replicas {
				name := fmt.Sprint(set.Name, "-", i)
				c.pods[name] = newPod(t, image, name, set.Spec.Template.Spec, objects)
			}
		}
	}
	return c
}

// schedule kills the pods whose names have some text, and starts them at new addresses.
func (c *cluster) schedule(text string) {
	var hosts strings.Builder
	for name, p := range c.pods {
		if strings.Contains(name, text) {
			p.kill()
			c.used++
			p.address = fmt.Sprint(c.subnet, ".", c.used)
		}
		fmt.Fprintln(&hosts, p.address, p.dnsName)
	}
	for _, p := range c.pods {
		p.write("/etc/nsswitch.conf", "hosts: files\n")
		p.write("/etc/hosts", hosts.String())
		if p.running == nil {
			p.start()
		}
	}
}

func (c *cluster) await(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(3 * time.Minute)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.t.Fatal(err)
		}
		time.Sleep(250 * time.Millisecond)
	}
}

// operate runs an operator's command in the console.
func (c *cluster) operate(arguments ...string) {
	c.t.Helper()
	output(c.t, c.pods["freshet-console"].command(append(append([]string{"freshet"}, arguments...), "--config", "freshet.yaml")...))
}

// serves waits until every pod is ready, imports a table, and waits for each region to have it.
func (c *cluster) serves(table string) {
	c.t.Helper()
	for _, p := range c.pods {
		if probe := p.container().ReadinessProbe; probe != nil {
			c.await(func() error { return p.probe(probe) })
		}
	}
	c.operate("import", "/tmp/model", "--table", table)
	for _, region := range []string{"europe", "asia"} {
		c.await(func() error {
			relay := c.pods[region+"-relay-0"].dnsName + ":7400"
			printed, err := c.pods["freshet-console"].command("freshet", "get", table, "0", "1", "2", "3", "--json", "--relay", relay).CombinedOutput()
			if strings.Count(string(printed), `"found":true`) != 4 {
				return fmt.Errorf("%s answers: %v: %s", region, err, printed)
			}
			return nil
		})
	}
}

func TestTheRenderedPodsMakeAClusterThatOutlivesTheirAddresses(t *testing.T) {
	c := newCluster(t)
	console := c.pods["freshet-console"]
	model := os.DirFS(filepath.Join(checkout, "internal/tool/snapshot/testdata/checkpoints/trainer-distcp"))
	must(t, os.CopyFS(filepath.Join(console.root, "tmp/model"), model))
	must(t, os.Chtimes(filepath.Join(console.root, "tmp/model/.metadata"), time.Time{}, time.Now())) // a save writes that last

	c.schedule("")
	for _, p := range c.pods {
		if p == console {
			continue
		}
		c.await(func() error { return p.probe(p.container().StartupProbe) })
		must(t, p.probe(p.container().LivenessProbe))
		if p.probe(p.container().ReadinessProbe) == nil {
			t.Errorf("%s is ready before the cluster has begun", p.name)
		}
	}
	c.operate("init")
	c.serves("users")

	c.schedule("origin")
	c.schedule("relay")
	c.schedule("europe-host-1-of-2-0")
	c.serves("shops")
	c.await(func() error {
		hosts, _ := console.command("freshet", "hosts", "--relay", c.pods["europe-relay-0"].dnsName+":7400").CombinedOutput()
		for line := range strings.Lines(string(hosts)) {
			if strings.Contains(line, c.pods["europe-host-1-of-2-0"].address+":") && strings.Contains(line, "1/2") {
				return nil
			}
		}
		return fmt.Errorf("europe-host-1-of-2-0 is not listed with its new address and its shard:\n%s", hosts)
	})
}
