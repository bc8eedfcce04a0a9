package audittest

import (
	"bytes"
	"time"

	"github.com/lomafreight/septet/schema"
)

// AddRSARoot activates an RSA root for which nobody has a share, and grants every host both issuers.
// Its numbers have the right lengths, which is all that the state checks.
func (l *Log) AddRSARoot() schema.RSARootID {
	members, name := l.chain.Latest().Members, []byte{0x30, 2, 0x31, 0}
	dealing := schema.RSADealing{Modulus: bytes.Repeat([]byte{0x81}, 256), Base: make([]byte, 256)}
	for _, member := range members {
		dealing.Holders = append(dealing.Holders, schema.RSAHolder{Member: member.ID, SigningKey: member.SigningKey, VerificationKey: make([]byte, 256)})
	}
	grant := schema.Grant{Services: []string{"*"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1 << 24, OperationsPerMinute: 1 << 24, Issuers: []string{"frost", "rsa"}}
	l.Execute(l.Sign("admin", &schema.AddRSARoot{RSADealing: dealing}), l.Sign("admin", &schema.SetGroup{Group: "all", Grant: grant}))
	id := l.Machine.View().ListRSAKeys()[0].Issuer.Root
	requests := []*schema.Request{l.Sign("admin", &schema.CertifyRSARoot{
		Root: id, Chain: [][]byte{append(name, dealing.Modulus...)}, Name: name, KeyID: name, NotAfter: schema.TimestampOf(l.Time.Time().Add(1000 * time.Hour)),
	})}
	for _, member := range members {
		requests = append(requests, l.signWithKey(l.keys[member.SigningKey], &schema.AcknowledgeRSAShare{Root: id}))
	}
	l.Execute(requests...)
	return id
}
