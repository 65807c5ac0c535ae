package decide_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"testing"
	"time"
	"unique"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

// stateShape is a fold whose state type is hard to copy. Its description of a
// state depends on everything that an inexact copy would change.
type stateShape struct {
	name          string
	selectItem    func(tags ...string) decide.Item
	describeState func(decide.State) string
	// newReference returns the same fold over a plain variable.
	newReference func() referenceFold
}

type referenceFold struct {
	applyEvent    func(*dcb.Event)
	describeState func() string
}

func newStateShape[S any](name string, apply func(S, *dcb.Event) S, describe func(S) string) stateShape {
	return newShapeWithClone(name, apply, nil, describe)
}

func newShapeWithClone[S any](name string, apply func(S, *dcb.Event) S, clone func(S) S, describe func(S) string) stateShape {
	fold := decide.NewFold(apply, generatedEventType).WithClone(clone)
	return stateShape{
		name: name, selectItem: fold.Select,
		describeState: func(state decide.State) string { return describe(fold.Get(state)) },
		newReference: func() referenceFold {
			var state S
			return referenceFold{
				applyEvent:    func(event *dcb.Event) { state = apply(state, event) },
				describeState: func() string { return describe(state) },
			}
		},
	}
}

type phase struct{ Name string }

var (
	// The phases have equal contents, so only their addresses distinguish them.
	phases       = [2]*phase{{"phase"}, {"phase"}}
	errSuspended = errors.New("suspended")
	easternZone  = time.FixedZone("east", 3600)
)

func formatValue[S any](state S) string { return fmt.Sprintf("%#v", state) }

// buildTime returns one of a few instants in one of three locations.
func buildTime(number int64) time.Time {
	return time.Unix(number%4, 0).In([]*time.Location{time.UTC, time.Local, easternZone}[number%3])
}

// buildVariant returns values that are equal after a passage through JSON.
func buildVariant(number int64) any {
	return []any{nil, int(1), int64(1), uint8(1), 1.0, (*phase)(nil), time.Duration(1)}[number%7]
}

type (
	summed[T any] struct {
		Sum   int64
		Value T
	}
	sharedMaps   struct{ Written, Read map[int64]int64 }
	sharedArray  struct{ Whole, Suffix []int64 }
	selectedSeat struct {
		Seats    *[3]int64
		Selected *int64
	}
	ringNode struct {
		Next *ringNode
		Sum  int64
	}
)

var stateShapes = []stateShape{
	newStateShape("sum", func(sum int64, event *dcb.Event) int64 { return 31*sum + event.GetQuantity() }, formatValue),
	newStateShape("copied map", func(counts map[int64]int, event *dcb.Event) map[int64]int {
		next := map[int64]int{}
		maps.Copy(next, counts)
		next[event.GetQuantity()%8]++
		return next
	}, formatValue),
	newStateShape("map in place", func(counts map[int64]int, event *dcb.Event) map[int64]int {
		if counts == nil {
			counts = map[int64]int{}
		}
		counts[event.GetQuantity()%8]++
		return counts
	}, formatValue),
	newShapeWithClone("map with a clone function", func(seats seatCounts, event *dcb.Event) seatCounts {
		return countSeat(seats, &dcb.Event{Data: fmt.Append(nil, event.GetQuantity()%8)})
	}, maps.Clone, formatValue),
	newStateShape("slice in place", func(sums []int64, event *dcb.Event) []int64 {
		if len(sums) < 5 {
			return append(sums, event.GetQuantity())
		}
		sums[event.GetQuantity()%5]++
		return sums
	}, formatValue),
	newStateShape("big integer", func(sum *big.Int, event *dcb.Event) *big.Int {
		if sum == nil {
			sum = new(big.Int)
		}
		return sum.Add(sum, big.NewInt(event.GetQuantity()))
	}, (*big.Int).String),
	newStateShape("package pointer", func(state summed[*phase], event *dcb.Event) summed[*phase] {
		if state.Value == nil {
			state.Value = phases[event.GetQuantity()%2]
		}
		return summed[*phase]{state.Sum + 1, state.Value}
	}, func(state summed[*phase]) string {
		return fmt.Sprint(state.Sum, state.Value == phases[0], state.Value == phases[1])
	}),
	newStateShape("pointer keys", func(counts map[*phase]int, event *dcb.Event) map[*phase]int {
		if counts == nil {
			counts = map[*phase]int{}
		}
		counts[phases[event.GetQuantity()%2]]++
		return counts
	}, func(counts map[*phase]int) string { return fmt.Sprint(len(counts), counts[phases[0]]) }),
	newStateShape("sentinel error", func(state summed[error], _ *dcb.Event) summed[error] {
		if state.Sum++; state.Sum == 2 {
			state.Value = errSuspended
		}
		return state
	}, func(state summed[error]) string { return fmt.Sprint(state.Sum, errors.Is(state.Value, errSuspended)) }),
	newStateShape("time keys", func(counts map[time.Time]int, event *dcb.Event) map[time.Time]int {
		if counts == nil {
			counts = map[time.Time]int{}
		}
		counts[buildTime(event.GetQuantity())]++
		return counts
	}, func(counts map[time.Time]int) string {
		return fmt.Sprint(len(counts), counts[buildTime(0)], counts[buildTime(1)], counts[buildTime(2)])
	}),
	newStateShape("interface", func(state summed[any], event *dcb.Event) summed[any] {
		if state.Sum++; state.Sum == 1 {
			state.Value = buildVariant(event.GetQuantity())
		}
		return state
	}, func(state summed[any]) string { return fmt.Sprintf("%d %T", state.Sum, state.Value) }),
	newStateShape("shared map", func(state sharedMaps, event *dcb.Event) sharedMaps {
		if state.Written == nil {
			state.Written = map[int64]int64{}
			state.Read = state.Written
		}
		state.Written[event.GetQuantity()%4]++
		return state
	}, formatValue),
	newStateShape("overlapping slices", func(state sharedArray, event *dcb.Event) sharedArray {
		if state.Whole == nil {
			state.Whole = make([]int64, 4)
			state.Suffix = state.Whole[2:]
		}
		state.Whole[event.GetQuantity()%4]++
		return state
	}, formatValue),
	newStateShape("interior pointer", func(state selectedSeat, event *dcb.Event) selectedSeat {
		if state.Seats == nil {
			state.Seats = new([3]int64)
			state.Selected = &state.Seats[1]
		}
		*state.Selected += event.GetQuantity()
		return state
	}, func(state selectedSeat) string { return fmt.Sprint(state.Seats) }),
	newStateShape("cycle", func(node *ringNode, event *dcb.Event) *ringNode {
		if node == nil {
			node = &ringNode{}
			node.Next = &ringNode{Next: node}
		}
		node.Sum += event.GetQuantity()
		return node.Next
	}, func(node *ringNode) string {
		if node == nil {
			return "nil"
		}
		return fmt.Sprint(node.Sum, node.Next.Sum, node.Next.Next == node)
	}),
	newStateShape("closure", func(add func(int64) int64, event *dcb.Event) func(int64) int64 {
		if add == nil {
			var sum int64
			add = func(amount int64) int64 {
				sum += amount
				return sum
			}
		}
		add(event.GetQuantity())
		return add
	}, func(add func(int64) int64) string {
		if add == nil {
			return "nil"
		}
		return fmt.Sprint(add(0))
	}),
	newStateShape("retained event data", func(state summed[[]byte], event *dcb.Event) summed[[]byte] {
		if state.Sum++; state.Sum%50 == 1 {
			state.Value = event.Data
		}
		return state
	}, formatValue),
}

// commandShape runs the differential test with a command field of one type.
type commandShape struct {
	name    string
	runTest func(t *testing.T, cluster *localcluster.Cluster, options decide.Options, seed uint64)
}

func newCommandShape[P any](name string, build func(number int64) P, describe func(P) string) commandShape {
	return commandShape{name, func(t *testing.T, cluster *localcluster.Cluster, options decide.Options, seed uint64) {
		runDifferentialTest(t, cluster, options, seed, build, describe)
	}}
}

type hiddenFields struct {
	zero  float64
	empty []int
	text  string
}

var commandShapes = []commandShape{
	newCommandShape("Integer", func(number int64) int64 { return math.MaxInt64 - number }, formatValue),
	newCommandShape("Time", buildTime, func(value time.Time) string {
		return fmt.Sprint(value.Unix(), map[*time.Location]int{time.UTC: 1, time.Local: 2, easternZone: 3}[value.Location()])
	}),
	newCommandShape("Pointer", func(number int64) *summed[*int64] { return []*summed[*int64]{nil, {}, {number, &number}}[number%3] }, func(value *summed[*int64]) string {
		if value == nil || value.Value == nil {
			return formatValue(value)
		}
		return fmt.Sprint(value.Sum, *value.Value)
	}),
	newCommandShape("Error", func(number int64) error {
		return []error{nil, errSuspended, errors.New(errSuspended.Error())}[number%3]
	},
		func(value error) string { return fmt.Sprint(value, errors.Is(value, errSuspended)) }),
	newCommandShape("Interface", buildVariant, func(value any) string { return fmt.Sprintf("%T", value) }),
	newCommandShape("UnexportedFields", func(number int64) hiddenFields {
		return []hiddenFields{{}, {zero: math.Copysign(0, -1)}, {zero: math.NaN()}, {empty: []int{}}, {text: "\xff"}}[number%5]
	}, formatValue),
	newCommandShape("UniqueHandle", func(number int64) unique.Handle[int64] { return unique.Make(number % 2) },
		func(value unique.Handle[int64]) string { return fmt.Sprint(value == unique.Make[int64](0)) }),
	newCommandShape("Map", func(number int64) map[string][]int64 { return map[string][]int64{"seats": {number}, "": nil} }, formatValue),
}
