package resend

import "context"

// A resend with a higher dcb.AppendRequest.KeyCreatedAfter than the first send's
// commits again. The client therefore takes that field only from code of this
// module, which generates the key and keeps the position with it.

type keyOriginKey struct{}

// TrustKeyOrigins returns a context whose appends keep their KeyCreatedAfter.
func TrustKeyOrigins(ctx context.Context) context.Context {
	return context.WithValue(ctx, keyOriginKey{}, true)
}

// TrustsKeyOrigins reports whether ctx derives from a result of TrustKeyOrigins.
func TrustsKeyOrigins(ctx context.Context) bool { return ctx.Value(keyOriginKey{}) != nil }
