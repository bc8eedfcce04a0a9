package state

import (
	"github.com/lomafreight/septet/internal/trie"
	"github.com/lomafreight/septet/internal/wire"
	"github.com/lomafreight/septet/schema"
)

var ceremonyKey = trie.Key{byte(kindCeremony)}

type ceremony struct{}

func (*ceremony) Wire(*wire.Codec)            {}
func (*ceremony) getLogKey() schema.PublicKey { return schema.PublicKey{} }
func (*transaction) startCeremony()           {}
func (*transaction) scheduleCeremony()        {}
func (*transaction) planKeyCeremony(*VerifiedRequest, *schema.KeyCeremony) (effect, *schema.Refusal) {
	return nil, schema.Refuse(schema.Unavailable, "no key ceremony is pending")
}
