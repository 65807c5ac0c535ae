package decide

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type hashedCommand struct {
	ID, Show string
	Count    int64
	At       time.Time
	Data     []byte
	Prices   map[string]float64
	Next     *hashedCommand
	Detail   any
	flags    []bool
}

func newHashedCommand() hashedCommand {
	return hashedCommand{
		ID: "order", Show: "show:1", Count: -2, At: time.Unix(5, 6), Data: []byte{1}, Prices: map[string]float64{"a": 1.5, "b": 0},
		Next: &hashedCommand{}, Detail: uint8(1), flags: []bool{false, true},
	}
}

// Receipts hold these hashes, so a change would turn repeated commands into reused keys.
func TestCommandHashIsStableAndCoversEveryField(t *testing.T) {
	require.Equal(t, uint64(0xf97322555137d7d7), hashCommand("purchase", new(newHashedCommand())))
	changes := []func(*hashedCommand){
		func(*hashedCommand) {},
		func(c *hashedCommand) { c.ID, c.Show = c.Show, c.ID },
		func(c *hashedCommand) { c.Count++ },
		func(c *hashedCommand) { c.At = c.At.Add(1) },
		func(c *hashedCommand) { c.Data = append(c.Data, 0) },
		func(c *hashedCommand) { delete(c.Prices, "b") },
		func(c *hashedCommand) { c.Next = nil },
		func(c *hashedCommand) { c.Next.Next = c },
		func(c *hashedCommand) { c.Detail = int8(1) },
		func(c *hashedCommand) { c.flags = c.flags[1:] },
	}
	hashes := map[uint64]bool{}
	for _, change := range changes {
		command := newHashedCommand()
		change(&command)
		hashes[hashCommand("purchase", &command)] = true
	}
	require.Len(t, hashes, len(changes))
}
