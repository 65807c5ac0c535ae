package api

import (
	"context"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/server/readbudget"
)

// queryCheckHeartbeatInterval is that of an idle subscription.
const queryCheckHeartbeatInterval = 2 * time.Second

// checkChangedQuery refuses a cursor that was written for another query, if it has passed an event that only the current one matches.
// A long check calls sendHeartbeat, since a client would otherwise reconnect and start it again.
func (s *Server) checkChangedQuery(ctx context.Context, account *readbudget.Account, change *cursor.QueryChange, sendHeartbeat func() error) error {
	heartbeatTime := time.Now()
	for _, read := range change.Reads {
		err := account.DeliverPages(read, paging.Source{ReadPage: s.newPageReader(ctx, account)}, func(page dcb.ReadPage) error {
			if index := slices.IndexFunc(page.Events, change.IsSkipped); index >= 0 {
				return dcb.Errorf(dcb.CodeInvalidArgument, "the cursor comes from another query, and may have skipped the event at position %d, which this query matches; "+
					"start from 0, or remove each ~SIGNATURE, up to the next dot or comma, from the cursor to apply this query to later events only", page.Events[index].Position)
			}
			if time.Since(heartbeatTime) < queryCheckHeartbeatInterval {
				return nil
			}
			heartbeatTime = time.Now()
			return sendHeartbeat()
		})
		if err != nil {
			return err
		}
	}
	return nil
}
