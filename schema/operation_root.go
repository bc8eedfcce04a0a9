package schema

import "time"

// The operations in this file are signed by the threshold of admins, and need state version 2.

// RotateRoot generates a new root, which issues once every valid certificate was delivered with it.
type RotateRoot struct {
	controlPriority
	// Delay is the least log age for which the root is pending. That is never below a certificate's lifetime.
	Delay time.Duration
}

// Wire implements the canonical encoding.
func (o *RotateRoot) Wire(c *Codec) { WireDuration(c, &o.Delay) }

// ActivateRoot makes the pending root issue at once.
type ActivateRoot struct {
	controlPriority
	Root RootID
}

// Wire implements the canonical encoding.
func (o *ActivateRoot) Wire(c *Codec) { o.Root.Wire(c) }

// RetireRoot retires a root other than the active one at once. For the new root that cancels the rotation.
type RetireRoot struct {
	controlPriority
	Root RootID
}

// Wire implements the canonical encoding.
func (o *RetireRoot) Wire(c *Codec) { o.Root.Wire(c) }

// ReplaceRoot retires every root at once, and so ends every certificate and empties the CRL. The next root has the newest
// unretired key under a new name. It needs state version 4.
type ReplaceRoot struct{ controlPriority }

// Wire implements the canonical encoding.
func (*ReplaceRoot) Wire(*Codec) {}

// SetExtraRoot adds or replaces the extra root with a name. Without a certificate it removes it.
type SetExtraRoot struct {
	controlPriority
	ExtraRoot
}

// SetDistributionPoint sets CertificateTerms.DistributionPoint for later certificates.
type SetDistributionPoint struct {
	controlPriority
	URL string
}

// Wire implements the canonical encoding.
func (o *SetDistributionPoint) Wire(c *Codec) { c.String(&o.URL, MaxURLLength) }
