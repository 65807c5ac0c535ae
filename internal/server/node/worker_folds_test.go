package node

import (
	"encoding/json"
	"fmt"
	"slices"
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
type summingWorker struct {
	isResident bool
	// foldsRepeatedly folds into a repeated slot each time, before it encodes any, so the gateway cannot see that in its reply.
	foldsRepeatedly bool
	hasNoCopies     bool
	residents       []int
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
	} else if step.Exports || step.Copies && w.hasNoCopies {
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
	for i, index := range step.Slots {
		if w.foldsRepeatedly || !slices.Contains(step.Slots[:i], index) {
			w.storeSum(&slots[index], w.getSum(&slots[index])+addedQuantity, step.Copies)
		}
	}
	for _, index := range step.Slots {
		states = append(states, slots[index].State)
	}
	reply["states"] = states
	return reply
}

func (c *secureCluster) serveSums(worker *summingWorker) {
	response := c.openPost(0, workerSecret, "/v1/workers",
		fmt.Sprintf(`{"decider":"sum","residentPrefix":"@","acceptsRepeatedSlots":%t,"folds":{"sum":{"types":["Sold"]}}}`, !worker.foldsRepeatedly))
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

func TestRepeatedItemFailsWithoutAcceptsRepeatedSlots(t *testing.T) {
	c := startSecureCluster(t)
	c.serveSums(&summingWorker{isResident: true, foldsRepeatedly: true})
	for sum := range 3 {
		require.Contains(t, c.sendPost(0, workerSecret, "/v1/deciders/sum", `{"command":["a"]}`), fmt.Sprintf(`"result":[%d]`, sum))
		require.Contains(t, c.sendPost(0, workerSecret, "/v1/deciders/sum", `{"command":["a","a"]}`), "acceptsRepeatedSlots")
	}
}

func TestResidentStateExcludesTheEventsOfAFailedAppend(t *testing.T) {
	for _, hasNoCopies := range []bool{false, true} {
		t.Run(fmt.Sprint("hasNoCopies=", hasNoCopies), func(t *testing.T) {
			c := startSecureCluster(t)
			c.serveSums(&summingWorker{isResident: true, hasNoCopies: hasNoCopies})
			for round := range 5 {
				require.Contains(t, c.sendPost(0, workerSecret, "/v1/deciders/sum", `{"command":["a"]}`), fmt.Sprintf(`"result":[%d]`, 11*round))
				// The next decision runs on the cached state first, and conflicts.
				c.sendPost(0, workerSecret, "/v1/append", `{"events":[{"type":"Sold","tags":["a"],"quantity":10}]}`)
			}
		})
	}
}
