package chart

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// controlPlane is a real etcd, API server and controller manager on loopback. It has no kubelet, so tests report the states of pods.
type controlPlane struct {
	t      *testing.T
	folder string
}

func startControlPlane(t *testing.T) controlPlane {
	t.Parallel()
	k := controlPlane{t, t.TempDir()}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	must(t, err)
	ports, token := freePorts(t, 3), rand.Text()
	etcd, peers := "http://127.0.0.1:"+ports[0], "http://127.0.0.1:"+ports[1]
	k.write("key", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))
	k.write("tokens", token+",admin,1,system:masters\n")
	k.write("config", fmt.Sprintf(`apiVersion: v1
kind: Config
current-context: test
clusters: [{name: test, cluster: {server: "https://127.0.0.1:%s", certificate-authority: pki/apiserver.crt}}]
users: [{name: admin, user: {token: %s}}]
contexts: [{name: test, context: {cluster: test, user: admin, namespace: freshet}}]`, ports[2], token))

	k.start("etcd", "--listen-client-urls", etcd, "--advertise-client-urls", etcd,
		"--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers, "--initial-cluster", "default="+peers)
	k.start("kube-apiserver", "--etcd-servers", etcd, "--cert-dir", "pki", "--token-auth-file", "tokens",
		"--bind-address", "127.0.0.1", "--advertise-address", "127.0.0.1", "--secure-port", ports[2], "--endpoint-reconciler-type", "none",
		"--service-account-key-file", "key", "--service-account-signing-key-file", "key", "--service-account-issuer", "test",
		"--service-cluster-ip-range", "10.9.0.0/24")
	k.await("the API server", func() bool { return k.command("kubectl", "get", "--raw", "/readyz").Run() == nil })
	k.start("kube-controller-manager", "--kubeconfig", "config", "--leader-elect=false", "--secure-port", "0",
		"--flex-volume-plugin-dir", "flex", "--pvclaimbinder-sync-period", "1s")
	k.kubectl("create", "namespace", "freshet")
	return k
}

func freePorts(t *testing.T, count int) (ports []string) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer listener.Close()
		ports = append(ports, fmt.Sprint(listener.Addr().(*net.TCPAddr).Port))
	}
	return ports
}

func (k controlPlane) write(name, contents string) {
	must(k.t, os.WriteFile(filepath.Join(k.folder, name), []byte(contents), 0o600))
}

func (k controlPlane) command(name string, arguments ...string) *exec.Cmd {
	command := tool(name, arguments...)
	command.Env = append(os.Environ(), "KUBECONFIG="+filepath.Join(k.folder, "config"), "KUBECACHEDIR="+filepath.Join(k.folder, "cache"))
	return command
}

func (k controlPlane) start(name string, arguments ...string) {
	var log strings.Builder
	server := k.command(name, arguments...)
	server.Dir, server.Stderr = k.folder, &log
	must(k.t, server.Start())
	k.t.Cleanup(func() {
		_ = server.Process.Kill() // it may have failed already
		_ = server.Wait()
		if k.t.Failed() {
			k.t.Logf("the log of %s ends:\n%s", name, log.String()[max(0, log.Len()-1000):])
		}
	})
}

func (k controlPlane) await(what string, done func() bool) {
	k.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !done(); time.Sleep(500 * time.Millisecond) {
		if time.Now().After(deadline) {
			k.t.Fatalf("waited in vain for %s", what)
		}
	}
}

func (k controlPlane) kubectl(arguments ...string) string {
	k.t.Helper()
	return output(k.t, k.command("kubectl", arguments...))
}

func (k controlPlane) apply(objects string) {
	k.t.Helper()
	command := k.command("kubectl", "apply", "--filename", "-")
	command.Stdin = strings.NewReader(objects)
	output(k.t, command)
}

// upgrade installs or upgrades one site of a configuration.
func (k controlPlane) upgrade(config, values string, flags ...string) {
	k.t.Helper()
	output(k.t, k.upgradeCommand(config, values, flags...))
}

func (k controlPlane) upgradeCommand(config, values string, flags ...string) *exec.Cmd {
	arguments := []string{"upgrade", "--install", "freshet", chart, "--set-file", "config=" + config, "--set", "image=freshet:test," + values}
	return k.command("helm", slices.Concat(arguments, flags)...)
}

// pods names those of a role that have not failed.
func (k controlPlane) pods(role string) []string {
	return strings.Fields(k.kubectl("get", "pod", "--selector", "app.kubernetes.io/component="+role,
		"--field-selector", "status.phase!=Failed", "--output", "jsonpath={.items[*].metadata.name}"))
}

func (k controlPlane) report(pod, phase, ready string) {
	k.kubectl("patch", "pod", pod, "--subresource=status", "--type=merge", "--patch",
		fmt.Sprintf(`{"status": {"phase": %q, "conditions": [{"type": "Ready", "status": %q}]}}`, phase, ready))
}

// makeReady waits for a role's pods, reports them ready, and waits for the disruption budgets to have counted them.
func (k controlPlane) makeReady(role string, count int) (pods []string) {
	k.t.Helper()
	k.await("the pods", func() bool { pods = k.pods(role); return len(pods) == count })
	for _, pod := range pods {
		k.report(pod, "Running", "True")
	}
	k.awaitCounted(role, count)
	return pods
}

func (k controlPlane) awaitCounted(role string, count int) {
	k.t.Helper()
	k.await("the budgets", func() bool {
		total := 0
		for healthy := range strings.FieldsSeq(k.kubectl("get", "pdb", "--selector", "app.kubernetes.io/component="+role,
			"--output", "jsonpath={.items[*].status.currentHealthy}")) {
			number, err := strconv.Atoi(healthy)
			must(k.t, err)
			total += number
		}
		return total == count
	})
}

// evict reports whether the pod's disruption budget has let it go.
func (k controlPlane) evict(pod string) bool {
	k.t.Helper()
	command := k.command("kubectl", "create", "--raw", "/api/v1/namespaces/freshet/pods/"+pod+"/eviction", "--filename", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, pod))
	printed, err := command.CombinedOutput()
	if err != nil && !strings.Contains(string(printed), "disruption budget") {
		k.t.Fatalf("evict %s: %v: %s", pod, err, printed)
	}
	return err == nil
}
