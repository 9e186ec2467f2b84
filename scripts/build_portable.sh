#!/usr/bin/env bash
# Builds the program and libpairstore for glibc 2.34 and OpenSSL 3.0, which RHEL 9 has, into
# build/portable/pairstore-portable.tar.gz. See docs/deployment.md.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

TOOLCHAIN_PACKAGES=(
  sysroot_linux-64=2.34 gxx_linux-64=12 openssl=3.0 cli11=2.3 fmt=9 isa-l=2 libabseil=20220623
  libboost-headers=1.82 libgcrypt-devel=1 libnl=3 libprotobuf=3.21 liburing=2 mimalloc=3
  nlohmann_json=3.11 patchelf prometheus-cpp=1 spdlog=1.11 tomlplusplus=3.3 util-linux=2
  lz4-c=1.9 xxhash=0.8
)
output_directory=$PWD/build/portable
toolchain=$PAIRSTORE_CACHE_DIRECTORY/toolchain-$(sha256sum <<<"${TOOLCHAIN_PACKAGES[*]}" | cut -c 1-12)
root=$output_directory/root

mkdir -p "$PAIRSTORE_CACHE_DIRECTORY"
exec {lock_descriptor}>"$toolchain.lock"
flock "$lock_descriptor"
if [[ ! -f $toolchain/complete ]]; then
  if ! command -v micromamba >/dev/null; then
    echo "micromamba is not in PATH; install it to download the toolchain from conda-forge" >&2
    exit 1
  fi
  print_heading "Installing the toolchain in $toolchain"
  rm -rf "$toolchain"
  micromamba create --yes --quiet --prefix "$toolchain" --channel conda-forge "${TOOLCHAIN_PACKAGES[@]}"
  touch "$toolchain/complete"
fi
exec {lock_descriptor}>&-
# CMake would forget its options when the compiler changes.
[[ $(readlink "$output_directory/toolchain") == "$toolchain" ]] || rm -rf "$output_directory"
mkdir -p "$output_directory"
ln -sfn "$toolchain" "$output_directory/toolchain"

print_heading "Building $output_directory with $JOB_COUNT jobs"
export PKG_CONFIG_LIBDIR=$toolchain/lib/pkgconfig
configure_unity_tree "$output_directory" -DPAIRSTORE_BUILD_TESTS=OFF -DPAIRSTORE_IPSEC_MB=OFF \
  -DCMAKE_CXX_COMPILER="$toolchain/bin/x86_64-conda-linux-gnu-g++" \
  -DCMAKE_CXX_FLAGS="-isystem $toolchain/include" -DCMAKE_PREFIX_PATH="$toolchain" \
  -DCMAKE_IGNORE_PREFIX_PATH='/;/usr;/usr/local'
build_tree "$output_directory" pairstore pairstore_library

rm -rf "$root"
cmake --install "$output_directory" --prefix "$root/usr" --strip >/dev/null
program=$root/usr/bin/pairstore
library=$(realpath "$root/usr/lib/libpairstore.so")
# OpenSSL is not bundled, so that it gets the distribution's security updates.
mkdir "$root/usr/lib/pairstore"
LD_LIBRARY_PATH=$toolchain/lib ldd "$program" "$library" |
  awk -v toolchain="$toolchain" 'index($3, toolchain) == 1 && $1 !~ /^lib(ssl|crypto)\./ { print $3 }' |
  sort -u | xargs -d '\n' cp --dereference --target-directory "$root/usr/lib/pairstore"
"$toolchain/bin/patchelf" --set-rpath "\$ORIGIN/../lib/pairstore" "$program" "$library"
tar --create --gzip --owner=0 --group=0 --file "$output_directory/pairstore-portable.tar.gz" \
  --directory "$root" usr
echo "Wrote $output_directory/pairstore-portable.tar.gz"
