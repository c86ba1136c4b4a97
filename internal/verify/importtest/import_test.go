package importtest

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

const repositoryRoot = "../../.."

// rule is one of depguard's, in lax mode: the longest matching prefix decides.
type rule struct {
	Files, Allow []string
	Deny         []struct{ Pkg string }
}

func (r rule) isDenied(importPath string) bool {
	matches := func(prefix string) bool { return strings.HasPrefix(importPath+"$", prefix) }
	for _, denied := range r.Deny {
		if matches(denied.Pkg) && !slices.ContainsFunc(r.Allow, func(allowed string) bool {
			return matches(allowed) && len(allowed) > len(denied.Pkg)
		}) {
			return true
		}
	}
	return false
}

func (r rule) appliesTo(importPath string) (applies bool) {
	directory := strings.Replace(importPath, "fogsum.example/fogsum", "${base-path}", 1) + "/"
	for _, pattern := range r.Files {
		prefix, isExclusion := strings.CutPrefix(strings.TrimSuffix(pattern, "**"), "!")
		if strings.HasPrefix(directory, prefix) {
			applies = !isExclusion
		}
	}
	return applies
}

// The linter applies its rules to direct imports only.
func TestLinterRulesHoldForTransitiveImports(t *testing.T) {
	var file struct {
		Linters struct {
			Settings struct {
				Depguard struct{ Rules map[string]rule }
			}
		}
	}
	schemetest.Must(0, yaml.Unmarshal(schemetest.Must(os.ReadFile(repositoryRoot+"/.golangci.yml")), &file))
	rules := file.Linters.Settings.Depguard.Rules
	if authority := rules["authority"]; !authority.isDenied("net") || authority.isDenied("net/netip") {
		t.Fatal("the authority's rule does not deny exactly the packages that open sockets")
	}
	listing := schemetest.Must(exec.Command("go", "list", "-C", repositoryRoot, "-f",
		`{{.ImportPath}} {{join .Deps " "}}`, "./...").Output())
	for name, rule := range rules {
		packageCount := 0
		for line := range strings.Lines(string(listing)) {
			paths := strings.Fields(line)
			if !rule.appliesTo(paths[0]) {
				continue
			}
			packageCount++
			if index := slices.IndexFunc(paths[1:], rule.isDenied); index >= 0 {
				t.Errorf("%s depends on %s, which rule %q denies", paths[0], paths[1+index], name)
			}
		}
		if packageCount == 0 {
			t.Errorf("rule %q applies to no package", name)
		}
	}
}

// Package fmt imports os, so no rule for transitive imports can deny it.
func TestNoPackageOfTheMeterStateMachineImportsTheFileSystem(t *testing.T) {
	listing := string(schemetest.Must(exec.Command("go", "list", "-C", repositoryRoot, "-deps", "-f",
		`{{if and .Module .Module.Main}}{{.ImportPath}} {{join .Imports " "}}{{end}}`,
		"./meter/internal/...").Output()))
	if !strings.Contains(listing, "/internal/protocol/wire ") {
		t.Fatalf("the listing lacks package wire:\n%s", listing)
	}
	for line := range strings.Lines(listing) {
		paths := strings.Fields(line)
		for _, denied := range []string{"os", "os/exec", "io/fs", "path/filepath", "syscall"} {
			if slices.Contains(paths[1:], denied) {
				t.Errorf("%s imports %s", paths[0], denied)
			}
		}
	}
}
