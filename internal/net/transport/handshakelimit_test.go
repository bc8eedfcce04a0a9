package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// TLS retains the parsed certificates for as long as the connection is open.
func TestClientWithSeveralCertificatesIsRefused(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	startNodes(n)
	for _, count := range []int{2, 1000} {
		certificate, err := createSelfSignedCertificate(generateKey())
		testutil.RequireNoError(t, err)
		certificate.Certificate = slices.Repeat(certificate.Certificate, count)
		requireNoEcho(t, tls.Client(n.dialWithoutTLS(), newTLSConfig(alpnClient, certificate, checkOptionalCertificate)))
	}
}

func TestLongClientHelloIsRefused(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	startNodes(n)
	config := newTLSConfig(alpnClient, nil, checkOptionalCertificate)
	config.NextProtos = append(config.NextProtos, slices.Repeat([]string{strings.Repeat("x", 200)}, 200)...)
	requireNoEcho(t, tls.Client(n.dialWithoutTLS(), config))
}

func requireNoEcho(t *testing.T, conn *tls.Conn) {
	t.Helper()
	err := writeFrames(conn, []byte{1})
	if err == nil {
		_, err = readFrame(conn, 1)
	}
	if err == nil {
		t.Error("the server has answered, expected a failed handshake")
	}
}

// TLS buffers up to 256 KiB of an incomplete handshake message, also after the handshake and without a timeout.
func TestLongMessageAfterTheHandshakeClosesTheConnection(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	startNodes(n)
	var keyLog bytes.Buffer
	socket, config := n.dialWithoutTLS(), newTLSConfig(alpnClient, nil, checkOptionalCertificate)
	config.KeyLogWriter = &keyLog
	conn := tls.Client(socket, config)
	testutil.RequireNoError(t, conn.Handshake())
	if suite := conn.ConnectionState().CipherSuite; suite != tls.TLS_AES_128_GCM_SHA256 {
		testutil.SkipForMissingRequirement(t, "cipher suite is "+tls.CipherSuiteName(suite)+", and the test encrypts only with AES-128")
	}
	const certificateHeader = "\x0b\x04\x00\x00"
	message := append([]byte(certificateHeader), make([]byte, 200<<10)...)
	_, _ = socket.Write(encryptHandshakeRecords(t, keyLog.String(), message)) // fails if the server closes first
	requireClosedByServer(t, socket)
}

// encryptHandshakeRecords returns a client's first records after the handshake, as in RFC 8446, section 5.2.
func encryptHandshakeRecords(t *testing.T, keyLog string, message []byte) (records []byte) {
	fields := strings.Fields(keyLog)
	secret, err := hex.DecodeString(fields[slices.Index(fields, "CLIENT_TRAFFIC_SECRET_0")+2])
	testutil.RequireNoError(t, err)
	expandLabel := func(label string, length byte) []byte {
		key, err := hkdf.Expand(sha256.New, secret, string([]byte{0, length, byte(len(label))})+label+"\x00", int(length))
		testutil.RequireNoError(t, err)
		return key
	}
	block, err := aes.NewCipher(expandLabel("tls13 key", 16))
	testutil.RequireNoError(t, err)
	aead, err := cipher.NewGCM(block)
	testutil.RequireNoError(t, err)
	for sequence, fragment := range slices.Collect(slices.Chunk(message, coalesceLength)) {
		const handshakeType, applicationDataType = 22, 23
		nonce := expandLabel("tls13 iv", 12)
		nonce[11] ^= byte(sequence)
		header := binary.BigEndian.AppendUint16([]byte{applicationDataType, 3, 3}, uint16(len(fragment)+1+aead.Overhead()))
		records = aead.Seal(append(records, header...), nonce, append(fragment, handshakeType), header)
	}
	return records
}

func TestRecordsOfTheMaximumLengthAreRead(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	startNodes(n)
	conn, payload := tls.Client(n.dialWithoutTLS(), newTLSConfig(alpnClient, nil, checkOptionalCertificate)), make([]byte, 5*coalesceLength)
	testutil.RequireNoError(t, writeFrames(conn, payload))
	reply, err := readFrame(conn, len(payload))
	if err != nil || len(reply) != len(payload) {
		t.Errorf("reply has %d bytes and error %v, expected the %d bytes sent", len(reply), err, len(payload))
	}
}
