package table

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// NormalizeID returns one form for all IDs that look the same: with composed accents, single ordinary spaces, and
// none at either end. Every name from a file, an argument or a query passes it.
func NormalizeID(text string) string {
	id := norm.NFC.String(text)
	isSpace := func(character rune) bool {
		return character == ' ' || character > unicode.MaxASCII && unicode.IsSpace(character)
	}
	if strings.ContainsFunc(id, isSpace) {
		return strings.Join(strings.FieldsFunc(id, isSpace), " ")
	}
	return id
}
