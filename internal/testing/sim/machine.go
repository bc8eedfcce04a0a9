package sim

import "time"

const (
	// packetOverhead is the length of the IP, TCP and TLS headers of a message.
	packetOverhead = 80
	// congestionDelay is the delivery delay above which package transport reports congestion.
	congestionDelay = 400 * time.Millisecond
)

// A Machine is the network interface of a replica or a host.
type Machine struct {
	// Site is the index of its datacenter.
	Site int
	// BytesPerSecond, unless 0, limits what it sends. All its connections share one FIFO queue.
	BytesPerSecond int64
	SentByteCount  int64

	// idleAt is when the queue will be empty.
	idleAt time.Duration
}

// CutLink drops everything that the machines of fromSite send to those of toSite.
func (n *Network) CutLink(fromSite, toSite int) { n.cutLinks[[2]int{fromSite, toSite}] = true }

// RestoreLinks undoes every CutLink.
func (n *Network) RestoreLinks() { clear(n.cutLinks) }

// transmit queues a message of byteCount bytes, and returns the time until it arrives.
func (n *Network) transmit(from, to *Machine, byteCount int) (delay time.Duration, isDelivered bool) {
	if n.cutLinks[[2]int{from.Site, to.Site}] {
		return 0, false
	}
	length := int64(byteCount + packetOverhead)
	from.SentByteCount += length
	if from.BytesPerSecond > 0 {
		now := n.cluster.Now()
		from.idleAt = max(from.idleAt, now) + time.Duration(length*int64(time.Second)/from.BytesPerSecond)
		delay = from.idleAt - now
	}
	return delay + n.drawDelayBetween(from, to), true
}

func (n *Network) drawDelayBetween(from, to *Machine) time.Duration {
	if from.Site == to.Site {
		return n.drawDelay()
	}
	return n.drawDelay() + n.SiteDelay
}

// HasClientBacklog implements node.Network.
func (p *process) HasClientBacklog() bool { return p.IsCongested() }

// IsCongested implements node.Network.
func (p *process) IsCongested() bool { return p.replica.idleAt-p.Now() > congestionDelay }
