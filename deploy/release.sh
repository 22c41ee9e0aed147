#!/usr/bin/env bash
# Builds release archives and Debian packages, with hls.js embedded, into dist/ or the given
# directory. Needs go, npm and dpkg-deb. ARCHITECTURES selects the targets.
set -euo pipefail
umask 022

output_directory=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"
export CGO_ENABLED=0 GOOS=linux
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH
documents=(README.md KNOWN_ISSUES.md CHANGELOG.md LICENSE api/openapi.yaml docs journal scenarios deploy/systemd deploy/nginx deploy/monitoring
  test/README.md internal/README.md internal/format/FORMAT.md internal/fragment/FORMAT.md internal/metadata/FORMAT.md internal/storage/FORMAT.md)

print_third_party_licenses() {
  printf '== hls.js\n\n%s\n\n' "$(cat internal/gateway/console/node_modules/hls.js/LICENSE)"
  { echo "go $(go env GOROOT)"; go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/vodstore; } | sort -u |
    while read -r module directory; do
      printf '== %s\n\n' "$module"
      find "$directory" -maxdepth 1 -type f -iregex '.*/\(licen[cs]e\|unlicense\|copying\|notice\)[^/]*' -print0 | sort -z | xargs -0r cat | grep -a '' ||
        { echo "module $module has no license file in $directory" >&2; exit 1; }
      echo
    done
}

build_archive() { # tree name
  tar --create --gzip --sort=name --owner=0 --group=0 --mtime="@$SOURCE_DATE_EPOCH" \
    --transform "s,^\.,$2," --directory "$1" --file "$output_directory/$2.tar.gz" .
}

build_package() { # tree version architecture
  local root=$staging_directory/debian-$3 version=${2//-/\~}
  install -D "$1/vodstore" "$root/usr/bin/vodstore"
  install -D -m 644 deploy/systemd/vodstore@.service -t "$root/usr/lib/systemd/system"
  install -D -m 644 deploy/systemd/vodstore.sysusers "$root/usr/lib/sysusers.d/vodstore.conf"
  install -D -m 644 deploy/systemd/*.env -t "$root/etc/vodstore"
  install -D -m 644 <(GOOS='' go run ./cmd/vodstore completion bash) "$root/usr/share/bash-completion/completions/vodstore"
  install -D -m 644 "$1/LICENSE" "$root/usr/share/doc/vodstore/copyright"
  cp -r --parents "${documents[@]}" "$root/usr/share/doc/vodstore"
  cp "$1/THIRD_PARTY_LICENSES" "$root/usr/share/doc/vodstore"
  install -D deploy/debian/postinst -t "$root/DEBIAN"
  (cd "$root" && printf '/%s\n' etc/vodstore/*) >"$root/DEBIAN/conffiles"
  sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$3/" deploy/debian/control >"$root/DEBIAN/control"
  dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/vodstore_${version}_$3.deb"
}

(cd internal/gateway/console && npm ci --omit=dev --ignore-scripts && npm run embed)
for architecture in ${ARCHITECTURES:-amd64 arm64}; do
  tree=$staging_directory/$architecture
  GOARCH=$architecture go build -buildvcs=true -trimpath -ldflags='-s -w' -o "$tree/vodstore" ./cmd/vodstore
  version=$(go version -m "$tree/vodstore" | awk '$1 == "mod" { print substr($3, 2) }')
  cp -r --parents "${documents[@]}" "$tree"
  print_third_party_licenses >"$tree/THIRD_PARTY_LICENSES"
  build_archive "$tree" "vodstore_${version}_linux_$architecture"
  build_package "$tree" "$version" "$architecture"
done
(cd "$output_directory" && sha256sum vodstore_* | tee SHA256SUMS)
