# shellcheck shell=bash
# Runs the commands of docs/api.md that import the public packages from another module.
checkout=$PWD
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
git clone --quiet "file://$checkout" "$directory/fogsum"
mkdir "$directory/program"
cd "$directory/program" || exit
go mod init program.example/program
install -D -m 644 -t device "$checkout/meter/example/main.go"
install -D -m 644 -t forecast "$checkout/client/example_test.go"
grep '^go mod ' "$checkout/docs/api.md" | bash -e
go vet ./...
go build -o device/device ./device
