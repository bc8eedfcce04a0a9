package protocol

import (
	"bytes"
	"encoding/binary"
)

// A load probe is a datagram by which a host asks a replica whether to call it directly. It consists of loadProbePrefix and
// a random nonce, and no heartbeat has its length. The answer is the nonce and a Load, and is shorter.
const (
	loadProbePrefix = "load"
	loadNonceLength = 8
	// A dial probe has dialProbePrefix instead. It asks for a connection for syncs, which only the answer LoadLight grants.
	dialProbePrefix = "dial"
)

// A Load is a replica's answer to a load probe.
type Load uint32

// The values of Load.
const (
	// LoadUnavailable says that the replica is not part of a working quorum.
	LoadUnavailable Load = iota
	// LoadLight says that it has capacity for further connections and requests.
	LoadLight
	// LoadHeavy says that the wait of a correct relay may be due to the replicas.
	LoadHeavy
)

// EncodeLoadProbe returns the probe with nonce.
func EncodeLoadProbe(nonce uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(loadProbePrefix), nonce)
}

// EncodeDialProbe returns the dial probe with nonce.
func EncodeDialProbe(nonce uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(dialProbePrefix), nonce)
}

// AnswerLoadProbe returns nil unless payload is a load probe.
func AnswerLoadProbe(payload []byte, load Load) []byte {
	return answerProbe(payload, loadProbePrefix, func() Load { return load })
}

// AnswerDialProbe returns nil unless payload is a dial probe, and only then calls grantDial.
func AnswerDialProbe(payload []byte, grantDial func() bool) []byte {
	return answerProbe(payload, dialProbePrefix, func() Load {
		if grantDial() {
			return LoadLight
		}
		return LoadHeavy
	})
}

// AnswerProbeWhileStarting answers either probe with LoadUnavailable, and returns nil for any other payload.
func AnswerProbeWhileStarting(payload []byte) []byte {
	if answer := AnswerLoadProbe(payload, LoadUnavailable); answer != nil {
		return answer
	}
	return answerProbe(payload, dialProbePrefix, func() Load { return LoadUnavailable })
}

func answerProbe(payload []byte, prefix string, getLoad func() Load) []byte {
	nonce, hasPrefix := bytes.CutPrefix(payload, []byte(prefix))
	if !hasPrefix || len(nonce) != loadNonceLength {
		return nil
	}
	return append(bytes.Clone(nonce), byte(getLoad()))
}

// ParseLoadAnswer reports whether answer belongs to the probe with nonce.
func ParseLoadAnswer(answer []byte, nonce uint64) (load Load, isValid bool) {
	if len(answer) != loadNonceLength+1 || binary.BigEndian.Uint64(answer) != nonce || Load(answer[loadNonceLength]) > LoadHeavy {
		return 0, false
	}
	return Load(answer[loadNonceLength]), true
}
