package audit

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// maxTextLength, in characters, exceeds every valid name and address.
const maxTextLength = 300

var (
	plainText = regexp.MustCompile(`^[\w.:/@+-]+$`)
	// omittedFields say how a request is sent, and not what it does.
	omittedFields = []protoreflect.Name{
		"expected_change_count", "expected_membership_index", "audit_records", "copies_segments",
	}
	// numberFields identify something also by the number 0, which the encoding does not tell from an absent one.
	numberFields       = []protoreflect.Name{"node", "number", "neighborhood"}
	neighborhoodFields = []protoreflect.Name{"neighborhood", "neighborhoods", "dismissed_holds"}
)

// FormatValue returns name=text. Any text that could pass for more values, or control a terminal, is quoted.
func FormatValue(name, text string) string { return name + "=" + quoteText(text) }

// IsTokenCreation reports whether value is that of a change which creates the token name.
func IsTokenCreation(value, name string) bool {
	rest, isToken := strings.CutPrefix(value, "tokens={")
	return isToken && strings.HasPrefix(strings.TrimSuffix(rest, "}")+" ", FormatValue("name", name)+" ")
}

func quoteText(text string) string {
	if len(text) <= maxTextLength && plainText.MatchString(text) {
		return text
	}
	return fmt.Sprintf("%.*q", maxTextLength, text)
}

// Describer converts requests into values.
type Describer struct {
	Timing deployment.Timing
	// FindNeighborhoodID returns "" for an unknown number.
	FindNeighborhoodID func(number uint32) string
}

// ListValues returns a value for each field of request that is set, or for each element of a list.
func (d Describer) ListValues(request proto.Message) (values []string) {
	d.visitFields(request.ProtoReflect(), func(name protoreflect.Name, texts []string, _ bool) {
		for _, text := range texts {
			values = append(values, string(name)+"="+text)
		}
	})
	return values
}

func (d Describer) visitFields(
	message protoreflect.Message, visit func(name protoreflect.Name, texts []string, isList bool),
) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		isNumber := !field.HasPresence() && !field.IsList() && slices.Contains(numberFields, field.Name())
		if !message.Has(field) && !isNumber || slices.Contains(omittedFields, field.Name()) {
			continue
		}
		var texts []string
		addText := func(value protoreflect.Value) {
			if text := d.formatField(field, value); text != "" {
				texts = append(texts, text)
			}
		}
		if value := message.Get(field); field.IsList() {
			for position := range value.List().Len() {
				addText(value.List().Get(position))
			}
		} else {
			addText(value)
		}
		if len(texts) > 0 {
			visit(field.Name(), texts, field.IsList())
		}
	}
}

// formatField returns "" for a value that the log must not have.
func (d Describer) formatField(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	name := field.Name()
	switch typed := value.Interface().(type) {
	case protoreflect.Message:
		return d.formatMessage(typed)
	case []byte:
		return d.formatBytes(field.FullName(), typed)
	case string:
		return quoteText(typed)
	case protoreflect.EnumNumber:
		if named := field.Enum().Values().ByNumber(typed); named != nil {
			return string(named.Name())
		}
	case int64:
		if strings.HasSuffix(string(name), "unix_ms") {
			return time.UnixMilli(typed).UTC().Format(time.RFC3339)
		}
	case uint32:
		if strings.HasSuffix(string(name), "interval") {
			return d.formatInterval(typed)
		} else if slices.Contains(neighborhoodFields, name) {
			return d.formatNeighborhood(typed)
		}
	}
	return value.String()
}

func (d Describer) formatMessage(message protoreflect.Message) string {
	var parts []string
	d.visitFields(message, func(name protoreflect.Name, texts []string, isList bool) {
		if text := strings.Join(texts, " "); isList {
			parts = append(parts, string(name)+"=["+text+"]")
		} else {
			parts = append(parts, string(name)+"="+text)
		}
	})
	return "{" + strings.Join(parts, " ") + "}"
}

func (d Describer) formatNeighborhood(number uint32) string {
	if id := d.FindNeighborhoodID(number); id != "" {
		return quoteText(id)
	}
	return fmt.Sprintf("#%d", number)
}

func (d Describer) formatInterval(interval uint32) string {
	return d.Timing.StartTime(interval).UTC().Format(time.RFC3339)
}

func (d Describer) formatBytes(field protoreflect.FullName, data []byte) string {
	switch field {
	case "fogsum.v1.FogNode.key":
		return hex.EncodeToString(data)
	case "fogsum.v1.ApplyRequest.rosters":
		// The ledger keeps each roster, and rejects a change with an invalid one.
		r, err := roster.Parse(data)
		if err != nil {
			return "invalid"
		}
		return fmt.Sprintf("{neighborhood=%s epoch=%d version=%d first_interval=%s member_count=%d}",
			d.formatNeighborhood(r.Neighborhood), r.Epoch, r.Version,
			d.formatInterval(r.FindLastChange()), len(r.ListRemainingMembers()))
	}
	return ""
}
