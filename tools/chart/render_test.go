// Package chart tests deploy/helm. It needs bin/helm and bin/freshet: run `make test-deploy`.
package chart

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	monitoring "github.com/prometheus-operator/prometheus-operator/pkg/apis/monitoring/v1"
	"go.yaml.in/yaml/v3"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

const (
	chart   = "deploy/helm/freshet"
	example = "examples/kubernetes.yaml"
)

var checkout, _ = filepath.Abs("../..")

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func tool(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(checkout, "bin", name), arguments...)
	command.Dir = checkout
	return command
}

func output(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	var complaints strings.Builder
	command.Stderr = &complaints
	printed, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", command.Args, err, printed, &complaints)
	}
	return string(printed)
}

func settings(config, site string) []string {
	return []string{"--namespace", "freshet", "--set-file", "config=" + config, "--set", "image=freshet:test,hosts.shards=2,hosts.copies=1,monitoring.enabled=true,site=" + site}
}

// install returns what docs/kubernetes.md has a user apply in one site. A field that Kubernetes does not know is an error.
func install(t *testing.T, config, certs, site string, flags ...string) (objects []runtime.Object) {
	scheme := runtime.NewScheme()
	kinds := runtime.NewSchemeBuilder(core.AddToScheme, apps.AddToScheme, policy.AddToScheme, monitoring.AddToScheme)
	must(t, kinds.AddToScheme(scheme))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()

	secrets := output(t, tool("freshet", "certs", "--config", config, "--out", certs, "--secrets", site))
	rendered := output(t, tool("helm", slices.Concat([]string{"template", "freshet", chart}, settings(config, site), flags)...))
	for document := range strings.SplitSeq(secrets+rendered, "\n---\n") {
		object, _, err := decoder.Decode([]byte(document), nil, nil)
		if err != nil {
			t.Fatalf("%v\n%s", err, document)
		}
		objects = append(objects, object)
	}
	return objects
}

func all[T runtime.Object](objects []runtime.Object) (found []T) {
	for _, object := range objects {
		if typed, matches := object.(T); matches {
			found = append(found, typed)
		}
	}
	return found
}

func named[T interface {
	runtime.Object
	meta.Object
}](t *testing.T, objects []runtime.Object, name string) T {
	t.Helper()
	candidates := all[T](objects)
	at := slices.IndexFunc(candidates, func(object T) bool { return object.GetName() == name })
	if at < 0 {
		t.Fatalf("there is no %T called %s", *new(T), name)
	}
	return candidates[at]
}

func TestEachSitePassesTheLinterAndHasOnlyItsOwnCredentials(t *testing.T) {
	for site, want := range map[string][]string{
		"training": {"freshet-monitor", "freshet-node-origin-0", "freshet-node-origin-1", "freshet-node-origin-2", "freshet-operator", "freshet-trainer"},
		"europe":   {"freshet-host", "freshet-monitor", "freshet-node-europe-relay-0", "freshet-node-europe-relay-1", "freshet-reader"},
	} {
		output(t, tool("helm", append([]string{"lint", "--strict", chart}, settings(example, site)...)...))
		objects := install(t, example, t.TempDir(), site)
		var secrets []string
		for _, secret := range all[*core.Secret](objects) {
			secrets = append(secrets, secret.Name)
			if len(secret.StringData) != 3 {
				t.Errorf("in %s, %s has more than one key and its certificates", site, secret.Name)
			}
		}
		if !slices.Equal(secrets, want) {
			t.Errorf("%s has the secrets %v", site, secrets)
		}
		if rules := named[*monitoring.PrometheusRule](t, objects, "freshet"); len(rules.Spec.Groups) == 0 {
			t.Errorf("%s has no alerts", site)
		}
	}
}

func TestMistakesAreRefusedWithTheirRemedy(t *testing.T) {
	for _, test := range []struct{ old, new, flag, want string }{
		{flag: "site=mars", want: "one of asia, europe, training"},
		{flag: "image=", want: "--set image="},
		{flag: "failureDomain=", want: "failureDomain"},
		{flag: "hosts.storage=", want: "storage"},
		{flag: "hosts.replicas=3", want: "replicas"},
		{old: "name: europe-relay-1,", new: "name: other-relay-1,", want: "must be called europe-relay-1"},
		{old: "europe-relay.freshet.svc", new: "europe-relay.ranking.svc", want: "install with -n ranking"},
		{old: "networks: [10.1.0.0/16]", want: "list the pods' range"},
		{old: "tables:", new: "tables: [", want: "freshet check"},
	} {
		arguments := slices.Concat([]string{"template", chart}, settings(editedExample(t, test.old, test.new), "europe"), []string{"--set", test.flag})
		if printed, err := tool("helm", arguments...).CombinedOutput(); err == nil || !strings.Contains(string(printed), test.want) {
			t.Errorf("%+v: %v: %.500s", test, err, printed)
		}
	}
}

// Helm takes a key with no value for a wish to drop the default. So `copies:` would stop every host, and `enabled:` every alert.
func TestNoValueOfTheChartMayBeLeftEmpty(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(checkout, chart, "values.yaml"))
	must(t, err)
	var defaults map[string]any
	must(t, yaml.Unmarshal(text, &defaults))
	for key, value := range defaults {
		paths := []string{key}
		section, _ := value.(map[string]any)
		for inner := range section {
			paths = append(paths, key+"."+inner)
		}
		for _, path := range paths {
			arguments := slices.Concat([]string{"template", chart}, settings(example, "europe"), []string{"--set", path + "=null"})
			printed, err := tool("helm", arguments...).CombinedOutput()
			// Helm applies --set-file last, so the configuration is still there.
			if name := strings.TrimPrefix(path, key+"."); path != "config" && (err == nil || !strings.Contains(string(printed), name)) {
				t.Errorf("%s with no value: %v: %.200s", path, err, printed)
			}
		}
	}
}

// editedExample returns the path of the example configuration, with each old text replaced by the new one after it.
func editedExample(t *testing.T, edits ...string) string {
	text, err := os.ReadFile(filepath.Join(checkout, example))
	must(t, err)
	path := filepath.Join(t.TempDir(), "freshet.yaml")
	must(t, os.WriteFile(path, []byte(strings.NewReplacer(edits...).Replace(string(text))), 0o644))
	return path
}
