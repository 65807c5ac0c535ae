package totals

// Cache is a map whose values have a bounded sum of weights. It has two generations, and drops the older one when
// the newer has half of the bound. A value that is used moves to the newer one. It is not safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	MaxWeight    int
	newer, older map[Key]weightedValue[Value]
	newerWeight  int
}

type weightedValue[Value any] struct {
	value  Value
	weight int
}

// GetValue returns the zero Value for a key that c does not have.
func (c *Cache[Key, Value]) GetValue(key Key) Value {
	found, exists := c.newer[key]
	if !exists {
		if found, exists = c.older[key]; exists {
			c.SetValue(key, found.value, found.weight)
		}
	}
	return found.value
}

// SetValue only deletes key if weight exceeds half of MaxWeight, rounded up.
func (c *Cache[Key, Value]) SetValue(key Key, value Value, weight int) {
	c.newerWeight -= c.newer[key].weight
	delete(c.newer, key)
	delete(c.older, key)
	generationWeight := c.MaxWeight - c.MaxWeight/2
	if weight > generationWeight {
		return
	}
	if c.newer == nil || c.newerWeight+weight > generationWeight {
		c.older, c.newer, c.newerWeight = c.newer, map[Key]weightedValue[Value]{}, 0
	}
	c.newer[key] = weightedValue[Value]{value, weight}
	c.newerWeight += weight
}
