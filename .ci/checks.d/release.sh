# shellcheck shell=bash
# Builds a release, and runs the demo outside the checkout with the program
# installed from the Debian package and from a git URL.
checkout=$PWD
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
deploy/build-release "$directory/release"
cd "$directory" || exit

for program in release/fogsum{,-authority}-linux-{amd64,arm64,armv7}; do
  file "$program" | grep 'statically linked'
done
qemu-aarch64-static release/fogsum-linux-arm64 authority init arm64-authority --trial
qemu-arm-static release/fogsum-linux-armv7 authority init armv7-authority --trial
qemu-arm-static release/fogsum-authority-linux-armv7 log arm64-authority

mkdir -p root/var/lib/dpkg
dpkg_options=(--root="$PWD/root" --log=dpkg.log "--force-not-root,script-chrootless,bad-path")
dpkg "${dpkg_options[@]}" --install release/fogsum_*_"$(dpkg --print-architecture)".deb
install -D /bin/rm root/bin/rm # The only other program that a unit runs.
unit_errors=$(systemd-analyze verify --root="$PWD/root" --man=no --recursive-errors=no root/usr/lib/systemd/system/* 2>&1) || unit_errors+=" (failed)"
[[ -z $unit_errors ]] || { echo "$unit_errors" >&2; exit 1; }
root/usr/bin/fogsum demo
dpkg "${dpkg_options[@]}" --purge fogsum

git clone --quiet "file://$checkout" clone
CGO_ENABLED=0 GOBIN=$PWD/bin go install -C clone -buildvcs=true -trimpath ./cmd/fogsum
rm -rf clone
bin/fogsum --version | grep '^fogsum version v'
bin/fogsum demo
