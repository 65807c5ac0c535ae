package tagstorev1

import (
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/dcb"
)

var grpcCodes = map[dcb.Code]codes.Code{
	dcb.CodeConflict:             codes.Aborted,
	dcb.CodeDependencyFailed:     codes.Aborted,
	dcb.CodeFenced:               codes.Aborted,
	dcb.CodeLimitExceeded:        codes.FailedPrecondition,
	dcb.CodeClusterChanged:       codes.FailedPrecondition,
	dcb.CodeReadOnly:             codes.FailedPrecondition,
	dcb.CodeIdempotencyKeyReused: codes.AlreadyExists,
	dcb.CodeInvalidArgument:      codes.InvalidArgument,
	dcb.CodeOverloaded:           codes.ResourceExhausted,
	dcb.CodeUnavailable:          codes.Unavailable,
	dcb.CodeUnauthenticated:      codes.Unauthenticated,
	dcb.CodePermissionDenied:     codes.PermissionDenied,
	dcb.CodeOutcomeUnknown:       codes.DeadlineExceeded,
}

// FromError converts a non-nil err to a message.
func FromError(err error) *Error {
	failure := dcb.ConvertError(err)
	m := &Error{
		Code: string(failure.Code), Message: strings.ToValidUTF8(failure.Message, "?"), Position: failure.Position, ItemIndex: int32(failure.ItemIndex),
		RetryAfterMicros: failure.RetryAfter.Microseconds(), LimitIndex: int32(failure.LimitIndex), TooLarge: failure.TooLarge,
		LastPosition: failure.LastPosition, FenceToken: new(FenceToken).SetToken(failure.FenceToken), FenceAgeMicros: failure.FenceAge.Microseconds(),
		IsFenceAssumed: failure.IsFenceAssumed, HasEqualCallId: failure.HasEqualCallID, HasFencedKey: failure.HasFencedKey, IsPartitionDown: failure.IsPartitionDown,
	}
	if failure.Code == dcb.CodeLimitExceeded {
		m.Total, m.Totals = new(Total), buildMessages(failure.Totals, fillTotal)
		fillTotal(m.Total, &failure.Total)
	}
	if failure.Missed != nil {
		m.Missed = FromReadPage(*failure.Missed)
	}
	return m
}

// ToDCB converts the message, which must not be nil.
func (m *Error) ToDCB() *dcb.Error {
	failure := &dcb.Error{
		Code: dcb.Code(m.Code), Message: m.Message, Position: m.Position, ItemIndex: int(m.ItemIndex),
		RetryAfter: time.Duration(m.RetryAfterMicros) * time.Microsecond,
		LimitIndex: int(m.LimitIndex), Total: m.Total.ToDCB(), Totals: buildValues(m.Totals, (*Total).ToDCB), TooLarge: m.TooLarge,
		LastPosition: m.LastPosition, FenceToken: m.FenceToken.ToDCB(), FenceAge: time.Duration(m.FenceAgeMicros) * time.Microsecond,
		IsFenceAssumed: m.IsFenceAssumed, HasEqualCallID: m.HasEqualCallId, HasFencedKey: m.HasFencedKey, IsPartitionDown: m.IsPartitionDown,
	}
	if m.Missed != nil {
		failure.Missed = new(m.Missed.ToDCB())
	}
	return failure
}

// ToGRPCError returns err as a gRPC status with an Error detail, or nil for nil.
func ToGRPCError(err error) error {
	if err == nil {
		return nil
	}
	detail := FromError(err)
	code, ok := grpcCodes[dcb.Code(detail.Code)]
	if !ok {
		code = codes.Unknown
	}
	detailed, err := status.New(code, detail.Code+": "+detail.Message).WithDetails(detail)
	if err != nil {
		return err
	}
	return detailed.Err()
}

// FromGRPCError returns the *dcb.Error in the status details of err, or err
// itself when there is none.
func FromGRPCError(err error) error {
	for _, detail := range status.Convert(err).Details() {
		if m, ok := detail.(*Error); ok {
			return m.ToDCB()
		}
	}
	return err
}
