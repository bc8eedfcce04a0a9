package protocol

import "github.com/lomafreight/septet/internal/base/wire"

// LongRevocationList answers a GetRevocationList whose list or patch is too long for one reply. The caller fetches
// that in pages, and then repeats its call with the result as the base. Only that last reply can be verified.
type LongRevocationList struct {
	// Index is the number of the server's CRL, and Length that of the bytes which the caller lacks.
	Index, Length int64
}

// Wire implements wire.Message.
func (m *LongRevocationList) Wire(c *wire.Codec) {
	wire.Int64(c, &m.Index)
	wire.Int64(c, &m.Length)
}

// GetRevocationPage asks for the entries of the server's current CRL in a range of serial numbers. It needs no
// enrolment, and goes only to a server that has sent a LongRevocationList.
type GetRevocationPage struct {
	// BaseIndex is the number of the CRL whose entries the caller has in that range, or 0.
	BaseIndex int64
	// The range excludes After and includes Through.
	After, Through int64
	// MaxLength is the number of bytes after which the server ends the page.
	MaxLength uint32
}

// Wire implements wire.Message.
func (m *GetRevocationPage) Wire(c *wire.Codec) {
	wire.Int64(c, &m.BaseIndex)
	wire.Int64(c, &m.After)
	wire.Int64(c, &m.Through)
	wire.Uint32(c, &m.MaxLength)
}

// RevocationPage answers GetRevocationPage for the serial numbers up to Last.
type RevocationPage struct {
	// Index is the number of the CRL.
	Index, Last int64
	// IsPatch is set if Removed and Added are the changes since BaseIndex. Otherwise Added has all entries.
	IsPatch        bool
	Removed, Added []byte
}

// Wire implements wire.Message.
func (m *RevocationPage) Wire(c *wire.Codec) {
	wire.Int64(c, &m.Index)
	wire.Int64(c, &m.Last)
	c.Bool(&m.IsPatch)
	c.Bytes(&m.Removed, MaxPageLength)
	c.Bytes(&m.Added, MaxPageLength)
}
