package jsonapi

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// ErrorResponse is the body of a failed request.
type ErrorResponse struct {
	Error errorBody `json:"error"`
}

type errorBody struct {
	Code                   dcb.Code       `json:"code"`
	Message                string         `json:"message"`
	Position               uint64         `json:"position,omitzero"`
	LastPosition           uint64         `json:"lastPosition,omitzero"`
	RetryAfterMilliseconds float64        `json:"retryAfterMs,omitzero"`
	FenceToken             dcb.FenceToken `json:"fenceToken,omitzero"`
	FenceAgeMilliseconds   float64        `json:"fenceAgeMs,omitzero"`
	IsFenceAssumed         bool           `json:"isFenceAssumed,omitzero"`
	HasEqualCallID         bool           `json:"hasEqualCallId,omitzero"`
	HasFencedKey           bool           `json:"hasFencedKey,omitzero"`
	ItemIndex              *int           `json:"itemIndex,omitzero"`
	LimitIndex             *int           `json:"limitIndex,omitzero"`
	Total                  *dcb.Total     `json:"total,omitzero"`
	Totals                 []dcb.Total    `json:"totals,omitempty"`
	Missed                 *missedPage    `json:"missed,omitzero"`
	Receipt
}

type missedPage struct {
	Events   []*SequencedEvent `json:"events"`
	Position uint64            `json:"position"`
	HasMore  bool              `json:"hasMore"`
}

// FromError converts failure to its JSON form.
func FromError(failure *dcb.Error) ErrorResponse {
	body := errorBody{
		Code: failure.Code, Message: failure.Message, Position: failure.Position, LastPosition: failure.LastPosition,
		RetryAfterMilliseconds: float64(failure.RetryAfter) / float64(time.Millisecond),
		FenceToken:             failure.FenceToken, FenceAgeMilliseconds: float64(failure.FenceAge) / float64(time.Millisecond),
		IsFenceAssumed: failure.IsFenceAssumed, HasEqualCallID: failure.HasEqualCallID, HasFencedKey: failure.HasFencedKey,
	}
	if failure.Code == dcb.CodeLimitExceeded {
		body.LimitIndex, body.Total, body.Totals = &failure.LimitIndex, &failure.Total, failure.Totals
	}
	if failure.Code == dcb.CodeConflict {
		body.ItemIndex = &failure.ItemIndex
	}
	if failure.Receipt != nil {
		body.Receipt = FromReceipt(*failure.Receipt)
	}
	if page := failure.Missed; page != nil {
		body.Missed = &missedPage{Position: page.Position, HasMore: page.HasMore}
		for i := range page.Events {
			body.Missed.Events = append(body.Missed.Events, FromSequencedEvent(&page.Events[i]))
		}
	}
	return ErrorResponse{body}
}
