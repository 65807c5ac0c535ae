package resend

import "context"

// An application's position may come from a lost history, and a resend with a higher
// dcb.AppendRequest.KeyCreatedAfter than the first send's commits again. Code of this module
// has its positions from the client's cluster, and keeps each with the key that it generates.

type trustKey struct{}

// TrustPositions returns a context whose calls have positions of the client's cluster, and keep their KeyCreatedAfter.
func TrustPositions(ctx context.Context) context.Context {
	return context.WithValue(ctx, trustKey{}, true)
}

// TrustsPositions reports whether ctx derives from a result of TrustPositions.
func TrustsPositions(ctx context.Context) bool { return ctx.Value(trustKey{}) != nil }
