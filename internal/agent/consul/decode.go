package consul

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/lomafreight/septet/internal/base/textfile"
)

// decodeFields refuses a field that target lacks, unless its value is empty: clients send all the fields that they know.
func decodeFields(encoded []byte, target any) error {
	if err := json.Unmarshal(encoded, new(json.RawMessage)); err != nil {
		return fmt.Errorf("the body is not JSON: %w", err)
	}
	if !utf8.Valid(encoded) {
		return errors.New("the body is not UTF-8")
	}
	// The syntax is valid, so decoder has no error.
	decoder, isDecoded := json.NewDecoder(bytes.NewReader(encoded)), map[string]bool{}
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return errors.New("expected a JSON object")
	}
	for decoder.More() {
		var value json.RawMessage
		token, _ := decoder.Token()
		name, _ := token.(string)
		if _ = decoder.Decode(&value); isEmpty(value) {
			continue
		}
		if isDecoded[strings.ToUpper(name)] {
			return fmt.Errorf("the field %q is given twice", name)
		}
		isDecoded[strings.ToUpper(name)] = true
		if err := decodeField(name, value, target); err != nil {
			return err
		}
	}
	return nil
}

func decodeField(name string, value json.RawMessage, target any) error {
	encoded, err := json.Marshal(map[string]json.RawMessage{name: value})
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(target)
	if quotedName, isUnknown := strings.CutPrefix(fmt.Sprint(err), "json: unknown field "); isUnknown {
		return fmt.Errorf("the field %s is not supported by Septet", quotedName)
	} else if err != nil {
		return fmt.Errorf("field %q: %w", name, err)
	}
	return nil
}

func isEmpty(value json.RawMessage) bool {
	var compacted bytes.Buffer
	_ = json.Compact(&compacted, value) // It is valid.
	switch compacted.String() {
	case "null", `""`, "false", "0", "{}", "[]":
		return true
	default:
		return false
	}
}

// decodeBody takes an empty body for an object without fields.
func decodeBody(request *http.Request, target any) error {
	body, err := io.ReadAll(request.Body)
	if err == nil && len(body) > 0 {
		err = decodeFields(textfile.ApplyByteOrderMark(body), target)
	}
	return markBadRequest(err)
}
