package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"regexp"

	"github.com/larkfeed/freshet/internal/network/trust"
)

// prepare returns a freshet command that speaks to this cluster in some role.
func (c cluster) prepare(ctx context.Context, role trust.Role, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, binary, append(arguments, "--config", c.ConfigPath, "--tls", c.Credentials(role))...)
}

// command runs a command as the operator, and returns all that it printed.
func (c cluster) command(arguments ...string) (string, error) {
	output, err := c.prepare(c.ctx, trust.Operator, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	return string(output), err
}

func (c cluster) mustCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.command(arguments...)
	c.must(err)
	return output
}

// launch starts a command, which the test must wait for.
func (c cluster) launch(arguments ...string) *exec.Cmd {
	c.t.Helper()
	command := c.prepare(c.ctx, trust.Operator, arguments...)
	command.Stderr = c.t.Output()
	c.must(command.Start())
	return command
}

// awaitStatus waits until what `freshet status` prints matches a pattern, and checks its exit code.
func (c cluster) awaitStatus(pattern string) {
	c.t.Helper()
	c.await(func() error {
		status := c.prepare(c.ctx, trust.Monitor, "status")
		output, err := status.CombinedOutput()
		if !regexp.MustCompile(pattern).Match(output) {
			return fmt.Errorf("the status does not match %q (%v):\n%s", pattern, err, output)
		}
		if code := status.ProcessState.ExitCode(); (code == 2) != bytes.Contains(output, []byte("\nCRITICAL ")) {
			c.t.Errorf("the status exited with %d:\n%s", code, output)
		}
		return nil
	})
}
