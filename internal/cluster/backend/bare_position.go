package backend

import "context"

type barePositionKey struct{}

// WithBarePosition returns a context with which Await sets Call.BarePosition to position.
func WithBarePosition(ctx context.Context, position uint64) context.Context {
	if position == 0 {
		return ctx
	}
	return context.WithValue(ctx, barePositionKey{}, position)
}

func getBarePosition(ctx context.Context) uint64 {
	position, _ := ctx.Value(barePositionKey{}).(uint64)
	return position
}
