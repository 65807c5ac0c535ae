package resend

import "errors"

// ErrClientClosed is client.ErrClosed. No resend of a call that has failed with it can succeed.
var ErrClientClosed = errors.New("client is closed")
