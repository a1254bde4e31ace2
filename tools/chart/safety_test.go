package chart

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	monitoring "github.com/prometheus-operator/prometheus-operator/pkg/apis/monitoring/v1"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"

	"github.com/larkfeed/freshet/tools/knownbug"
)

func TestAnUpgradeStopsNoNodeAndAMissingPodRaisesAnAlert(t *testing.T) {
	for _, site := range []string{"training", "europe"} {
		objects := install(t, example, t.TempDir(), site)
		groups := named[*monitoring.PrometheusRule](t, objects, "freshet").Spec.Groups
		for _, set := range all[*apps.StatefulSet](objects) {
			if set.Spec.UpdateStrategy.Type != apps.OnDeleteStatefulSetStrategyType {
				t.Errorf("Kubernetes would restart the pods of %s, whichever others are down", set.Name)
			}
			want := fmt.Sprintf(`%d - (count(up{job="freshet-%s", site=%q})`, *set.Spec.Replicas, set.Labels["app.kubernetes.io/component"], site)
			if !slices.ContainsFunc(groups[len(groups)-1].Rules, func(r monitoring.Rule) bool { return strings.HasPrefix(r.Expr.StrVal, want) }) {
				t.Errorf("no alert counts the pods of %s", set.Name)
			}
		}
	}
}

func TestAPodCanReadOnlyItsOwnKey(t *testing.T) {
	if knownbug.StillFails(t, "a pod of origin can read 3 keys") {
		return
	}
	objects := install(t, example, t.TempDir(), "training")
	for _, set := range all[*apps.StatefulSet](objects) {
		keys := 0
		for _, volume := range set.Spec.Template.Spec.Volumes {
			for path := range filesOf(t, volume, objects) {
				keys += strings.Count(path, "tls.key")
			}
		}
		if keys != 1 {
			t.Errorf("a pod of %s can read %d keys", set.Name, keys)
		}
	}
}

func TestANodeInTheMiddleOfASiteCanBeReplaced(t *testing.T) {
	if knownbug.StillFails(t, "must be called origin-1") {
		return
	}
	install(t, editedExample(t, "origin-1", "origin-3"), t.TempDir(), "training")
}

func TestTheSchedulerCanTellWhichHostsHoldTheSameShard(t *testing.T) {
	if knownbug.StillFails(t, "hold different shards under the same labels") {
		return
	}
	byOrdinal := func(v core.EnvVar) bool { return v.Name == "FRESHET_SHARD" && strings.HasPrefix(v.Value, "ordinal/") }
	for _, set := range all[*apps.StatefulSet](install(t, example, t.TempDir(), "europe")) {
		if slices.ContainsFunc(set.Spec.Template.Spec.Containers[0].Env, byOrdinal) {
			t.Errorf("the pods of %s hold different shards under the same labels, so nothing keeps a shard's copies apart", set.Name)
		}
	}
}
