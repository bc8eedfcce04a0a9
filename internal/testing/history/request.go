package history

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// The operation tags that the checker interprets.
const (
	tagIssue                = 1
	tagRegister             = 2
	tagDeregister           = 3
	tagEnroll               = 4
	tagRotateHostKey        = 5
	tagMarkHostUp           = 8
	tagMarkSenderUp         = 9
	tagOpenIncarnation      = 10
	tagCancelRequest        = 14
	tagRelease              = 15
	tagSetGroup             = 16
	tagDeleteGroup          = 17
	tagCreateToken          = 18
	tagRevokeCertificate    = 20
	tagRevokeInstance       = 21
	tagRevokeHost           = 22
	tagRevokeHostAndTokens  = 23
	tagSetParameters        = 34
	tagChangeMembership     = 35
	tagSetMemberAddress     = 36
	tagRetireRoot           = 41
	tagReplaceRoot          = 44
	tagRotateSigningKey     = 49
	tagMarkHostsDown        = 56
	tagMarkIncarnationsDown = 64
	tagAddRSARoot           = 80
	tagCertifyRSARoot       = 81
	tagActivateRSARoot      = 82
	tagRetireRSARoot        = 83
	tagEnableJWTKey         = 85
	tagIssueJWT             = 86
)

type instanceName struct{ service, instance string }

func (d *decoder) readInstanceName() instanceName {
	return instanceName{d.readString(127), d.readLabel()}
}

type approval struct {
	key       publicKey
	signature []byte
}

func (d *decoder) readApproval() approval { return approval{d.readKey(), d.readSignature()} }

// A request holds the fields of all the operations that the checker interprets.
type request struct {
	body, signature, publicKeyInfo []byte
	author, key                    publicKey
	approvals                      []approval
	tag                            uint64
	name                           instanceName
	// subject is a host, a process, a group or a member.
	subject, address, datacenter string
	parameters                   parameters
	removed                      []string
	grant                        grant
	path                         *signaturePath
	root                         uint64
	cancelledID                  tlog.Hash
	revokedIndex                 int64
	usesRSA                      bool
	rsa                          rsaIssuer
	extraNames, permitted        []string
	keepsInstance                bool
	added                        []member
	options                      endpointOptions
	silentHosts                  []string
	silentIndexes                []uint64
	incarnation, rank, pollSize  int64
	votes                        []silenceVote
	// index is that of the entry, and seenSize the log size that the sequence number claims.
	index, seenSize int64
}

func (d *decoder) readRequest() *request {
	start := d.input
	d.readVersion()
	r := &request{author: d.readKey()}
	r.seenSize, _ = int64(d.readUnsigned(8)>>20), d.readFixed(8)
	if bytes.HasPrefix(d.input, []byte{0xff}) {
		d.readFixed(1 + 8) // the generation
	}
	r.tag = d.readUnsigned(1)
	d.readOperation(r)
	r.body, r.signature = d.getBytesSince(start), d.readSignature()
	r.path = d.readSignaturePath()
	r.approvals = readList(d, 32, (*decoder).readApproval)
	return r
}

// A signaturePath leads from a request to the root of the tree that its author has signed.
type signaturePath struct {
	salt       []byte
	leafNumber byte
	siblings   [][]byte
}

// readSignaturePath returns nil for a request with a signature of its own.
func (d *decoder) readSignaturePath() *signaturePath {
	if !bytes.HasPrefix(d.input, []byte{0xff}) {
		return nil
	}
	path := &signaturePath{salt: d.readFixed(1 + 16)[1:], leafNumber: byte(d.readUnsigned(1))}
	for nodeNumber := path.leafNumber; nodeNumber > 1; nodeNumber /= 2 {
		path.siblings = append(path.siblings, d.readFixed(16))
	}
	return path
}

func (p *signaturePath) hashNode(nodeNumber, kind byte, content []byte) []byte {
	hash := sha256.Sum256(slices.Concat(p.salt, []byte{nodeNumber, kind}, content))
	return hash[:16]
}

func (r *request) isSignedByAuthor(genesisHash tlog.Hash) bool {
	id := hashMessage("request", genesisHash, r.body)
	if r.path == nil {
		return r.author.verifySignature(buildMessage("request-id", genesisHash, id[:]), r.signature)
	}
	nodeNumber := r.path.leafNumber
	hash := r.path.hashNode(nodeNumber, 1, id[:])
	for _, sibling := range r.path.siblings {
		children := [][]byte{sibling, sibling}
		children[nodeNumber%2] = hash
		nodeNumber /= 2
		hash = r.path.hashNode(nodeNumber, 0, slices.Concat(children...))
	}
	return r.author.verifySignature(buildMessage("request-tree", genesisHash, slices.Concat(r.path.salt, hash)), r.signature)
}

func (d *decoder) readPattern() string { return d.readString(127) }

type grant struct {
	services, networks, issuers, dnsSuffixes []string
	certifiesAddresses                       bool
}

func (d *decoder) readGrant() (g grant) {
	g.services = readList(d, 255, (*decoder).readPattern)
	isExtended := len(g.services) == 0
	if isExtended {
		g.services = readList(d, 255, (*decoder).readPattern)
	}
	g.networks, _ = readList(d, 255, (*decoder).readLabel), d.readFixed(4+4)
	if isExtended {
		d.readOptionalInt64(0xff) // max_lifetime
		g.issuers, g.dnsSuffixes, g.certifiesAddresses = d.readOptionalStrings(0xfe, 63, 255), d.readOptionalStrings(0xfd, 253, 48), d.readPrefix(0xfc)
		_, _, _ = d.readInt64(), d.readString(64), d.readString(64)
	}
	return g
}

// coversEndpoint reports whether g allows address and every alias.
func (g grant) coversEndpoint(address string, aliases []string) bool {
	parsed, _ := netip.ParseAddrPort(address) // No network contains the zero address.
	containsAddress := func(network string) bool {
		prefix, err := netip.ParsePrefix(network)
		return err == nil && prefix.Contains(parsed.Addr())
	}
	lacksGrant := func(alias string) bool { return !slices.Contains(g.services, "@"+alias) }
	return slices.ContainsFunc(g.networks, containsAddress) && !slices.ContainsFunc(aliases, lacksGrant)
}

func (d *decoder) readOperation(r *request) {
	switch r.tag {
	case tagIssue:
		d.input = bytes.TrimPrefix(d.input, []byte{0xff})                         // accepts_terms
		r.incarnation, _ = d.readOptionalIncarnation(), d.readOptionalInt64(0xfd) // lifetime
		r.usesRSA, r.extraNames = d.readPrefix(0xfc), d.readOptionalStrings(0xfb, 253, 16)
		d.readPrefix(0xfa) // limits_backdating
		d.readPrefix(0xf9) // is_exclusive
		r.name, r.options = d.readNameAndOptions()
		r.address, r.publicKeyInfo = d.readString(255), d.readBytes(1100)
	case tagRegister:
		r.incarnation = d.readOptionalIncarnation()
		r.name, r.options = d.readNameAndOptions()
		r.address = d.readString(255)
	case tagMarkHostUp:
	case tagMarkSenderUp:
		r.options.sender = d.readSenderID()
	case tagMarkHostsDown:
		_, r.silentHosts, r.votes = d.readFixed(8+32), readList(d, 400, (*decoder).readSenderName), readList(d, 16, (*decoder).readSilenceVote)
	case tagOpenIncarnation:
		r.subject, _, r.rank = d.readLabel(), d.readFixed(8+8), d.readInt64()
	case tagMarkIncarnationsDown:
		_, r.pollSize, r.silentIndexes, r.votes = d.readFixed(8+32), d.readInt64(), d.readIndexSet(), readList(d, 16, (*decoder).readSilenceVote)
	case tagDeregister, tagRelease:
		if r.incarnation = d.readOptionalIncarnation(); r.tag == tagDeregister {
			d.input, r.keepsInstance = bytes.CutPrefix(d.input, []byte{0xfd})
		}
		r.name = d.readInstanceName()
	case tagRevokeInstance:
		r.name = d.readInstanceName()
	case tagEnroll:
		r.subject, r.datacenter, r.key = d.readLabel(), d.readLabel(), d.readKey()
	case tagRotateHostKey, tagRotateSigningKey, 19: // RevokeToken
		r.key = d.readKey()
	case tagRevokeCertificate:
		r.name, r.revokedIndex, r.keepsInstance = d.readInstanceName(), d.readInt64(), d.readPresence()
	case tagRevokeHost, tagRevokeHostAndTokens, tagDeleteGroup, 38: // RequireRotation
		r.subject = d.readLabel()
	case tagSetParameters:
		r.parameters = d.readParameters()
	case tagChangeMembership:
		d.input = bytes.TrimPrefix(d.input, []byte{0xff}) // accepts_log_loss
		r.removed, r.added = readList(d, 16, (*decoder).readLabel), readList(d, 16, (*decoder).readMember)
	case tagSetMemberAddress:
		r.subject, r.address = d.readLabel(), d.readString(255)
	case tagSetGroup:
		r.subject, r.grant = d.readLabel(), d.readGrant()
	case tagCreateToken:
		r.key, r.subject, _ = d.readKey(), d.readLabel(), d.readFixed(8+4)
	case 32: // SetOperator
		_, _, _ = d.readLabel(), d.readKey(), readList(d, 255, (*decoder).readPattern)
	case 33: // SetAdmins
		d.readAdmins()
	case tagCancelRequest:
		r.cancelledID, _, _, _ = d.readHash(), d.readInt64(), d.readInstanceName(), d.readPresence()
	case 6, 37: // RenewEnrolment, RefreshShares
	case tagReplaceRoot:
	case 39, 55: // RotateRoot, ReportLostLifetime
		d.readInt64()
	case tagRetireRoot, 40: // ActivateRoot
		r.root = d.readUnsigned(4)
	case 42: // SetExtraRoot
		_, _, _ = d.readLabel(), d.readBytes(4096), d.readBytes(24576)
	case 43: // SetDistributionPoint
		d.readString(128)
	case 48: // RenewTransport
		_, _ = d.readLabel(), d.readFixed(32+2)
	case 50, 54: // KeyCeremony, RestoreSharing
		d.readBytes(16384)
	case 51: // PublishAuthority
		d.readSignature()
	case 52: // RequestResharing
		d.readFixed(8)
	case 57: // ReportLostMemberID
		d.readFixed(2)
	case 58: // ReportLostRetirement
		d.readFixed(33)
	case tagEnableJWTKey:
		r.rsa.id, r.rsa.name, _ = d.readInt64(), d.readString(128), d.readFixed(8+8)
	case tagIssueJWT:
		r.name, r.usesRSA = d.readInstanceName(), true
		readList(d, 8, func(d *decoder) string { return d.readString(255) })
		r.rsa.id, _, _ = d.readInt64(), d.readBytes(512), d.readBytes(4112)
	case tagAddRSARoot, tagCertifyRSARoot, tagActivateRSARoot, tagRetireRSARoot, 84: // AcknowledgeRSAShare
		d.readRSAOperation(r)
	case 53: // RecordLoss
		d.skipLegacyRecovery()
	default:
		d.setError(fmt.Errorf("unknown operation tag %d", r.tag))
	}
}

// skipLegacyRecovery reads a Recovery of format version 2, from before state version 4.
func (d *decoder) skipLegacyRecovery() {
	_, _ = d.readFixed(1+8+32), readList(d, 16, (*decoder).readHash)
	readList(d, 32, (*decoder).readApproval)
	_, _, _, _ = d.readFixed(8+8), readList(d, 16, (*decoder).readLabel), readList(d, 16, (*decoder).readLabel), d.readInt64()
	if d.readPresence() {
		d.readHead()
	}
}
