package worker

import (
	"context"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

// RunInterruptedCheck runs one check in a session that ends with cause once it has sent the task.
func RunInterruptedCheck(ctx context.Context, connected *client.Client, cause error) (router.Check, error) {
	s := &session{client: connected, registration: &jsonapi.Registration{}, messages: make(chan []byte)}
	s.lifetime, s.end = context.WithCancelCause(ctx)
	go func() {
		<-s.messages
		s.end(cause)
	}()
	checks := []router.Check{{Command: &decide.Command{
		Value: &command{Command: &jsonapi.Command{}}, Items: []decide.Item{decide.NewItem(&decide.Fold{Function: "fold", Initial: "0"}, nil)},
	}}}
	err := s.runChecks(checks)
	return checks[0], err
}
