package statuspage

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
)

// An entryView presents a log entry. It uses reflection, so that it shows a new operation unchanged.
type entryView struct {
	Index int64
	// Kind is the type of the operation, or of an entry that has none.
	Kind string
	// Subject is the operation's first field, if that is a name.
	Subject schema.InstanceName

	encoded []byte
	entry   schema.Entry
}

// A field is a name with a value as text.
type field struct{ Name, Value string }

func parseEntryView(index int64, encoded []byte) (*entryView, error) {
	entry, err := schema.ParseEntry(encoded)
	if err != nil {
		return nil, err
	}
	view := &entryView{Index: index, Kind: reflect.TypeOf(entry).Elem().Name(), encoded: encoded, entry: entry}
	if request := schema.RequestOf(entry); request != nil {
		operation := reflect.ValueOf(request.Operation).Elem()
		view.Kind = operation.Type().Name()
		for description, value := range operation.Fields() {
			if description.IsExported() {
				switch subject := value.Interface().(type) {
				case schema.InstanceName:
					view.Subject = subject
				case string:
					view.Subject.Service = subject
				}
				break
			}
		}
	}
	return view, nil
}

// isAbout reports whether the subject, or one of its aliases, has each part of name that is not empty.
func (v *entryView) isAbout(name schema.InstanceName) bool {
	isSameService := name.Service == "" || strings.TrimSuffix(name.Service, schema.ReplicaSuffix) == v.Subject.Service
	if alias, isAlias := strings.CutPrefix(name.Service, schema.AliasPrefix); isAlias {
		isSameService = slices.Contains(v.listAliases(), alias)
	}
	return isSameService && (name.Instance == "" || name.Instance == v.Subject.Instance)
}

func (v *entryView) listAliases() []string {
	if request := schema.RequestOf(v.entry); request != nil {
		switch operation := request.Operation.(type) {
		case *schema.Issue:
			return operation.Options.Get().Aliases
		case *schema.Register:
			return operation.Options.Get().Aliases
		}
	}
	return nil
}

// FormatSubject returns the subject as a query.
func (v *entryView) FormatSubject() string { return strings.TrimSuffix(v.Subject.String(), "/") }

// ListFields returns the fields of the operation, then those of the entry.
func (v *entryView) ListFields() (fields []field) {
	if request := schema.RequestOf(v.entry); request != nil {
		fields = appendFields(fields, reflect.ValueOf(request.Operation).Elem())
		fields = append(fields, field{"Signers", formatValue(request.Signers())})
	}
	fields = appendFields(fields, reflect.ValueOf(v.entry).Elem())
	return append(fields, field{"LeafHash", tlog.RecordHash(v.encoded).String()})
}

func appendFields(fields []field, structure reflect.Value) []field {
	for description, value := range structure.Fields() {
		switch {
		case !description.IsExported() || description.Type == reflect.TypeFor[schema.Request]():
		case description.Anonymous:
			fields = appendFields(fields, value)
		default:
			fields = append(fields, field{description.Name, formatValue(value.Interface())})
		}
	}
	return fields
}

func formatValue(value any) string {
	switch value := value.(type) {
	case []byte:
		return fmt.Sprintf("%d bytes", len(value))
	case schema.Timestamp:
		return formatTime(value.Time())
	case schema.Signature:
		return fmt.Sprintf("%x", value[:])
	}
	list := reflect.ValueOf(value)
	if list.Kind() != reflect.Slice {
		return fmt.Sprintf("%+v", value)
	}
	lines := make([]string, list.Len())
	for index := range lines {
		lines[index] = formatValue(list.Index(index).Interface())
	}
	return strings.Join(lines, "\n")
}
