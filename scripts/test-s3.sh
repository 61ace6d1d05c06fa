#!/usr/bin/env bash
# Tests nodes against MinIO servers on loopback. Arguments go to `cargo nextest run`.
# The script uses `minio` from PATH, or else installs conda-forge's under target/ with micromamba.
# With --install, it only installs the server.
set -euo pipefail
cd "$(dirname "$0")/.."

PATH=$PATH:$PWD/target/minio/bin
if ! type minio &>/dev/null; then
  if ! type micromamba &>/dev/null; then
    echo "error: put minio on PATH, or micromamba, which installs it from conda-forge" >&2
    exit 1
  fi
  micromamba create --yes --quiet --prefix "$PWD/target/minio" --override-channels --channel conda-forge minio-server
fi
[[ ${1:-} != --install ]] || exit 0

# The nodes get only these credentials, which are those of the test's own servers.
unset "${!AWS_@}"
export AWS_ACCESS_KEY_ID=test-access-key AWS_SECRET_ACCESS_KEY=test-secret-key NO_PROXY='*'
HANDOFF_TEST_MINIO=$(type -p minio) scripts/test.sh --run-ignored only --filterset 'test(/^stores::s3::/)' "$@"
