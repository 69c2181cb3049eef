#!/bin/sh
# Usage: install-etcd.sh DIRECTORY
# Installs DIRECTORY/bin/etcd from Debian's package or from conda-forge. Needs no root and writes nowhere else.
set -eu
mkdir -p "$1/bin"
directory=$(cd "$1" && pwd)

install_from_apt() {
    # Private package lists, because the system's may be absent or out of date.
    mkdir -p "$directory/apt/lists/partial" "$directory/apt/cache" &&
        cd "$directory/apt" &&
        set -- -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)" &&
        apt-get "$@" update &&
        apt-get "$@" download etcd-server &&
        dpkg-deb --extract etcd-server_*.deb package &&
        package/usr/bin/etcd --version | grep -q '^etcd Version: 3\.[45]\.' &&
        mv package/usr/bin/etcd "$directory/bin/etcd"
}

install_from_conda_forge() {
    MAMBA_ROOT_PREFIX="$directory/conda-root" CONDA_PKGS_DIRS="$directory/conda-root/pkgs" \
        "$1" create --yes --quiet --prefix "$directory/conda" --override-channels --channel conda-forge 'etcd>=3.4,<3.6' &&
        cp "$directory/conda/bin/etcd" "$directory/bin/etcd"
}

if command -v apt-get >/dev/null; then
    (install_from_apt) || true
fi
for installer in micromamba mamba conda; do
    if [ ! -x "$directory/bin/etcd" ] && command -v "$installer" >/dev/null; then
        install_from_conda_forge "$installer" || true
    fi
done
rm -rf "$directory/apt" "$directory/conda" "$directory/conda-root"

if [ ! -x "$directory/bin/etcd" ]; then
    echo "error: cannot install etcd with apt-get, micromamba, mamba or conda; put etcd 3.4 or 3.5 on PATH" >&2
    exit 1
fi
"$directory/bin/etcd" --version | head -n 1
