package client

import (
	"context"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Erase removes the data and metadata of the events that match request.Query, and the receipts of their appends. Without
// request.Confirm it only reports. It requires the admin right. A failed call may have erased some of the events: repeat it.
func (c *Client) Erase(ctx context.Context, request dcb.EraseRequest) (result dcb.EraseResult, err error) {
	if err := request.Validate(); err != nil {
		return result, err
	}
	// RetryTimeout ends the retries, but no attempt: that of a large erasure takes longer.
	retryContext, cancel := context.WithTimeout(ctx, c.config.RetryTimeout)
	defer cancel()
	err = c.retryOnGateway(retryContext, func(_ context.Context, gateway *session) error {
		response, err := gateway.newStoreClient().Erase(ctx, tagstorev1.FromEraseRequest(&request))
		result = response.ToDCB()
		return err
	})
	return result, err
}
