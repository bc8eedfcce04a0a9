package config

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"reflect"
	"regexp"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/lomafreight/septet/internal/base/redact"
	"github.com/lomafreight/septet/schema"
)

// A Duration is a time.Duration that is written as in "90s", "6h" or "7d".
type Duration struct{ time.Duration }

// ParseDuration extends time.ParseDuration with whole days, as in "90d". The result is not negative.
func ParseDuration(text string) (time.Duration, error) {
	normalized := NormalizeName(text)
	if days, err := strconv.ParseUint(strings.TrimSuffix(normalized, "d"), 10, 16); err == nil && strings.HasSuffix(normalized, "d") {
		return time.Duration(days) * 24 * time.Hour, nil
	}
	duration, err := time.ParseDuration(normalized)
	if err != nil || duration < 0 {
		return 0, fmt.Errorf("%q is not a duration such as \"30s\", \"6h\" or \"7d\"", text)
	}
	return duration, nil
}

// FormatDuration returns the shortest text that ParseDuration maps to duration.
func FormatDuration(duration time.Duration) string {
	const day = 24 * time.Hour
	text := duration.String()
	switch {
	case duration == 0:
		return text
	case duration%day == 0 && duration/day <= math.MaxUint16:
		return fmt.Sprintf("%dd", duration/day)
	case duration%time.Hour == 0:
		return strings.TrimSuffix(text, "0m0s")
	case duration%time.Minute == 0:
		return strings.TrimSuffix(text, "0s")
	default:
		return text
	}
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = ParseDuration(string(text))
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(FormatDuration(d.Duration)), nil }

// A document is a decoded TOML file whose values are being validated. It collects errors, each
// with the line of its key. Keys are dotted, with indexes into arrays of tables: "service.0.name".
type document struct {
	path   string
	lines  map[string]int
	errors []error
	// isBlank is set if the file has only white space.
	isBlank bool
}

// decodeDocument decodes the TOML file at path into target, and rejects unknown keys. The
// table [agent] may appear several times, with different keys.
func decodeDocument(path string, target any) (*document, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	file := &document{path: path, lines: map[string]int{}, isBlank: strings.TrimSpace(text) == ""}
	for _, part := range splitRepeatedTable(lowercaseKeys(text), "agent") {
		if err := decodeText(path, part, target); err != nil {
			return nil, err
		}
		for key, line := range indexLines(part) {
			if previous := file.lines[key]; previous == 0 {
				file.lines[key] = line
			} else if key != "agent" {
				return nil, fmt.Errorf("%s:%d: key %q is already set in line %d", path, line, key, previous)
			}
		}
	}
	return file, nil
}

func decodeText(path, text string, target any) error {
	err := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var all []error
		for _, key := range unknown.Errors {
			line, _ := key.Position()
			all = append(all, fmt.Errorf("%s:%d: unknown key %q%s", path, line, strings.Join(key.Key(), "."), suggestTopLevel(key.Key(), target)))
		}
		return errors.Join(all...)
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		return fmt.Errorf("%s:%d: %s", path, line, describeSyntaxError(syntax, strings.Split(text+"\n", "\n")[line-1]))
	}
	if err != nil {
		return fmt.Errorf("%s:%d: %w", path, findFailingLine(text, target), err)
	}
	return nil
}

// suggestTopLevel returns advice if key is a top-level key of target that follows a table, as an appended line does.
func suggestTopLevel(key toml.Key, target any) string {
	for field := range reflect.TypeOf(target).Elem().Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); len(key) > 1 && name == key[len(key)-1] {
			return "; move it above the first table"
		}
	}
	return ""
}

// lowercaseKeys returns text with every key and table name in lower case, up to the first syntax error.
// The decoder matches settings without case but detects repetitions with it, so a second spelling
// would otherwise replace the value or the tables of the first. The keys within metadata are data, and keep their case.
func lowercaseKeys(text string) string {
	var result strings.Builder
	offset := 0
	// visitKeys reports whether what follows the keys of node is within metadata.
	visitKeys := func(node *unstable.Node) (isMetadata bool) {
		for keys := node.Key(); !isMetadata && keys.Next(); {
			key := keys.Node()
			lower := strings.ToLower(string(key.Data))
			if lower != string(key.Data) {
				result.WriteString(text[offset:key.Raw.Offset] + strconv.Quote(lower))
				offset = int(key.Raw.Offset + key.Raw.Length)
			}
			isMetadata = lower == "metadata"
		}
		return isMetadata
	}
	var visitNode func(node *unstable.Node)
	visitNode = func(node *unstable.Node) {
		if node.Kind != unstable.KeyValue {
			for children := node.Children(); children.Next(); {
				visitNode(children.Node())
			}
		} else if !visitKeys(node) {
			visitNode(node.Value())
		}
	}
	var parser unstable.Parser
	isInMetadataTable := false
	for parser.Reset([]byte(text)); parser.NextExpression(); {
		if expression := parser.Expression(); expression.Kind != unstable.KeyValue {
			isInMetadataTable = visitKeys(expression)
		} else if !isInMetadataTable {
			visitNode(expression)
		}
	}
	return result.String() + text[offset:]
}

var typeMismatch = regexp.MustCompile(`^toml: cannot decode TOML (.+?) into (?:.* of type )?\*?(\S+)$`)

// describeSyntaxError rewords the decoder's messages that name Go structs or the wrong character.
// It never quotes the line, since the file could be a secret that was given by mistake.
func describeSyntaxError(syntax error, line string) string {
	if match := typeMismatch.FindStringSubmatch(syntax.Error()); match != nil {
		return fmt.Sprintf("the value is a TOML %s, expected type %s", match[1], match[2])
	}
	if strings.ContainsAny(line, "\u00a0“”‘’") {
		return "the line has a non-breaking space or a typographic quote, expected plain spaces and quotes"
	}
	return strings.TrimPrefix(syntax.Error(), "toml: ")
}

// findFailingLine locates the one kind of error for which the decoder gives no position: a bare
// number or boolean that an UnmarshalText method rejects.
func findFailingLine(text string, target any) int {
	lines := strings.SplitAfter(text, "\n")
	return sort.Search(len(lines), func(lineCount int) bool {
		err := toml.Unmarshal([]byte(strings.Join(lines[:lineCount], "")), target)
		_, hasPosition := errors.AsType[*toml.DecodeError](err)
		return err != nil && !hasPosition
	})
}

// indexLines returns the line of each table and key in text, which is valid TOML.
func indexLines(text string) map[string]int {
	lines := map[string]int{}
	elementCounts := map[string]int{}
	var parser unstable.Parser
	var table string
	line, offset := 1, 0
	for parser.Reset([]byte(text)); parser.NextExpression(); {
		expression := parser.Expression()
		var parts []string
		for iterator := expression.Key(); iterator.Next(); {
			parts = append(parts, string(iterator.Node().Data))
			next := max(offset, int(iterator.Node().Raw.Offset))
			line, offset = line+strings.Count(text[offset:next], "\n"), next
		}
		if expression.Kind == unstable.KeyValue {
			lines[table+strings.Join(parts, ".")] = line
			continue
		}
		if expression.Kind == unstable.ArrayTable && len(parts) == 1 {
			elementCounts[parts[0]]++
		}
		if count := elementCounts[parts[0]]; count > 0 {
			parts[0] += "." + strconv.Itoa(count-1)
		}
		table = strings.Join(parts, ".") + "."
		lines[strings.Join(parts, ".")] = line
	}
	return lines
}

// recordError records err, if not nil, at the line of key or else of its nearest enclosing table.
func (d *document) recordError(key string, err error) {
	if err == nil {
		return
	}
	for d.lines[key] == 0 && strings.Contains(key, ".") {
		key = key[:strings.LastIndex(key, ".")]
	}
	if line := d.lines[key]; line > 0 {
		d.errors = append(d.errors, fmt.Errorf("%s:%d: %w", d.path, line, err))
	} else {
		d.errors = append(d.errors, fmt.Errorf("%s: %w", d.path, err))
	}
}

// require records that key is missing unless present holds, which it returns.
func (d *document) require(key string, present bool) bool {
	if !present {
		d.recordError(key, fmt.Errorf("key %q is required", key[strings.LastIndex(key, ".")+1:]))
	}
	return present
}

// checkLabel normalizes and validates a required DNS label.
func (d *document) checkLabel(key, kind string, label *string) {
	*label = NormalizeName(*label)
	if d.require(key, *label != "") {
		d.recordError(key, schema.ValidateLabel(kind, *label))
	}
}

// NormalizeAddress returns the canonical form of a host:port, so that equivalent addresses are equal. It validates nothing.
func NormalizeAddress(address string) string {
	address = NormalizeName(address)
	host, port, _ := net.SplitHostPort(address) // An error leaves port empty.
	portNumber, err := strconv.ParseUint(port, 10, 16)
	if err != nil {
		return address
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(host, strconv.FormatUint(portNumber, 10))
}

// checkAddress normalizes and validates a required host:port.
func (d *document) checkAddress(key string, address *string) {
	*address = NormalizeAddress(*address)
	if d.require(key, *address != "") {
		d.recordError(key, schema.ValidateMemberAddress(*address))
	}
}

// checkListenAddress validates the address of a listener, whose host may be empty.
func (d *document) checkListenAddress(key, address string) {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		d.recordError(key, fmt.Errorf("listen address %q is not host:port or :port", redact.MaskURL(address)))
	}
}

// joinErrors returns the recorded errors, or nil.
func (d *document) joinErrors() error { return errors.Join(d.errors...) }

// encodeDocument returns value as TOML under a comment.
func encodeDocument(comment string, value any) ([]byte, error) {
	body, err := toml.Marshal(value)
	return append([]byte("# "+comment+"\n"), body...), err
}
