package client

import "slices"

// CurrentGateway returns the address to which the client sends its calls, or "" while it has none.
func (c *Client) CurrentGateway() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		return ""
	}
	return c.current.connection.address
}

// MayDial reports whether Config allows a connection to a gateway that the cluster has named.
func (c *Client) MayDial(address string) bool {
	return !c.config.DisableDiscovery || slices.Contains(c.config.Endpoints, address)
}
