package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestErrorCodesHaveTheDocumentedStatusesAndFields(t *testing.T) {
	for _, test := range []struct {
		failure    dcb.Error
		httpStatus int
		grpcCode   codes.Code
		jsonFields string
	}{
		{dcb.Error{Code: "conflict", Position: 7, ItemIndex: 2, RetryAfter: time.Second}, 409, codes.Aborted, `,"position":7,"itemIndex":2,"retryAfterMs":1000`},
		{dcb.Error{Code: "limit_exceeded", Total: dcb.Total{Count: 2, Quantity: -3}}, 409, codes.FailedPrecondition, `,"limitIndex":0,"total":{"count":2,"quantity":-3}`},
		{dcb.Error{Code: "dependency_failed"}, 409, codes.Aborted, ""},
		{dcb.Error{Code: "idempotency_key_reused", Position: 7}, 422, codes.AlreadyExists, `,"position":7`},
		{dcb.Error{Code: "invalid_argument"}, 400, codes.InvalidArgument, ""},
		{dcb.Error{Code: "unauthenticated"}, 401, codes.Unauthenticated, ""},
		{dcb.Error{Code: "permission_denied"}, 403, codes.PermissionDenied, ""},
		{dcb.Error{Code: "overloaded", RetryAfter: time.Second}, 429, codes.ResourceExhausted, `,"retryAfterMs":1000`},
		{dcb.Error{Code: "unavailable"}, 503, codes.Unavailable, ""},
		{dcb.Error{Code: "outcome_unknown"}, 504, codes.DeadlineExceeded, ""},
	} {
		t.Run(string(test.failure.Code), func(t *testing.T) {
			test.failure.Message = "cause"
			lane := &apitest.Lane{Append: func(*dcb.AppendRequest) (dcb.AppendResult, error) { return dcb.AppendResult{}, new(test.failure) }}
			httpStatus, body := sendRequest(t, apitest.StartServer(t, lane, api.Config{}).URL+"/v1/append", minimalAppend)
			require.Equal(t, test.httpStatus, httpStatus)
			require.JSONEq(t, fmt.Sprintf(`{"error":{"code":%q,"message":"cause"%s}}`, test.failure.Code, test.jsonFields), body)

			_, err := tagstorev1.NewEventStoreClient(dialLane(t, lane)).Append(t.Context(), tagstorev1.FromAppendRequest(apitest.NewAppend(1)))
			require.Equal(t, test.grpcCode, status.Code(err))
			require.Equal(t, &test.failure, dcb.ConvertError(tagstorev1.FromGRPCError(err)))
		})
	}
}
