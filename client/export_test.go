package client

import "github.com/lomafreight/septet/internal/host/blocking"

// GetInner returns the implementation of c.
func (c *Client) GetInner() *blocking.Client { return c.inner }
