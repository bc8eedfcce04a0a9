package dkg

// HasEncryptionKeys reports whether every recipient has posted its encryption keys.
func (c *Ceremony) HasEncryptionKeys() bool { return len(c.listRecipientsWithoutKeys()) == 0 }

// AcceptsAcknowledgements reports whether the ceremony has all the dealings that it needs.
func (c *Ceremony) AcceptsAcknowledgements() bool { return c.hasAllDealings() }

// HasAcknowledgements reports whether any recipient has acknowledged the current dealings.
func (c *Ceremony) HasAcknowledgements() bool { return len(c.acknowledged) > 0 }

// ClearAcknowledgements makes the ceremony wait for every recipient to acknowledge the same dealings again.
func (c *Ceremony) ClearAcknowledgements() { c.acknowledged = nil }
