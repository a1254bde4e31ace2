package chart

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
)

// documentedWait is the manual's wait before a restart, with another timeout.
func documentedWait(t *testing.T, timeout string) []string {
	manual, err := os.ReadFile(filepath.Join(checkout, "docs", "kubernetes.md"))
	must(t, err)
	command := regexp.MustCompile(`-n freshet wait [^&]*`).Find(manual)
	return strings.Fields(strings.Replace(string(command), "=1h", "="+timeout, 1))
}

func TestEvictionsTakeOneOriginNodeAtATime(t *testing.T) {
	k := startControlPlane(t)
	k.upgrade(example, "site=training")
	pods := k.makeReady("origin", 3)
	// The Prometheus Operator's usual rules warn of a budget that has fewer pods than it wants.
	k.await("the budget of unlisted nodes", func() bool {
		return k.kubectl("get", "pdb", "origin-unlisted", "--output", "jsonpath={.status.observedGeneration}") == "1"
	})
	if wanted := k.kubectl("get", "pdb", "origin-unlisted", "--output", "jsonpath={.status.desiredHealthy}"); wanted != "0" {
		t.Errorf("with no unlisted node, their budget wants %s pods", wanted)
	}

	// A ReplicaSet leaves a failed pod behind, which must not hold up the next restart.
	k.report(pods[0], "Failed", "False")
	k.awaitCounted("origin", 2)
	pods = k.makeReady("origin", 3)
	k.kubectl(documentedWait(t, "1m")...)

	// No successor can be created under this quota.
	k.kubectl("create", "quota", "full", "--hard=pods=1")
	k.await("the quota", func() bool {
		return k.kubectl("get", "quota", "full", "--output", "jsonpath={.status.used.pods}") != ""
	})
	if !k.evict(pods[0]) {
		t.Fatal("none of three ready origin nodes may go")
	}
	k.awaitCounted("origin", 2)
	if k.evict(pods[1]) {
		t.Fatal("a second origin node was evicted while the first had no successor")
	}
	if k.command("kubectl", documentedWait(t, "2s")...).Run() == nil {
		t.Error("the manual's wait ends while a node is missing")
	}
	k.kubectl("delete", "quota", "full")
	k.kubectl("annotate", "replicaset", "--all", "retry=now") // a set that has failed would wait for long

	// origin-1 may still have seats, so it must neither go nor count for another.
	k.upgrade(editedExample(t, "origin-1", "origin-3"), "site=training")
	pods = k.makeReady("origin", 4)
	evicted := slices.DeleteFunc(pods, func(pod string) bool { return !k.evict(pod) })
	if len(evicted) != 1 || strings.HasPrefix(evicted[0], "origin-1-") {
		t.Errorf("while origin-1 is being replaced, evictions took %v", evicted)
	}
	unlisted := k.kubectl("get", "pod", "--selector", "freshet/node=origin-1",
		"--field-selector", "status.phase!=Failed", "--output", "jsonpath={.items[0].metadata.name}")
	k.report(unlisted, "Running", "False")
	k.await("the budget of unlisted nodes", func() bool {
		return k.kubectl("get", "pdb", "origin-unlisted", "--output", "jsonpath={.status.currentHealthy}") == "0"
	})
	if k.evict(unlisted) {
		t.Error("origin-1 was evicted because it was not ready, though it may still vote")
	}
}

func TestEachShardDrainsByItselfAndItsVolumesCanGrow(t *testing.T) {
	k := startControlPlane(t)
	k.apply(`{"apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "metadata": {"name": "fast"}, "provisioner": "example.com/none", "allowVolumeExpansion": true}`)
	for i := range 4 {
		k.apply(fmt.Sprintf(`{"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": "volume-%d"}, "spec": {"storageClassName": "fast",
			"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "csi": {"driver": "none.example.com", "volumeHandle": "%[1]d"}}}`, i))
	}
	// An earlier chart has left these two claims: a host's, which its set made, and a relay's, which is no lock.
	claim := `{"apiVersion": "v1", "kind": "PersistentVolumeClaim", "metadata": {"name": %q},
		"spec": {"storageClassName": %q, "accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "100Gi"}}}}`
	k.apply(fmt.Sprintf(claim, "data-europe-relay-0", "slow"))
	values := "site=europe,relays.storageClass=slow,hosts.shards=2,hosts.storageClass=fast,hosts.copies="
	k.upgrade(example, values+"0", "--take-ownership")
	k.apply(fmt.Sprintf(claim, "data-europe-host-0-of-2-0", "fast"))
	k.upgrade(example, values+"2")
	claims := func(field string) string {
		return k.kubectl("get", "pvc", "--output", "jsonpath={.items[*]."+field+"}")
	}
	if modes := strings.Fields(claims("spec.accessModes[0]")); !slices.Equal(modes[4:], []string{"ReadWriteOnce", "ReadWriteOncePod"}) {
		t.Errorf("the relays' old and new claims have the modes %v", modes[4:])
	}

	pods := k.makeReady("host", 4)
	evicted := slices.DeleteFunc(pods, func(pod string) bool { return !k.evict(pod) })
	if want := []string{"europe-host-0-of-2-0", "europe-host-1-of-2-0"}; !slices.Equal(evicted, want) {
		t.Errorf("evictions took %v, want %v", evicted, want)
	}

	k.await("the volumes", func() bool { return strings.Count(claims("status.phase"), "Bound") == 4 })
	k.upgrade(example, values+"3,hosts.storage=200Gi", "--take-ownership", "--force-conflicts")
	if sizes := claims("spec.resources.requests.storage"); strings.Count(sizes, "200Gi") != 6 {
		t.Errorf("six hosts and two relays claim %s", sizes)
	}
}

func TestEveryPodTakesTheSitesAnnotationsAccountAndPriority(t *testing.T) {
	for _, site := range []string{"training", "europe"} {
		objects := install(t, example, t.TempDir(), site, "--set", "podAnnotations.team=ranking,serviceAccountName=models,priorityClassName=high")
		var pods []core.PodTemplateSpec
		for _, set := range nodeSets(objects) {
			pods = append(pods, set.pod)
		}
		for _, console := range all[*apps.Deployment](objects) {
			pods = append(pods, console.Spec.Template)
		}
		for _, pod := range pods {
			if pod.Annotations["team"] != "ranking" || pod.Spec.ServiceAccountName != "models" || pod.Spec.PriorityClassName != "high" {
				t.Errorf("the pod %v has %v, the account %q and the class %q", pod.Labels, pod.Annotations, pod.Spec.ServiceAccountName, pod.Spec.PriorityClassName)
			}
		}
		if len(pods) != 4 {
			t.Errorf("%s has %d kinds of pod", site, len(pods))
		}
	}
}

func TestAnUpgradeThatWouldStopHostsIsRefused(t *testing.T) {
	k := startControlPlane(t)
	k.upgrade(example, "site=europe,hosts.shards=2,hosts.copies=3")
	expectCopies := func(after, want string) {
		t.Helper()
		if got := k.kubectl("get", "statefulset", "europe-host-0-of-2", "europe-host-1-of-2", "--output", "jsonpath={.items[*].spec.replicas}"); got != want {
			t.Fatalf("after %s the shards have %s hosts, want %s", after, got, want)
		}
	}
	for _, values := range []string{"hosts.shards=2", "hosts.shards=2,hosts.copies=2"} {
		printed, err := k.upgradeCommand(example, "site=europe,"+values).CombinedOutput()
		if err == nil || !strings.Contains(string(printed), "hosts.copies=3") {
			t.Errorf("%s: %v: %s", values, err, printed)
		}
		expectCopies(values, "3 3")
	}
	k.upgrade(example, "site=europe")
	expectCopies("an upgrade that leaves out the shards too", "3 3")

	k.kubectl("scale", "statefulset", "europe-host-0-of-2", "europe-host-1-of-2", "--replicas=2")
	k.upgrade(example, "site=europe,hosts.shards=2,hosts.copies=2")
	k.upgrade(example, "site=europe,hosts.shards=2,hosts.copies=4", "--force-conflicts")
	expectCopies("the manual's steps for fewer hosts, and then more", "4 4")
}
