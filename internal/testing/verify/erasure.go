package verify

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/history"
	"github.com/wildgate/tagstore/internal/testing/residue"
	"github.com/wildgate/tagstore/internal/testing/verify/workload"
)

const (
	erasureInterval = 100 * time.Millisecond
	// A person is erased once erasureLag later ones exist, so that its events may precede a fault.
	erasureLag = 20
	// residueTimeout is the time that the documentation allows a quiet cluster.
	residueTimeout = time.Minute
)

// person has one append. The first of its events has the tag of an account, so deciders fold it.
type person struct {
	tag     string
	request dcb.AppendRequest
	// secrets has those of the data, the metadata and the result.
	secrets []string
	// isErased is set once an erasure has succeeded.
	isErased bool
}

// eraser appends personal data and erases it. The history checks everything of those events but their content.
type eraser struct {
	*load
	generator *workload.Generator
	persons   []*person
	err       error
}

func (e *eraser) runErasures(ctx context.Context) {
	for erasedCount := 0; ctx.Err() == nil && e.err == nil; sleepFor(ctx, erasureInterval) {
		gateways := *e.gateways.Load()
		drawClient := func() *client.Client { return gateways[e.generator.IntN(len(gateways))].client }
		if added := e.generatePerson(); e.sendAppends(ctx, drawClient(), &added.request)[0] == nil {
			e.persons = append(e.persons, added)
		}
		if len(e.persons) > erasedCount+erasureLag {
			next := e.persons[erasedCount]
			callContext, cancel := context.WithTimeout(ctx, time.Second)
			if _, err := drawClient().Erase(callContext, dcb.EraseRequest{Query: next.getQuery(), Confirm: true}); err == nil {
				next.isErased, erasedCount = true, erasedCount+1
			}
			cancel()
		}
		// The latest erasure tests the mask, and any other the repairs and old disks.
		for _, index := range []int{erasedCount - 1, e.generator.IntN(erasedCount+1) - 1} {
			if index >= 0 {
				callContext, cancel := context.WithTimeout(ctx, time.Second)
				_ = e.checkPerson(callContext, drawClient(), e.persons[index]) // A call may fail during a fault.
				cancel()
			}
		}
	}
}

func (p *person) getQuery() dcb.Query {
	return dcb.Query{Items: []dcb.QueryItem{{Tags: []string{p.tag}}}}
}

func (e *eraser) generatePerson() *person {
	key, command := e.generator.GenerateCommand(e.head.Load())
	p := &person{tag: "person:" + key, secrets: []string{residue.NewSecret(), residue.NewSecret(), residue.NewSecret()}}
	p.request = dcb.AppendRequest{IdempotencyKey: key, Receipt: dcb.Receipt{Result: []byte(p.secrets[2])}, Events: []dcb.Event{
		{Type: history.ErasableType, Tags: []string{p.tag, workload.TransferRule{}.ListItems(command)[0].Tags[0]}, Data: []byte(p.secrets[0])},
		{Type: history.ErasableType, Tags: []string{p.tag, "address:" + key}, Metadata: map[string]string{"address": p.secrets[1]}},
	}}
	return p
}

// checkPerson reads the events of p, which is erased, by two tags and without one, and looks up its key.
// It sets e.err after a wrong answer, and returns the error of a call.
func (e *eraser) checkPerson(ctx context.Context, store *client.Client, p *person) error {
	status, err := store.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: p.request.IdempotencyKey})
	if err != nil {
		return err
	}
	if !status.Committed || !status.Receipt.IsErased || !status.Receipt.IsZero() {
		e.err = fmt.Errorf("the key of the erased %s has the status %+v", p.tag, status)
		return nil
	}
	address := dcb.Query{Items: []dcb.QueryItem{{Tags: p.request.Events[1].Tags[1:]}}}
	for _, query := range []dcb.Query{p.getQuery(), address, {}} {
		page, err := e.sendRead(ctx, store, &dcb.ReadRequest{Query: query, After: status.FirstPosition - 1, Before: status.LastPosition + 1})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(page.Events, func(event dcb.SequencedEvent) bool { return !event.Erased || len(event.Data)+len(event.Metadata) > 0 }) {
			e.err = fmt.Errorf("a read of the erased %s has returned %+v", p.tag, page.Events)
		}
	}
	return nil
}

// checkErasures requires that the traffic has stopped. It returns the number of erased persons.
func (e *eraser) checkErasures(ctx context.Context, directories []string) (erasedCount int, err error) {
	erased := slices.DeleteFunc(slices.Clone(e.persons), func(p *person) bool { return !p.isErased })
	for _, p := range erased {
		if e.err != nil || err != nil {
			break
		}
		err = waitUntil(ctx, e.config.RecoveryTimeout, "erased events are readable", func(ctx context.Context) error { return e.checkPerson(ctx, e.applications[0].client, p) })
	}
	if e.err != nil {
		return len(erased), e.err
	} else if err != nil || len(erased) == 0 {
		return len(erased), err
	}
	return len(erased), waitUntil(ctx, residueTimeout, "no file has erased bytes", func(ctx context.Context) error {
		paths, err := residue.FindSecrets(directories...)
		if kept := e.persons[len(e.persons)-1]; err == nil && paths[kept.secrets[0]] == "" {
			return fmt.Errorf("the search does not find the data of %s, which is not erased", kept.tag)
		}
		for _, p := range erased {
			if index := slices.IndexFunc(p.secrets, func(secret string) bool { return paths[secret] != "" }); index >= 0 {
				sleepFor(ctx, time.Second)
				return fmt.Errorf("%s has secret %d of %s", paths[p.secrets[index]], index, p.tag)
			}
		}
		return err
	})
}
