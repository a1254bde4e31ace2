package chart

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	monitoring "github.com/prometheus-operator/prometheus-operator/pkg/apis/monitoring/v1"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
)

// nodeSet is a ReplicaSet or a StatefulSet.
type nodeSet struct {
	meta.ObjectMeta
	replicas int32
	pod      core.PodTemplateSpec
}

func nodeSets(objects []runtime.Object) (sets []nodeSet) {
	for _, set := range all[*apps.ReplicaSet](objects) {
		sets = append(sets, nodeSet{set.ObjectMeta, *set.Spec.Replicas, set.Spec.Template})
	}
	for _, set := range all[*apps.StatefulSet](objects) {
		sets = append(sets, nodeSet{set.ObjectMeta, *set.Spec.Replicas, set.Spec.Template})
	}
	return sets
}

func isKept(object meta.ObjectMeta) bool {
	return object.Annotations["helm.sh/resource-policy"] == "keep"
}

func TestAnUpgradeStopsNoNodeAndAMissingPodRaisesAnAlert(t *testing.T) {
	for site, wantPods := range map[string]map[string]int32{"training": {"origin": 3}, "europe": {"relay": 2, "host": 2}} {
		objects := install(t, example, t.TempDir(), site)
		for _, set := range all[*apps.StatefulSet](objects) {
			if set.Spec.UpdateStrategy.Type != apps.OnDeleteStatefulSetStrategyType {
				t.Errorf("Kubernetes would restart the pods of %s, whichever others are down", set.Name)
			}
		}
		pods := map[string]int32{}
		for _, set := range nodeSets(objects) {
			pods[set.Labels["app.kubernetes.io/component"]] += set.replicas
			if !isKept(set.ObjectMeta) {
				t.Errorf("Helm would stop %s before its successor is ready", set.Name)
			}
		}
		if !maps.Equal(pods, wantPods) {
			t.Errorf("%s has the pods %v, want %v", site, pods, wantPods)
		}
		groups := named[*monitoring.PrometheusRule](t, objects, "freshet").Spec.Groups
		for role, count := range pods {
			want := fmt.Sprintf(`%d - (count(up{job="freshet-%s", site=%q})`, count, role, site)
			if !slices.ContainsFunc(groups[len(groups)-1].Rules, func(r monitoring.Rule) bool { return strings.HasPrefix(r.Expr.StrVal, want) }) {
				t.Errorf("no alert counts the %s pods of %s", role, site)
			}
		}
	}
}

func TestAPodCanReadOnlyItsOwnKey(t *testing.T) {
	for _, site := range []string{"training", "europe"} {
		objects := install(t, example, t.TempDir(), site, "--set", "hosts.shards=1")
		holders := map[string]string{}
		for _, set := range nodeSets(objects) {
			var keys []string
			for _, volume := range set.pod.Spec.Volumes {
				for _, contents := range filesOf(t, volume, objects) {
					if strings.Contains(contents, "PRIVATE KEY") {
						keys = append(keys, contents)
					}
				}
			}
			if len(keys) != 1 {
				t.Fatalf("a pod of %s can read %d keys", set.Name, len(keys))
			}
			if other := holders[keys[0]]; other != "" {
				t.Errorf("%s has the key of %s", set.Name, other)
			}
			holders[keys[0]] = set.Name
		}
	}
}

// The names are those that a StatefulSet called origin gives, so volumes and addresses from such a set stay in use.
func TestANodeInTheMiddleOfASiteCanBeReplaced(t *testing.T) {
	objects := install(t, editedExample(t, "origin-1", "origin-3"), t.TempDir(), "training")
	for _, node := range []string{"origin-0", "origin-2", "origin-3"} {
		pod := named[*apps.ReplicaSet](t, objects, node).Spec.Template.Spec
		claim := named[*core.PersistentVolumeClaim](t, objects, pod.Volumes[0].PersistentVolumeClaim.ClaimName)
		if pod.Hostname != node || pod.Subdomain != "origin" || claim.Name != "data-"+node {
			t.Errorf("%s is at %s.%s, on the volume %s", node, pod.Hostname, pod.Subdomain, claim.Name)
		}
		if !isKept(claim.ObjectMeta) {
			t.Errorf("Helm would delete the folder of %s", node)
		}
	}
}

func TestTheSchedulerCanTellWhichHostsHoldTheSameShard(t *testing.T) {
	sets := all[*apps.StatefulSet](install(t, example, t.TempDir(), "europe", "--set", "hosts.copies=3"))
	if len(sets) != 2 {
		t.Fatalf("two shards have %d sets", len(sets))
	}
	for i, set := range sets {
		pod, otherShard := set.Spec.Template, sets[1-i].Spec.Template
		if !slices.Contains(pod.Spec.Containers[0].Env, core.EnvVar{Name: "FRESHET_SHARD", Value: fmt.Sprint(i, "/2")}) {
			t.Fatalf("the pods of %s do not all hold shard %d", set.Name, i)
		}
		spread := pod.Spec.TopologySpreadConstraints[0]
		counted := labels.SelectorFromSet(spread.LabelSelector.MatchLabels)
		if !counted.Matches(labels.Set(pod.Labels)) || counted.Matches(labels.Set(otherShard.Labels)) {
			t.Errorf("%s is spread by %v, which is not its shard", set.Name, counted)
		}
		if spread.WhenUnsatisfiable != core.DoNotSchedule || spread.MaxSkew >= *set.Spec.Replicas || *spread.MinDomains < 2 {
			t.Errorf("all the pods of %s may share a machine: %v", set.Name, spread)
		}
	}
}

func TestAnUpgradeThatWouldDeleteARolesStatefulSetIsRefused(t *testing.T) {
	kubernetes := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer, found := map[string]string{
			"/version":      `{"major": "1", "minor": "31", "gitVersion": "v1.31.0"}`,
			"/apis":         `{"groups": [{"name": "apps", "versions": [{"groupVersion": "apps/v1", "version": "v1"}]}]}`,
			"/apis/apps/v1": `{"groupVersion": "apps/v1", "resources": [{"name": "statefulsets", "kind": "StatefulSet", "namespaced": true}]}`,
			"/apis/apps/v1/namespaces/freshet/statefulsets/origin": `{"apiVersion": "apps/v1", "kind": "StatefulSet", "metadata": {"name": "origin"}}`,
		}[r.URL.Path]
		if !found {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, answer)
	}))
	defer kubernetes.Close()
	// This server is only enough for rendering, so Helm fails after that too.
	for site, wantRefusal := range map[string]bool{"training": true, "europe": false} {
		arguments := []string{"template", chart, "--dry-run=server", "--kubeconfig", os.DevNull, "--kube-apiserver", kubernetes.URL}
		printed, err := tool("helm", append(arguments, settings(example, site)...)...).CombinedOutput()
		if strings.Contains(string(printed), "stop all its pods at once") != wantRefusal {
			t.Errorf("%s: %v: %.500s", site, err, printed)
		}
	}
}

func TestAVolumeThatNoNodeCouldWriteIsRefused(t *testing.T) {
	for flags, wantRefusal := range map[string]bool{
		"--kube-version 1.31.4-eks-1":                          true,
		"--kube-version 1.31.4 --set accessMode=ReadWriteOnce": false,
		"--kube-version 1.32.0-gke.1":                          false,
	} {
		printed, err := tool("helm", slices.Concat([]string{"template", chart}, settings(example, "training"), strings.Fields(flags))...).CombinedOutput()
		if (err != nil) != wantRefusal || strings.Contains(string(printed), "accessMode=ReadWriteOnce") != wantRefusal {
			t.Errorf("%s: %v: %.300s", flags, err, printed)
		}
	}
}
