package api

import (
	"context"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/cursor"
	"github.com/wildgate/tagstore/internal/runtime/paging"
	"github.com/wildgate/tagstore/internal/server/readbudget"
)

// checkChangedQuery refuses a cursor that was written for another query, if it has passed an event that only that of request may match.
func (s *Server) checkChangedQuery(ctx context.Context, account *readbudget.Account, request *dcb.SubscribeRequest, start *cursor.Resumption) error {
	for _, earlier := range start.ListEarlierQueries() {
		added, exists := earlier.Query.FindNewTerms(request.Query)
		if !exists {
			continue
		}
		read := dcb.ReadRequest{Query: added, Group: request.Group, Before: earlier.Position + 1, Limit: 1}
		err := account.DeliverPages(read, paging.Source{ReadPage: s.newPageReader(ctx, account)}, func(page dcb.ReadPage) error {
			if len(page.Events) == 0 {
				return nil
			}
			return dcb.Errorf(dcb.CodeInvalidArgument, "the cursor comes from another query, and may have skipped the event at position %d, which this query matches; "+
				"start from 0, or remove %q from the cursor to apply this query to later events only", page.Events[0].Position, cursor.SignatureSeparator+string(earlier.Query))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
