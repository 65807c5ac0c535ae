package jsonapi

import "github.com/wildgate/tagstore/dcb"

// checkRequest has the fields that a check shares with an append.
type checkRequest struct {
	Condition *struct {
		FailIfEventsMatch *dcb.Query `json:"failIfEventsMatch"`
		After             uint64     `json:"after"`
		ItemAfter         []uint64   `json:"itemAfter"`
		ClusterID         string     `json:"clusterId"`
	} `json:"condition"`
	Limits         []dcb.Limit `json:"limits"`
	IdempotencyKey *string     `json:"idempotencyKey"`
	CallID         uint32      `json:"callId"`
	CallScope      uint64      `json:"callScope,string"`
}

func (r *checkRequest) toDCB() (request dcb.CheckRequest, err error) {
	request = dcb.CheckRequest{Limits: r.Limits, CallID: r.CallID, CallScope: r.CallScope}
	if c := r.Condition; c != nil {
		if c.FailIfEventsMatch == nil {
			return request, dcb.NewMissingQueryError()
		}
		request.Condition = &dcb.AppendCondition{FailIfEventsMatch: *c.FailIfEventsMatch, After: c.After, ItemAfter: c.ItemAfter, ClusterID: c.ClusterID}
	}
	request.IdempotencyKey, err = convertOptionalKey(r.IdempotencyKey)
	return request, err
}

// DecodeCheckRequest parses the body of POST /v1/check. The caller validates the result.
func DecodeCheckRequest(document []byte) (*dcb.CheckRequest, error) {
	var body checkRequest
	if err := Decode(document, &body); err != nil {
		return nil, err
	}
	request, err := body.toDCB()
	return &request, err
}

type appendRequest struct {
	checkRequest
	Events             []Event        `json:"events"`
	ReturnMissedEvents bool           `json:"returnMissedEvents"`
	IsNewKey           bool           `json:"isNewKey"`
	IsProvisional      bool           `json:"isProvisional"`
	FenceToken         dcb.FenceToken `json:"fenceToken"`
	Receipt
}

// DecodeAppendRequest parses the body of POST /v1/append. The caller validates the result.
func DecodeAppendRequest(document []byte) (*dcb.AppendRequest, error) {
	var body appendRequest
	if err := Decode(document, &body); err != nil {
		return nil, err
	}
	receipt, err := body.ToReceipt()
	if err != nil {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "%v", err)
	}
	shared, err := body.toDCB()
	if err != nil {
		return nil, err
	}
	request := shared.ToAppend()
	request.Receipt, request.FenceToken = receipt, body.FenceToken
	request.ReturnMissedEvents, request.IsNewKey, request.IsProvisional = body.ReturnMissedEvents, body.IsNewKey, body.IsProvisional
	if request.Events, err = convertEvents(body.Events); err != nil {
		return nil, err
	}
	return request, nil
}

func convertEvents(events []Event) (converted []dcb.Event, err error) {
	converted = make([]dcb.Event, len(events))
	for i := range events {
		// Without whitespace between tokens, a reformatted resend has the same events.
		if data := &events[i].Data; *data != nil {
			_ = data.Compact() // Decode has validated it.
		}
		if converted[i], err = events[i].ToDCB(); err != nil {
			return nil, dcb.Errorf(dcb.CodeInvalidArgument, "events[%d]: %v", i, err)
		}
	}
	return converted, nil
}

// DecodeReadRequest parses the body of POST /v1/read. The caller validates the result.
func DecodeReadRequest(document []byte) (*dcb.ReadRequest, error) {
	var body struct {
		Query     dcb.Query `json:"query"`
		After     uint64    `json:"after"`
		Before    uint64    `json:"before"`
		ClusterID string    `json:"clusterId"`
		Backwards bool      `json:"backwards"`
		Limit     uint64    `json:"limit"`
		Group     *group    `json:"group"`
		timeRange
	}
	if err := Decode(document, &body); err != nil {
		return nil, err
	}
	times, err := dcb.ParseTimeRange(body.Since, body.Until)
	if err != nil {
		return nil, err
	}
	selected, err := body.Group.toDCB()
	return &dcb.ReadRequest{
		Query: body.Query, After: body.After, Before: body.Before, ClusterID: body.ClusterID, Backwards: body.Backwards, Limit: body.Limit, Group: selected, Times: times,
	}, err
}

type timeRange struct {
	Since string `json:"since"`
	Until string `json:"until"`
}

// DecodeTimeRange parses the body of POST /v1/range. The caller validates the result.
func DecodeTimeRange(document []byte) (*dcb.TimeRange, error) {
	var body timeRange
	if err := Decode(document, &body); err != nil {
		return nil, err
	}
	times, err := dcb.ParseTimeRange(body.Since, body.Until)
	return &times, err
}

// group requires memberIndex: by default, all members would receive the same part.
type group struct {
	TagPrefix   string  `json:"tagPrefix"`
	MemberCount uint32  `json:"memberCount"`
	MemberIndex *uint32 `json:"memberIndex"`
}

func (g *group) toDCB() (*dcb.Group, error) {
	if g == nil {
		return nil, nil
	}
	if g.MemberIndex == nil {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "group.memberIndex is missing")
	}
	return &dcb.Group{TagPrefix: g.TagPrefix, MemberCount: g.MemberCount, MemberIndex: *g.MemberIndex}, nil
}

// DecodeGroup parses the group parameter of GET /v1/subscribe. The caller validates the result.
func DecodeGroup(document []byte) (*dcb.Group, error) {
	var decoded group
	if err := Decode(document, &decoded); err != nil {
		return nil, err
	}
	return decoded.toDCB()
}

// DecodeCountRequest parses the body of POST /v1/count. The caller validates the result.
func DecodeCountRequest(document []byte) (*dcb.CountRequest, error) {
	request := new(dcb.CountRequest)
	return request, Decode(document, request)
}

// DecodeEraseRequest parses the body of POST /v1/erase. The caller validates the result.
func DecodeEraseRequest(document []byte) (*dcb.EraseRequest, error) {
	request := new(dcb.EraseRequest)
	return request, Decode(document, request)
}
