package decide

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
)

func TestHashOfAMessageIgnoresTheCachesOfProtobuf(t *testing.T) {
	newMessage := func(seat string) *structpb.Value {
		return structpb.NewListValue(&structpb.ListValue{Values: []*structpb.Value{structpb.NewStringValue(seat)}})
	}
	expected, marshaled, unmarshaled := hashCommand("sell", new(newMessage("A1"))), newMessage("A1"), new(structpb.Value)
	data, err := proto.Marshal(marshaled)
	require.NoError(t, err)
	require.NoError(t, proto.Unmarshal(data, unmarshaled))
	require.Equal(t, expected, hashCommand("sell", &marshaled))
	require.Equal(t, expected, hashCommand("sell", &unmarshaled))
	require.NotEqual(t, expected, hashCommand("sell", new(newMessage("A2"))))
}
