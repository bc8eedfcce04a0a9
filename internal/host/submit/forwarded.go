package submit

import (
	"cmp"

	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// VerifyForwarded checks, for a relay, that the author of the encoded request will accept reply, so that no replica can make
// the relay look faulty. SentEpoch is the store's epoch before the request was sent. It may be called from any goroutine.
// It removes from reply the bytes that it does not verify.
func VerifyForwarded(store *trust.Store, sentEpoch uint64, encoded []byte, reply *protocol.Committed) error {
	request, err := schema.ParseRequest(encoded)
	if err != nil {
		return err
	}
	needsCertificate := schema.LogsCertificate(request.Operation) && request.Operation.Priority() != schema.PriorityControl // Members use no relay.
	if needsCertificate && len(reply.Signed) == 0 {                                                                         // The shares of a retired root are erased.
		entry, _ := schema.ParseEntry(reply.Receipt.Entry)
		logged, isCertificate := entry.(*schema.CertificateEntry)
		needsCertificate = !isCertificate || store.GetBundle() == nil || !store.GetBundle().HasRetired(&logged.Terms)
	}
	if !needsCertificate {
		reply.Signed = nil
	}
	_, err = verifyCommit(store.GetChain(), Result{Request: request}, reply, needsCertificate)
	return cmp.Or(err, store.CheckHeadEpoch(&reply.Receipt.Head, sentEpoch))
}
