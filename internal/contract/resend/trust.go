package resend

import "context"

// An application's position may come from a lost history. Code of this module has its positions from the client's cluster.

type trustKey struct{}

// TrustPositions returns a context whose calls have positions of the client's cluster.
func TrustPositions(ctx context.Context) context.Context {
	return context.WithValue(ctx, trustKey{}, true)
}

// TrustsPositions reports whether ctx derives from a result of TrustPositions.
func TrustsPositions(ctx context.Context) bool { return ctx.Value(trustKey{}) != nil }
