package driver

import "sync"

// inbox holds the loop's next inputs: commands, requests with their replies, and
// functions. The bounds on commands and on requests in flight bound it.
type inbox struct {
	wake chan struct{}

	// mutex guards the fields below.
	mutex  sync.Mutex
	inputs []any
	// isFrameDue is set while the loop's timer will wake it for a frame of the router, within one epoch.
	isFrameDue, isClosed bool
}

// addInput reports false once the loop has taken its last inputs. An input that is not
// urgent mostly leads to a part of the router's next frame, so it can wait for that.
func (b *inbox) addInput(input any, isUrgent bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return false
	}
	if b.inputs = append(b.inputs, input); b.isFrameDue && isUrgent || !b.isFrameDue && len(b.inputs) == 1 {
		b.isFrameDue = false
		select {
		case b.wake <- struct{}{}:
		default:
		}
	}
	return true
}

// awaitFrame delays the next inputs that are not urgent until takeInputs.
func (b *inbox) awaitFrame() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isFrameDue = len(b.inputs) == 0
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
	b.inputs, b.isFrameDue, b.isClosed = buffer, false, closes
	return inputs
}
