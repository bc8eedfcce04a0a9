package config

import (
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/textfile"
	"github.com/lomafreight/septet/internal/base/wire"
)

var pemBoundary = regexp.MustCompile(`-----BEGIN ([A-Z0-9 ]+)-----`)

// ParsePEM returns the blocks of text that have one of blockTypes, at least one. It ignores other
// blocks and surrounding text, and accepts indentation and line breaks that became spaces.
func ParsePEM(path, text string, blockTypes ...string) ([]*pem.Block, error) {
	var blocks []*pem.Block
	var otherTypes []string
	for offset := 0; ; {
		match := pemBoundary.FindStringSubmatchIndex(text[offset:])
		if match == nil {
			break
		}
		blockType := text[offset+match[2] : offset+match[3]]
		offset += match[1]
		if !slices.Contains(blockTypes, blockType) {
			otherTypes = append(otherTypes, blockType)
			continue
		}
		begin, end := "-----BEGIN "+blockType+"-----", "-----END "+blockType+"-----"
		body, _, terminated := strings.Cut(text[offset:], end)
		block, _ := pem.Decode([]byte(begin + "\n" + strings.Join(strings.Fields(body), "") + "\n" + end + "\n"))
		if !terminated || block == nil || strings.Contains(body, "-----") {
			line := 1 + strings.Count(text[:offset], "\n")
			return nil, fmt.Errorf("%s:%d: PEM block %q is truncated or is not valid base64", path, line, blockType)
		}
		blocks = append(blocks, block)
		offset += len(body)
	}
	switch {
	case len(blocks) > 0:
		return blocks, nil
	case len(otherTypes) > 0:
		return nil, fmt.Errorf("%s: found a PEM block %q, expected %q", path, otherTypes[0], blockTypes[0])
	default:
		return nil, fmt.Errorf("%s: found no PEM block, expected %q", path, "-----BEGIN "+blockTypes[0]+"-----")
	}
}

// ReadPEM returns the blocks in the file at path that have one of blockTypes, at least one.
func ReadPEM(path string, blockTypes ...string) ([]*pem.Block, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	return ParsePEM(path, text, blockTypes...)
}

// ReadPEMOrDER returns the DER in the file at path, which is either all of it or its only block of blockType.
func ReadPEMOrDER(path, blockType string) ([]byte, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, err
	}
	if rest, err := asn1.Unmarshal(data, new([]asn1.RawValue)); err == nil && len(rest) == 0 {
		return data, nil
	}
	block, err := parseSinglePEM(path, textfile.Decode(data), blockType)
	if err != nil {
		return nil, err
	}
	return block.Bytes, nil
}

// readSinglePEM returns the only block in the file at path that has one of blockTypes.
func readSinglePEM(path string, blockTypes ...string) (*pem.Block, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	return parseSinglePEM(path, text, blockTypes...)
}

func parseSinglePEM(path, text string, blockTypes ...string) (*pem.Block, error) {
	blocks, err := ParsePEM(path, text, blockTypes...)
	if err != nil {
		return nil, err
	}
	if len(blocks) > 1 {
		return nil, fmt.Errorf("%s: found %d PEM blocks %q, expected one", path, len(blocks), blocks[0].Type)
	}
	return blocks[0], nil
}

// readMessage decodes the only block of blockType in the file at path into message.
func readMessage(path, blockType string, message wire.Message) error {
	block, err := readSinglePEM(path, blockType)
	if err != nil {
		return err
	}
	if err := wire.Unmarshal(block.Bytes, message); err != nil {
		return fmt.Errorf("%s: PEM block %q: %w", path, blockType, err)
	}
	return nil
}

// encodeMessage returns message as a PEM block under a summary, which readers ignore.
func encodeMessage(summary, blockType string, message wire.Message) ([]byte, error) {
	encoded, err := wire.Encode(message)
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", blockType, err)
	}
	return append([]byte(summary+"\n"), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: encoded})...), nil
}
