package trust

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/freshet/internal/model/clusterid"
)

var originNode = Identity{Cluster: "ranking", Role: Origin, Site: "training", Name: "origin-1"}

func notaryOf(root string, holder Identity, id byte) Notary {
	return Notary{Credentials: must(Load(issue(root, holder))), Cluster: func() clusterid.ID { return clusterid.New([16]byte{id}) }}
}

func TestOnlyAnOriginNodeOfTheClusterCanSignItsCatalog(t *testing.T) {
	root, text := t.TempDir(), []byte("a catalog")
	checker := notaryOf(root, relay, 1)
	sound := must(notaryOf(root, originNode, 1).Sign(text))
	if _, err := checker.Verify(text, sound); err != nil {
		t.Fatal(err)
	}
	for name, forged := range map[string][]byte{
		"no signature":             nil,
		"half of one":              sound[:len(sound)/2],
		"that of other bytes":      must(notaryOf(root, originNode, 1).Sign([]byte("another"))),
		"a relay's":                must(checker.Sign(text)),
		"an earlier cluster's":     must(notaryOf(root, originNode, 2).Sign(text)),
		"one of another authority": must(notaryOf(t.TempDir(), originNode, 1).Sign(text)),
	} {
		if _, err := checker.Verify(text, forged); err == nil {
			t.Errorf("%s is believed", name)
		}
	}
}

func TestASignatureOutlivesItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, text := t.TempDir(), []byte("a catalog")
		signature := must(notaryOf(root, originNode, 1).Sign(text))
		time.Sleep(2 * year)
		if _, err := notaryOf(root, relay, 1).Verify(text, signature); err != nil {
			t.Error(err)
		}
	})
}
