package translate

import (
	"fmt"
	"strconv"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

// ReplicaTimeout bounds how long an operation waits for a head, a lookup or a quorum.
const ReplicaTimeout = 3 * time.Second

// KeyPositionParameter names the position in a generated key.
const KeyPositionParameter = "the position in idempotencyKey"

// ErrPartitionOverloaded refuses an append because of the window of one of its partitions.
var ErrPartitionOverloaded = credit.NewRefusal("the replicas of a partition of this append are saturated")

// NewNotJoinedError refuses a call before the lane has a map.
func NewNotJoinedError() *dcb.Error {
	return dcb.Errorf(dcb.CodeUnavailable, "this node has not reached a leader since its start; `tagstore status` shows what it waits for")
}

// NewSequencerUnavailableError reports a late lease, head or verdict.
func NewSequencerUnavailableError() *dcb.Error {
	return dcb.Errorf(dcb.CodeUnavailable, "the sequencer did not answer within %v", ReplicaTimeout)
}

// NewNoQuorumError takes a reason that continues "too many of its replicas".
func NewNoQuorumError(partition protocol.PartitionID, reason string) *dcb.Error {
	return dcb.Errorf(dcb.CodeUnavailable, "partition %d has no quorum: too many of its replicas %s", partition, reason)
}

// NewPartitionDownError is NewNoQuorumError for a reason that applies to every call and gateway.
func NewPartitionDownError(partition protocol.PartitionID, reason string) *dcb.Error {
	failure := NewNoQuorumError(partition, reason)
	failure.IsPartitionDown = true
	return failure
}

// NewLookupTimeoutError reports an unanswered lookup.
func NewLookupTimeoutError(partition protocol.PartitionID) *dcb.Error {
	return dcb.Errorf(dcb.CodeUnavailable, "no current replica of partition %d answered within %v", partition, ReplicaTimeout)
}

// NewCheckTimeoutError reports an append that was not ready to commit in time.
func NewCheckTimeoutError(participants []protocol.PartitionID) *dcb.Error {
	return dcb.Errorf(dcb.CodeUnavailable, "the checks on partitions %v did not finish within %v", participants, ReplicaTimeout)
}

// NewMissingAppendError reports a replica that lacks the append which holds a key.
func NewMissingAppendError(partition protocol.PartitionID) *dcb.Error {
	return dcb.Errorf(dcb.CodeUnavailable, "partition %d did not return the append of the idempotency key", partition)
}

// NewOutcomeUnknownError replaces cause for an append that may have committed.
func NewOutcomeUnknownError(cause *dcb.Error) *dcb.Error {
	return &dcb.Error{Code: dcb.CodeOutcomeUnknown, Message: cause.Message + "; resend with the same idempotency key", IsPartitionDown: cause.IsPartitionDown}
}

// NewBeyondHeadError refuses the position in field.
func NewBeyondHeadError(field string, position, head uint64) *dcb.Error {
	return dcb.Errorf(dcb.CodeInvalidArgument, "%s: position %d is beyond the head, %d", field, position, head)
}

// CheckReadPositions refuses a position beyond head, which cannot come from this history.
func CheckReadPositions(request *dcb.ReadRequest, head uint64) *dcb.Error {
	if request.Head > head {
		return NewBeyondHeadError("head", request.Head, head)
	}
	if request.After > head {
		return NewBeyondHeadError("after", request.After, head)
	}
	for _, after := range request.ItemAfter {
		if after > head {
			return NewBeyondHeadError("itemAfter", after, head)
		}
	}
	return nil
}

// ExplainBeyondHead returns the error for a protocol.VerdictBeyondHead.
func ExplainBeyondHead(request *protocol.CommitRequest, verdict *protocol.Verdict) *dcb.Error {
	if request.KeyChecked > verdict.Position {
		return NewBeyondHeadError(KeyPositionParameter, request.KeyChecked, verdict.Position)
	}
	if guards := request.Guards; len(guards) > 0 && guards[verdict.GuardIndex].Checked > verdict.Position {
		return NewBeyondHeadError("after", guards[verdict.GuardIndex].Checked, verdict.Position)
	}
	return dcb.Errorf(dcb.CodeInvalidArgument, "fenceToken is %v, which this cluster has not reached; its head is %d", request.FenceToken, verdict.Position)
}

// NewDependencyFailedError refuses a chain member.
func NewDependencyFailedError() *dcb.Error {
	return &dcb.Error{Code: dcb.CodeDependencyFailed, Message: "a chain member that this append depends on has failed, is a duplicate, or is not known to have committed"}
}

// NewConflictError names the committed event at position, which matches the condition's item at itemIndex.
func NewConflictError(itemIndex int, position uint64, token dcb.FenceToken) *dcb.Error {
	return &dcb.Error{
		Code: dcb.CodeConflict, Message: "the condition matches the event at position " + strconv.FormatUint(position, 10), Position: position,
		ItemIndex: itemIndex, FenceToken: token,
	}
}

// ExplainFailedLimit returns the error for a protocol.VerdictGuardFailed of the limit at limitIndex.
// ownTotals has, if request is provisional, the total of its own events for each limit.
func ExplainFailedLimit(request *protocol.CommitRequest, verdict *protocol.Verdict, limitIndex int, ownTotals []protocol.Total, token dcb.FenceToken) *dcb.Error {
	total, fits := verdict.Total.Narrow()
	err := dcb.Errorf(dcb.CodeLimitExceeded, "limits[%d]: %s", limitIndex, describeViolatedBound(&request.Guards[verdict.GuardIndex], total))
	if !fits {
		// CodeLimitExceeded must report the total, which does not fit into dcb.Total.
		err, total = dcb.Errorf(dcb.CodeInvalidArgument, "limits[%d] would be exceeded, and the sum of its quantities overflows 64 bits", limitIndex), dcb.Total{}
	}
	if err.LimitIndex, err.Total, err.FenceToken = limitIndex, total, token; !fits || !request.IsProvisional {
		return err
	}
	err.Position, err.Totals, err.HasFencedKey = verdict.Position, make([]dcb.Total, len(ownTotals)), verdict.HasFencedKey
	for index, own := range ownTotals {
		if err.Totals[index], fits = verdict.Totals[index].Subtract(own).Narrow(); !fits {
			return dcb.Errorf(dcb.CodeInvalidArgument, "limits[%d] would be exceeded, and the sum of the quantities of limits[%d] overflows 64 bits", limitIndex, index)
		}
	}
	return err
}

// describeViolatedBound names the first bound of limit that total violates.
func describeViolatedBound(limit *protocol.Guard, total dcb.Total) string {
	switch {
	case total.Count > limit.MaxCount:
		return fmt.Sprintf("the count would be %d, above maxCount %d", total.Count, limit.MaxCount)
	case total.Count < limit.MinCount:
		return fmt.Sprintf("the count would be %d, below minCount %d", total.Count, limit.MinCount)
	case total.Quantity > limit.MaxQuantity:
		return fmt.Sprintf("the quantity would be %d, above maxQuantity %d", total.Quantity, limit.MaxQuantity)
	case total.Quantity < limit.MinQuantity:
		return fmt.Sprintf("the quantity would be %d, below minQuantity %d", total.Quantity, limit.MinQuantity)
	}
	return "the total would be out of bounds"
}
