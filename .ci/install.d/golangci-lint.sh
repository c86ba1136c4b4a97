# shellcheck shell=bash
golangci_lint_version=2.15.0
if [[ $(golangci-lint version --short 2>/dev/null) != "$golangci_lint_version" ]]; then
  install_go_program "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$golangci_lint_version"
fi
