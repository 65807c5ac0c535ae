package decide

import (
	"errors"
	"reflect"
	"slices"
	"sync"

	core "github.com/wildgate/tagstore/internal/decide"
)

var errCommandReleased = errors.New("the call of the command has ended")

// borrowedCommand is the core.Command.Value of a command that may share memory with its caller. The
// caller may modify that memory once its call has ended, although the engine may still have the command.
type borrowedCommand struct {
	mutex sync.Mutex
	// command is a *Command, or nil after release.
	command any
}

// release waits for a running useCommand, and makes the later ones fail.
func (b *borrowedCommand) release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.command = nil
}

// useCommand calls use with the *Command of a core.Command.Value. It reports false instead if the call has ended.
func useCommand(value any, use func(command any)) bool {
	if borrowed, isBorrowed := value.(*borrowedCommand); isBorrowed {
		borrowed.mutex.Lock()
		defer borrowed.mutex.Unlock()
		if value = borrowed.command; value == nil {
			return false
		}
	}
	use(value)
	return true
}

// mayShareMemory reports whether a value of t can have a reference that a cloner does not follow.
func mayShareMemory(t reflect.Type, visited map[reflect.Type]bool) bool {
	if t == timeType || visited[t] {
		return false
	}
	visited[t] = true
	switch t.Kind() {
	case reflect.Pointer, reflect.UnsafePointer, reflect.Interface, reflect.Func, reflect.Chan:
		return true
	case reflect.Slice, reflect.Array:
		return mayShareMemory(t.Elem(), visited)
	case reflect.Map:
		return mayShareMemory(t.Key(), visited) || mayShareMemory(t.Elem(), visited)
	case reflect.Struct:
		return slices.ContainsFunc(slices.Collect(t.Fields()), func(field reflect.StructField) bool { return mayShareMemory(field.Type, visited) })
	default:
		return false
	}
}

// cloneItems is for the items of a borrowed command, whose tags the cache keeps beyond the call.
func cloneItems(items []core.Item) []core.Item {
	clones := slices.Clone(items)
	for i := range clones {
		clones[i].Tags = slices.Clone(clones[i].Tags)
	}
	return clones
}
