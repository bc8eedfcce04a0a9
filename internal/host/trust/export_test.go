package trust

import (
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// EncodeStateFile returns a state file with chain and head, which may be nil or invalid.
func EncodeStateFile(chain *verify.Chain, head *schema.Head) []byte {
	return new(Config).encodeStateFile(&snapshot{chain: chain, head: head})
}
