package jsonapi

import (
	"bytes"
	"errors"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

// Receipt is the JSON form of dcb.Receipt. A result that is not compact JSON uses ResultBase64.
type Receipt struct {
	Result       jsontext.Value `json:"result,omitzero"`
	ResultBase64 []byte         `json:"resultBase64,omitempty"`
	// ResultLocations is the list that follows the JSON of a Go decider's result, if that has times with locations.
	ResultLocations jsontext.Value `json:"resultLocations,omitzero"`
	// CommandHash is a decimal string, because many JSON parsers round 64-bit numbers.
	CommandHash uint64 `json:"commandHash,omitzero,string"`
}

// FromReceipt converts receipt to a form whose encoding keeps every byte.
func FromReceipt(receipt dcb.Receipt) Receipt {
	result, rest, hasLocations := bytes.Cut(bytes.Clone(receipt.Result), []byte(decide.LocationsPrefix))
	locations, isClosed := bytes.CutSuffix(rest, []byte("}"))
	if isCompactJSON(result) && (!hasLocations || isClosed && isCompactJSON(locations)) {
		return Receipt{Result: result, ResultLocations: locations, CommandHash: receipt.CommandHash}
	}
	return Receipt{ResultBase64: receipt.Result, CommandHash: receipt.CommandHash}
}

func isCompactJSON(data []byte) bool {
	compact := jsontext.Value(bytes.Clone(data))
	return isEmbeddable(compact) && compact.Compact() == nil && bytes.Equal(compact, data)
}

// ToReceipt converts the receipt. It removes the whitespace between the tokens of Result.
func (r *Receipt) ToReceipt() (dcb.Receipt, error) {
	switch {
	case r.Result == nil && r.ResultLocations != nil:
		return dcb.Receipt{}, errors.New("resultLocations is set without result")
	case r.Result == nil:
		return dcb.Receipt{Result: r.ResultBase64, CommandHash: r.CommandHash}, nil
	case r.ResultBase64 != nil:
		return dcb.Receipt{}, errors.New("both result and resultBase64 are set; expected at most one")
	}
	if err := r.Result.Compact(); err != nil || r.ResultLocations == nil {
		return dcb.Receipt{Result: r.Result, CommandHash: r.CommandHash}, err
	}
	err := r.ResultLocations.Compact()
	return dcb.Receipt{Result: slices.Concat(r.Result, []byte(decide.LocationsPrefix), r.ResultLocations, []byte("}")), CommandHash: r.CommandHash}, err
}

// KeyStatus is the JSON form of dcb.KeyStatus.
type KeyStatus struct {
	Committed     bool   `json:"committed"`
	FirstPosition uint64 `json:"firstPosition,omitzero"`
	LastPosition  uint64 `json:"lastPosition,omitzero"`
	Receipt
	Erased     bool `json:"erased,omitzero"`
	ErasedCopy bool `json:"erasedCopy,omitzero"`
}

// FromKeyStatus converts status to its JSON form.
func FromKeyStatus(status dcb.KeyStatus) KeyStatus {
	return KeyStatus{
		Committed: status.Committed, FirstPosition: status.FirstPosition, LastPosition: status.LastPosition,
		Receipt: FromReceipt(status.Receipt), Erased: status.Receipt.IsErased, ErasedCopy: status.IsErasedCopy,
	}
}

// CheckResult is the JSON form of dcb.CheckResult.
type CheckResult struct {
	Position uint64 `json:"position"`
	KeyStatus
}

// FromCheckResult converts result to its JSON form.
func FromCheckResult(result dcb.CheckResult) CheckResult {
	return CheckResult{result.Position, FromKeyStatus(result.Key)}
}

// convertOptionalKey refuses an empty key: its sender expects that a resend is safe, but each send would get a new key.
func convertOptionalKey(key *string) (string, error) {
	switch {
	case key == nil:
		return "", nil
	case *key == "":
		return "", dcb.Errorf(dcb.CodeInvalidArgument, "idempotencyKey is empty; expected at least 1 byte, or no such field")
	}
	return *key, nil
}

// DecodeKeyRequest parses the body of POST /v1/key. The caller validates the result.
func DecodeKeyRequest(document []byte) (*dcb.KeyRequest, error) {
	request := new(dcb.KeyRequest)
	return request, Decode(document, request)
}
