package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// withUserLimits is the smallest cluster, with more settings for its table of users.
func withUserLimits(limits string) local.Plan {
	plan := smallest()
	plan.Settings = strings.Replace(plan.Settings, "{name: users,", "{name: users, "+limits+",", 1)
	return plan
}

// usersOfNorm sets the users from first up to end to (norm, 0, 0, 0).
func usersOfNorm(first, end uint64, norm float32) client.Batch {
	b := client.Batch{Table: "users"}
	for id := first; id < end; id++ {
		b.IDs, b.Values = append(b.IDs, id), client.Encode(b.Values, client.FP32, []float32{norm, 0, 0, 0})
	}
	return b
}

func (c cluster) publishNorm(publisher *client.Publisher, first, end uint64, norm float32) {
	c.t.Helper()
	_, err := publisher.Publish(c.ctx, usersOfNorm(first, end, norm))
	c.must(err)
}

// awaitNorm waits until hosts serve some users with a norm, or with a norm of zero none of them.
func (c cluster) awaitNorm(reader *client.Reader, first, end uint64, norm float32) {
	c.t.Helper()
	want := usersOfNorm(0, 1, norm).Values
	if norm == 0 {
		want = nil
	}
	c.await(func() error {
		rows, err := reader.Lookup(c.ctx, "users", usersOfNorm(first, end, norm).IDs)
		if err != nil {
			return err
		}
		for i, id := range rows.IDs {
			if !slices.Equal(rows.Value(i), want) {
				return fmt.Errorf("user %d is %v, want %v", id, rows.Value(i), want)
			}
		}
		return nil
	})
}

func (c cluster) metricOfUsers(metric string) (sum float64) {
	for _, node := range c.Origins {
		sum += c.metric(node, metric+`{table="users"}`)
	}
	return sum
}

func TestGuardsRefuseBadRowsButNeitherSmallStepsNorRollbacks(t *testing.T) {
	c := start(t, withUserLimits("max_norm: 100, max_move: 1.5"))
	publisher, reader := c.publisher("trainer"), c.reader("europe")
	c.publishNorm(publisher, 0, 20, 10)
	export := t.TempDir()
	c.mustCommand("export", export)

	// These steps are in flight together, so most are far from the value that is published as they arrive.
	var receipts []*client.Receipt
	for norm := float32(11); norm <= 40; norm++ {
		receipt, err := publisher.Submit(c.ctx, usersOfNorm(0, 20, norm))
		c.must(err)
		receipts = append(receipts, receipt)
	}
	for _, receipt := range receipts {
		_, err := receipt.Wait()
		c.must(err)
	}

	for norm, want := range map[float32]string{60000: "users 7 max_norm 60000 100", 42: "users 7 max_move 2 1.5"} {
		_, err := publisher.Publish(c.ctx, usersOfNorm(7, 8, norm))
		var refusal *client.GuardError
		if !errors.As(err, &refusal) || fmt.Sprintln(refusal.Table, refusal.ID, refusal.Setting, refusal.Figure, refusal.Limit) != want+"\n" {
			t.Fatalf("a norm of %v: got %v, want %s", norm, err, want)
		}
	}
	c.awaitStatus(`users: a guard refused a publish \w+ ago, from writer "trainer": row 7`)
	if refusals := c.metricOfUsers("freshet_table_guard_refusals_total"); refusals < 2 {
		t.Errorf("%v refusals were counted", refusals)
	}
	c.awaitNorm(reader, 0, 20, 40)

	c.mustCommand("import", export)
	c.awaitNorm(reader, 0, 20, 10)

	c.writeEdited(c.ConfigPath, "max_move: 1.5", "max_move: off")
	c.await(func() error {
		_, err := publisher.Publish(c.ctx, usersOfNorm(0, 20, 42))
		return err
	})
	c.awaitNorm(reader, 0, 20, 42)
}

func TestGuardsLetTheRetryOfAPublishPass(t *testing.T) {
	c := start(t, withUserLimits("max_move: 1.5"))
	service := freshetv1.NewPublishServiceClient(c.dial(c.Origins[0].Address))
	opened, err := service.OpenWriter(c.ctx, &freshetv1.OpenWriterRequest{Writer: "trainer"})
	c.must(err)
	publish := func(sequence uint64, norm float32) ([]uint64, error) {
		b := usersOfNorm(7, 8, norm)
		response, err := publishByHand(c.ctx, service, &freshetv1.PublishRequest{
			Rows:    &freshetv1.Rows{Table: b.Table, Ids: b.IDs, Values: b.Values},
			Stamp:   &freshetv1.Stamp{Writer: "trainer", Epoch: opened.Epoch, Sequence: sequence},
			Expires: &freshetv1.ClockReading{Clock: opened.Now.Clock, Milliseconds: opened.Now.Milliseconds + uint64(testTimeout.Milliseconds())},
		})
		return response.GetVersions(), err
	}
	first, err := publish(1, 1)
	c.must(err)
	for sequence := uint64(2); sequence <= 4; sequence++ {
		_, err = publish(sequence, float32(sequence))
		c.must(err)
	}
	if again, err := publish(1, 1); err != nil || !slices.Equal(again, first) {
		t.Errorf("the retry got %v and %v, and the original %v", again, err, first)
	}
	if _, err := publish(5, 1); freshetv1.GuardViolationIn(status.Convert(err)).GetFigure() != 3 {
		t.Errorf("the same row as a new publish: %v", err)
	}
}

func TestStatusWarnsOfAChangeOfScaleWithNoGuardSet(t *testing.T) {
	c := start(t, smallest())
	publisher := c.publisher("trainer")
	for norm := float32(1); norm <= 3; norm++ {
		c.publishNorm(publisher, 0, 300, norm)
	}
	isOfScale := func(w *freshetv1.Warning) bool { return w.Code == "scale_changed" }
	if warnings := c.status().Warnings; slices.ContainsFunc(warnings, isOfScale) {
		t.Fatalf("training gave the warnings %v", warnings)
	}
	c.publishNorm(publisher, 0, 300, 60000)
	c.awaitStatus(`users: \w+ ago, rows began to be published with 20000 times the norm`)
	if c.metricOfUsers("freshet_table_scale_changed") == 0 {
		t.Error("no metric shows it")
	}
}

func TestTheWarningOfAChangeOfScaleEndsWithTheRollbackThatUndoesIt(t *testing.T) {
	c := startWithHistory(t, smallest())
	publisher := c.publisher("trainer")
	c.publishNorm(publisher, 0, 300, 1)
	good := c.awaitRestorePoint()
	c.publishNorm(publisher, 0, 300, 100)
	tooLate := c.awaitRestorePoint()

	c.awaitCommand("rollback", "--to", tooLate)
	c.awaitStatus(`users: \w+ ago, rows began to be published with 100 times the norm`)

	c.awaitCommand("rollback", "--to", good)
	c.awaitCommand("rollback", "--resume-writers")
	c.await(func() error {
		if c.metricOfUsers("freshet_table_scale_changed") != 0 {
			return errors.New("the alert outlasts the rollback")
		}
		return nil
	})

	c.publishNorm(c.publisher("trainer"), 0, 300, 50)
	c.awaitStatus(`users: \w+ ago, rows began to be published with 50 times the norm`)
}
