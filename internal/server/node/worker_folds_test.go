package node

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type summingSlot struct{ State string }

type summingStep struct {
	Query, Command  []string
	Slots           []int
	Events          []struct{ Quantity int }
	Copies, Exports bool
}

// summingWorker sums the quantities of the tag "a". A command lists the tags of its items, and sells one ticket.
// It folds into each slot of a step before it encodes any, so the gateway cannot see a repeated fold in its reply.
type summingWorker struct {
	isResident bool
	residents  []int
}

func (w *summingWorker) getSum(slot *summingSlot) int {
	number, _ := strconv.Atoi(strings.TrimPrefix(slot.State, "@")) // The initial state is empty.
	if strings.HasPrefix(slot.State, "@") {
		return w.residents[number]
	}
	return number
}

func (w *summingWorker) storeSum(slot *summingSlot, sum int, isCopy bool) {
	if index, err := strconv.Atoi(strings.TrimPrefix(slot.State, "@")); !w.isResident {
		slot.State = strconv.Itoa(sum)
	} else if err == nil && !isCopy {
		w.residents[index] = sum
	} else {
		slot.State, w.residents = fmt.Sprint("@", len(w.residents)), append(w.residents, sum)
	}
}

func (w *summingWorker) runStep(step summingStep, slots []summingSlot) map[string]any {
	var items, states []any
	for _, tag := range step.Query {
		items = append(items, map[string]any{"fold": "sum", "tags": []string{tag}})
	}
	if items != nil {
		return map[string]any{"items": items}
	} else if step.Exports {
		return map[string]any{"states": []any{nil}}
	}
	reply, addedQuantity := map[string]any{}, 0
	for _, event := range step.Events {
		addedQuantity += event.Quantity
	}
	if step.Command != nil {
		var sums []int
		for _, index := range step.Slots {
			sums = append(sums, w.getSum(&slots[index]))
		}
		addedQuantity, reply["result"], reply["events"] = 1, sums, json.RawMessage(`[{"type":"Sold","tags":["a"],"quantity":1}]`)
	}
	for _, index := range step.Slots {
		w.storeSum(&slots[index], w.getSum(&slots[index])+addedQuantity, step.Copies)
	}
	for _, index := range step.Slots {
		states = append(states, slots[index].State)
	}
	reply["states"] = states
	return reply
}

func (c *secureCluster) serveSums(worker *summingWorker) {
	response := c.openPost(0, workerSecret, "/v1/workers", `{"decider":"sum","residentPrefix":"@","folds":{"sum":{"types":["Sold"]}}}`)
	messages := json.NewDecoder(response)
	var first struct{ WorkerID string }
	require.NoError(c.t, messages.Decode(&first))
	go func() {
		defer response.Close()
		for {
			var task struct {
				TaskID int
				Slots  []summingSlot
				Steps  []summingStep
			}
			if messages.Decode(&task) != nil {
				return
			}
			var reply strings.Builder
			for _, step := range task.Steps {
				_ = json.NewEncoder(&reply).Encode(worker.runStep(step, task.Slots)) // Every reply has an encoding.
			}
			if task.TaskID != 0 {
				c.sendPost(0, workerSecret, fmt.Sprintf("/v1/workers/%s/tasks/%d", first.WorkerID, task.TaskID), reply.String())
			}
		}
	}()
}

func TestWorkerReceivesTheDefaultQuantity(t *testing.T) {
	c := startSecureCluster(t)
	c.sendPost(0, workerSecret, "/v1/append", `{"events":[{"type":"Sold","tags":["a"],"quantity":2},{"type":"Sold","tags":["a"]}]}`)
	c.serveSums(new(summingWorker))
	require.Contains(t, c.sendPost(0, workerSecret, "/v1/deciders/sum", `{"command":["a"]}`), `"result":[3]`)
}

func TestWorkerFoldsOnceIntoAnItemThatACommandRepeats(t *testing.T) {
	for _, isResident := range []bool{false, true} {
		t.Run(fmt.Sprint("isResident=", isResident), func(t *testing.T) {
			c := startSecureCluster(t)
			c.serveSums(&summingWorker{isResident: isResident})
			var callers sync.WaitGroup
			for _, command := range []string{`["a"]`, `["a"]`, `["a","a"]`, `["a","a","a"]`} {
				callers.Go(func() {
					for range 10 {
						var outcome struct {
							Result    []int
							DecidedAt int
						}
						answer := c.sendPost(0, workerSecret, "/v1/deciders/sum", `{"command":`+command+`}`)
						assert.NoError(t, json.Unmarshal([]byte(answer), &outcome))
						assert.Len(t, outcome.Result, strings.Count(command, "a"), answer)
						for _, sum := range outcome.Result {
							assert.Equal(t, outcome.DecidedAt, sum, answer)
						}
					}
				})
			}
			callers.Wait()
		})
	}
}

func TestRepetitionsOfAnItemAreBounded(t *testing.T) {
	c := startSecureCluster(t)
	c.serveSums(&summingWorker{isResident: true})
	submitItems := func(count int) string {
		return c.sendPost(0, workerSecret, "/v1/deciders/sum", `{"command":["a"`+strings.Repeat(`,"a"`, count-1)+`]}`)
	}
	require.Contains(t, submitItems(1), `"result":[0]`)
	require.Contains(t, submitItems(100), "register acceptsRepeatedSlots")
	require.Contains(t, submitItems(2), `"result":[1,1]`)
}
