package resend

import "context"

// FollowUpKey has a non-nil value in the context of a command whose first request has been answered.
// A client sheds no call with such a context: only that call can settle the outcome of the earlier ones.
type FollowUpKey struct{}

// IsFollowUp reports whether ctx has a value for FollowUpKey.
func IsFollowUp(ctx context.Context) bool { return ctx.Value(FollowUpKey{}) != nil }
