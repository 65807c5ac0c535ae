package decide

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestCopiesOfAnEventHaveEveryField(t *testing.T) {
	event := dcb.Event{Type: "Sold", Tags: []string{"show:1"}, Data: []byte("1"), Metadata: map[string]string{"a": "b"}, Quantity: new(int64(2)), Erased: true, Ordinary: true}
	for field, value := range reflect.ValueOf(event).Fields() {
		require.False(t, value.IsZero(), "this test must set Event.%s", field.Name)
	}
	detached, _ := detachEvent(&event)
	for _, copied := range []*dcb.Event{&cloneEvents([]dcb.Event{event})[0], new(scratchEvent).copyEvent(&event), detached} {
		require.Equal(t, &event, copied)
	}
}
