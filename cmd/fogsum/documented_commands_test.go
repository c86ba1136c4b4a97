package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// Other tests run the commands of code blocks, but none runs a remedy in a table or a sentence.
func TestInlineCommandsOfTheManualExist(t *testing.T) {
	rootCommand.InitDefaultCompletionCmd()
	commandPattern, commandCount := regexp.MustCompile("`fogsum((?: [a-z][a-z-]*)+)"), 0
	for _, path := range schemetest.Must(filepath.Glob("../../docs/*.md")) {
		for _, match := range commandPattern.FindAllStringSubmatch(string(schemetest.Must(os.ReadFile(path))), -1) {
			commandCount++
			command, arguments, err := rootCommand.Find(strings.Fields(match[1]))
			if err != nil || command.HasSubCommands() && len(arguments) > 0 {
				t.Errorf("%s names the unknown command fogsum%s", filepath.Base(path), match[1])
			}
		}
	}
	if commandCount == 0 {
		t.Error("docs has no inline command, expected at least one")
	}
}
