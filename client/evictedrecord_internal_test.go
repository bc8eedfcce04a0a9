package client

// CountRecoveries returns the number of applied recovery records.
func (c *Client) CountRecoveries() int { return len(c.trust.listRecoveries()) }
