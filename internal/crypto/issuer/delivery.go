package issuer

// A Delivery tells the host how soon a message is needed.
type Delivery uint8

const (
	// BulkDelivery is for messages that may be long, and must not delay others.
	BulkDelivery Delivery = iota
	// DeferredDelivery is for short messages that the recipient cannot act on yet.
	DeferredDelivery
	// ImmediateDelivery is for short messages that a signature waits for.
	ImmediateDelivery
)

// selectDelivery returns the Delivery of a message in l. IsEarly says that the message precedes its targets.
func (l *Lane) selectDelivery(isEarly bool) Delivery {
	switch {
	case *l == BulkLane:
		return BulkDelivery
	case isEarly:
		return DeferredDelivery
	default:
		return ImmediateDelivery
	}
}
