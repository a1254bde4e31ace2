package freshetv1

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// GuardViolationIn returns the violation among a refusal's details, or nil.
func GuardViolationIn(refusal *status.Status) *GuardViolation {
	for _, detail := range refusal.Details() {
		if violation, ok := detail.(*GuardViolation); ok {
			return violation
		}
	}
	return nil
}

// Err returns the error with which PublishToGroup would have failed.
func (x *CallRefusal) Err() error {
	refusal := status.New(codes.Code(x.Code), x.Message)
	if x.Violation == nil {
		return refusal.Err()
	}
	detailed, err := refusal.WithDetails(x.Violation)
	if err != nil {
		return refusal.Err()
	}
	return detailed.Err()
}
