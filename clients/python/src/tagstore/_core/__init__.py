"""The client's logic. It reaches the network and the clock only through a `session.Driver`."""
