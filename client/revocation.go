package client

import (
	"context"
	"crypto/x509"

	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/verify"
)

// A RevocationList is a CRL with the proof that it is in the log. It is that of the oldest trusted root,
// and lists the revoked certificates of every root.
//
// Its fields and methods are:
//
//	*x509.RevocationList
//	Receipt *schema.Receipt // nil only in a list that was given to RestoreRevocationList
//	Bundle  *verify.Bundle  // the roots that were logged with the list
//
//	IsRevoked(*x509.Certificate) bool  // a nil list names no certificate
//	IsSerialRevoked(serial int64) bool // a serial number is the certificate's log index
//	ListAll() []*x509.RevocationList   // the CRL of every root of Bundle that has one, the extra roots included
//
// Its decoded entries take about 500 bytes each. A client decodes them only for the methods that return a RevocationList.
type RevocationList = revocation.List

// RevocationList returns the CRL that the client holds, or nil. It is current if a quorum has
// confirmed that it is at most 5 seconds behind, which never happens under state version 1.
func (c *Client) RevocationList() (list *RevocationList, isCurrent bool) {
	list, isCurrent = c.inner.RevocationList()
	return revocation.DecodeEntries(list), isCurrent
}

// Bundle returns the roots that the client holds, or nil before it has any. They arrive together with
// each CRL, so they are as current as the result of RevocationList.
func (c *Client) Bundle() *verify.Bundle {
	return c.inner.Bundle()
}

// GetRevocationList returns a verified CRL that is at most 5 seconds behind the latest committed
// revocation. Like a lookup, it fails without a quorum.
func (c *Client) GetRevocationList(ctx context.Context) (*RevocationList, error) {
	list, err := c.inner.GetRevocationList(ctx)
	return revocation.DecodeEntries(list), err
}

// GetStaleRevocationList returns a verified CRL without a quorum. Every certificate in it is
// revoked, but the replica that supplied it may have withheld any number of newer lists.
func (c *Client) GetStaleRevocationList(ctx context.Context) (*RevocationList, error) {
	list, err := c.inner.GetStaleRevocationList(ctx)
	return revocation.DecodeEntries(list), err
}

// WatchRevocationList calls callback, on the calling goroutine, with the CRL that the client holds
// and then with each one that replaces it. It returns when ctx ends or the client is closed.
func (c *Client) WatchRevocationList(ctx context.Context, callback func(*RevocationList)) error {
	return c.inner.WatchRevocationList(ctx, func(list *RevocationList) { callback(revocation.DecodeEntries(list)) })
}

// RestoreRevocationList makes the client hold the CRLs from an earlier run, unless it has newer ones, so
// that a restart forgets no revocation. It ignores a list that no trusted root signed, and fails if that leaves none.
func (c *Client) RestoreRevocationList(lists ...*x509.RevocationList) error {
	return c.inner.RestoreRevocationList(lists...)
}
