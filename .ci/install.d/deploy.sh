# shellcheck shell=bash
install_debian_packages shellcheck systemd file

# extract_debian_programs PACKAGE PROGRAM... copies programs out of a package
# whose installation would start a server or register binary formats.
extract_debian_programs() {
  local directory program
  if command -v "$2" >/dev/null; then return; fi
  directory=$(mktemp -d)
  update_debian_index
  (cd "$directory" && apt-get download -qq "$1" && dpkg-deb --extract ./*.deb .)
  for program in "${@:2}"; do cp "$directory/usr/bin/$program" "$CI_TOOLS/bin/"; done
  rm -r "$directory"
}
extract_debian_programs prometheus promtool
extract_debian_programs qemu-user-static qemu-aarch64-static qemu-arm-static
