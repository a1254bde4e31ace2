package client

import (
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// GuardError says that a row broke a limit of its table. The request that carried it was refused whole.
// A batch is several requests, so its other rows may have been published: those have versions. The Publisher stays usable.
type GuardError struct {
	Table string
	// ID is that of the request's worst row.
	ID uint64
	// Setting is "max_norm" or "max_move".
	Setting string
	// Figure is the row's norm, or how far it would have moved, and Limit is the setting's value.
	Figure, Limit float64

	status *status.Status
}

func (e *GuardError) Error() string { return e.status.Message() }

// GRPCStatus returns the origin's refusal.
func (e *GuardError) GRPCStatus() *status.Status { return e.status }

// asGuardError returns any other error as it is.
func asGuardError(err error) error {
	refusal := status.Convert(err)
	v := freshetv1.GuardViolationIn(refusal)
	if v == nil {
		return err
	}
	return &GuardError{Table: v.Table, ID: v.Id, Setting: v.Setting, Figure: v.Figure, Limit: v.Limit, status: refusal}
}
