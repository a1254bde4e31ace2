package chart

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

// pod runs as a kubelet would have it: as its own user with no capabilities, in a root that has only the image's files, its
// volumes and /etc/hosts, which stands in for DNS. All pods share the machine's loopback, each with an address of its own.
type pod struct {
	t          *testing.T
	name, root string
	// dnsName is "" if no Service publishes it before it is ready.
	dnsName string
	address string
	spec    core.PodSpec
	running *exec.Cmd
}

func newPod(t *testing.T, image, name string, spec core.PodSpec, site []runtime.Object) *pod {
	p := &pod{t: t, name: name, spec: spec, root: filepath.Join(t.TempDir(), "root")}
	output(t, exec.Command("cp", "--archive", "--link", image, p.root))
	for _, mount := range p.container().VolumeMounts {
		must(t, os.MkdirAll(filepath.Join(p.root, mount.MountPath), 0o755))
		if at := slices.IndexFunc(spec.Volumes, func(v core.Volume) bool { return v.Name == mount.Name }); at >= 0 {
			for path, contents := range filesOf(t, spec.Volumes[at], site) {
				p.write(filepath.Join(mount.MountPath, path), contents)
			}
		}
	}
	t.Cleanup(func() {
		p.kill()
		if log, _ := os.ReadFile(p.root + ".log"); t.Failed() {
			t.Logf("the log of %s ends:\n%s", name, log[max(0, len(log)-1500):])
		}
	})
	return p
}

func filesOf(t *testing.T, volume core.Volume, site []runtime.Object) map[string]string {
	if volume.ConfigMap != nil {
		return named[*core.ConfigMap](t, site, volume.ConfigMap.Name).Data
	}
	if volume.Secret == nil {
		return nil
	}
	secret := named[*core.Secret](t, site, volume.Secret.SecretName).StringData
	if len(volume.Secret.Items) == 0 {
		return secret
	}
	files := map[string]string{}
	for _, item := range volume.Secret.Items {
		files[item.Path] = secret[item.Key]
	}
	return files
}

func (p *pod) container() core.Container { return p.spec.Containers[0] }

func (p *pod) write(path, contents string) {
	path = filepath.Join(p.root, path)
	must(p.t, os.MkdirAll(filepath.Dir(path), 0o755))
	must(p.t, os.WriteFile(path+".new", []byte(contents), 0o644))
	must(p.t, os.Rename(path+".new", path))
}

func (p *pod) environment() (variables []string) {
	fields := map[string]string{"metadata.name": p.name, "status.podIP": p.address}
	var earlier []string
	for _, variable := range p.container().Env {
		value := strings.NewReplacer(earlier...).Replace(variable.Value)
		if variable.ValueFrom != nil {
			value = fields[variable.ValueFrom.FieldRef.FieldPath]
		}
		earlier = append(earlier, "$("+variable.Name+")", value)
		variables = append(variables, variable.Name+"="+value)
	}
	return variables
}

// command is kubectl exec.
func (p *pod) command(line ...string) *exec.Cmd {
	user := int(*p.spec.SecurityContext.RunAsUser)
	return &exec.Cmd{
		Path: "/bin/" + line[0], Args: line, Env: p.environment(), Dir: filepath.Join("/", p.container().WorkingDir),
		SysProcAttr: &syscall.SysProcAttr{
			Chroot: p.root, Cloneflags: syscall.CLONE_NEWUSER,
			UidMappings: []syscall.SysProcIDMap{{ContainerID: user, HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{ContainerID: user, HostID: os.Getgid(), Size: 1}},
		},
	}
}

func (p *pod) start() {
	log, err := os.Create(p.root + ".log")
	must(p.t, err)
	defer log.Close()
	command := p.command(append([]string{"freshet"}, p.container().Args...)...)
	command.Stderr = log
	must(p.t, command.Start())
	p.running = command
}

func (p *pod) kill() {
	if p.running != nil {
		must(p.t, p.running.Process.Kill())
		_ = p.running.Wait() // it was killed
		p.running = nil
	}
}

func (p *pod) probe(probe *core.Probe) error {
	if printed, err := p.command(probe.Exec.Command...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", p.name, err, printed)
	}
	return nil
}
