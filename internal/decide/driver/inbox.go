package driver

import "sync"

// inbox holds the loop's next inputs: commands, requests with their replies, and
// functions. The bounds on commands and on requests in flight bound it.
type inbox struct {
	wake chan struct{}

	// mutex guards the fields below.
	mutex    sync.Mutex
	inputs   []any
	isClosed bool
}

// addInput reports false once the loop has taken its last inputs.
func (b *inbox) addInput(input any) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return false
	}
	if b.inputs = append(b.inputs, input); len(b.inputs) == 1 {
		select {
		case b.wake <- struct{}{}:
		default:
		}
	}
	return true
}

// takeInputs exchanges the inputs for the empty slice buffer.
func (b *inbox) takeInputs(buffer []any, closes bool) []any {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-b.wake:
	default:
	}
	inputs := b.inputs
	b.inputs, b.isClosed = buffer, closes
	return inputs
}
