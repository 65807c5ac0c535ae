package tagstoretest_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestLimitIsExactWhenQuantitiesOverflow(t *testing.T) {
	c := tagstoretest.Start(t).Connect(t)
	for tag, test := range map[string]struct {
		quantity int64
		limit    dcb.Limit
		expected dcb.Code
	}{
		"count only":        {math.MaxInt64, dcb.Limit{MaxCount: new(uint64(2))}, ""},
		"negative":          {math.MinInt64, dcb.Limit{MaxCount: new(uint64(2))}, ""},
		"above the minimum": {math.MaxInt64, dcb.Limit{MinQuantity: new(int64(0))}, ""},
		"below the maximum": {math.MinInt64, dcb.Limit{MaxQuantity: new(int64(0))}, ""},
		"above the maximum": {math.MaxInt64, dcb.Limit{MaxQuantity: new(int64(math.MaxInt64))}, dcb.CodeInvalidArgument},
		"below the minimum": {math.MinInt64, dcb.Limit{MinQuantity: new(int64(math.MinInt64))}, dcb.CodeInvalidArgument},
		"above the count":   {math.MaxInt64, dcb.Limit{MaxCount: new(uint64(1))}, dcb.CodeInvalidArgument},
	} {
		test.limit.Item.Tags = []string{tag}
		request := dcb.AppendRequest{Events: []dcb.Event{{Type: "Added", Tags: []string{tag}, Quantity: &test.quantity}}, Limits: []dcb.Limit{test.limit}}
		for _, expected := range []dcb.Code{"", test.expected} {
			_, err := c.Append(t.Context(), request)
			require.Equal(t, expected, dcb.GetCode(err), "%s: %v", tag, err)
		}
	}
}
