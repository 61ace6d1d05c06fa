# shellcheck shell=bash
# The stages of .ci/run. Stage `a-b` is the function `run_a_b`, and stage `a:x:y` is `run_a x y`.

binary=target/release/handoff

# A phase begins when the previous one has ended, so that no cluster competes with a compiler.
# Within a phase, the stages start in this order. The background stages run at the lowest priority
# from the end of the builds, and end before the last phase.
# shellcheck disable=SC2034
{
  build_stages=(
    build-tests build-release install lint-rust build-old:{0.6.0,0.5.0,6d5550b,0.4.0,0.3.0}
    lint-crate:{benchmarks/consensus-comparison,benchmarks/dkg-comparison,benchmarks/state-comparison,benchmarks/wan-forwarder,fuzz}
    build-planted-bugs build-known-bugs build-clients packages minio python-environment lint-python journal-index links
  )
  background_stages=(lint-shell planted-bugs)
  # The relayer's tests take as long as the Rust tests, and mostly wait.
  test_stages=(tests clients:relayer)
  network_stages=(
    clients:{deployment,unit,cluster} checker
    running-upgrade upgrade:0.5.0:{active,frozen,key_committed,switch,lagging}
    upgrade:0.4.0:{switch,lagging} upgrade:0.3.0:{key_committed,switch,lagging} upgrade:6d5550b:active
    openapi clients:lint lint-known-bugs simd s3
  )
  scale_stages=(scale known-bugs)
}

# Prints the build stages whose results the stage $1 uses.
list_prerequisites() {
  case $1 in
    planted-bugs) echo build-planted-bugs ;;
    lint-shell) echo packages ;;
    tests | simd) echo build-tests ;;
    s3) echo build-tests minio ;;
    clients:deployment) echo build-release build-clients packages ;;
    clients:*) echo build-release build-clients ;;
    openapi | scale) echo build-release ;;
    lint-known-bugs) echo build-known-bugs build-clients ;;
    known-bugs) echo build-known-bugs build-release build-clients build-old:0.5.0 packages minio ;;
    checker) echo build-release python-environment ;;
    running-upgrade) echo build-release build-old:0.6.0 ;;
    upgrade:*) echo build-release python-environment "build-old:$(cut -d : -f 2 <<<"$1")" ;;
  esac
}

run_packages() {
  type chromium nginx promtool shellcheck && return
  apt-get update -qq
  apt-get install -y -qq --no-install-recommends chromium nginx-light prometheus shellcheck
}

run_minio() {
  scripts/test-s3.sh --install
}

run_build_tests() {
  scripts/test.sh --no-run
}

run_build_release() {
  cargo build --locked --release
  if grep -aoFf <(cut -d ' ' -f 1 crates/simulator/planted_bugs/bugs.txt) "$binary"; then
    echo "error: $binary contains the name of a planted bug" >&2
    return 1
  fi
}

run_build_old() {
  scripts/build-release.sh "$1"
}

run_build_clients() {
  npm ci --ignore-scripts
  npm run build
}

run_build_planted_bugs() {
  crates/simulator/planted_bugs/run.sh --build
}

run_planted_bugs() {
  nice -n 19 crates/simulator/planted_bugs/run.sh
}

run_build_known_bugs() {
  known_bugs/build.sh
}

run_install() {
  scripts/test-install.sh --debug
}

run_lint_rust() {
  # Cargo locks its target directory, so sharing that of the tests would serialize the two stages.
  local -x CARGO_TARGET_DIR=target/lint
  local output
  cargo fmt --all --check
  cargo clippy --locked --workspace --all-targets -- -D warnings
  RUSTDOCFLAGS="-D warnings" cargo doc --locked --workspace --no-deps
  # Built alone, the product lacks the feature that exposes secret keys to tests.
  cargo check --locked --package handoff-cli
  cargo clippy --locked --package handoff-simulator --features memoize -- -D warnings --cfg planted_bugs
  output=$(cargo clippy --locked --package handoff-cli -- --cfg planted_bugs 2>&1) || true
  if [[ $output != *'is only for the simulator'* ]]; then
    printf '%s\nerror: expected handoff-cli to refuse --cfg planted_bugs\n' "$output" >&2
    return 1
  fi
}

run_lint_crate() {
  cargo fmt --manifest-path "$1/Cargo.toml" --check
  cargo clippy --locked --manifest-path "$1/Cargo.toml" --all-targets -- -D warnings
}

run_python_environment() {
  python3 -m venv checker/.venv
  checker/.venv/bin/pip install --quiet --requirement checker/requirements.txt
}

run_lint_shell() {
  git ls-files -z .ci/run '*.sh' | xargs -0 nice -n 19 shellcheck
}

# The stages `checker` and `openapi` lint their own code.
run_lint_python() {
  python3 -m venv target/lint-venv
  PATH=$PWD/target/lint-venv/bin:$PATH
  pip install --quiet --requirement checker/requirements.txt --requirement benchmarks/wan/requirements.txt
  cd benchmarks/wan || return
  ruff format --check
  ruff check
  mypy
}

run_lint_known_bugs() {
  PATH=$PWD/target/known-bugs/venv/bin:$PWD/node_modules/.bin:$PATH
  eslint known_bugs
  prettier --check known_bugs/*/*.mjs
  tsc --project known_bugs
  rustfmt --edition 2024 --check known_bugs/harness/*/src/main.rs
  cd known_bugs || return
  ruff format --check
  ruff check
  mypy
  python run.py --list
}

run_journal_index() {
  scripts/index-journal.sh --check
}

run_links() {
  scripts/check-links.py
}

run_tests() {
  scripts/test.sh
}

run_simd() {
  local filter='package(handoff-crypto) | package(handoff-ed25519)'
  HANDOFF_SIMD=off scripts/test.sh --test-threads 4 --filterset "$filter"
  HANDOFF_SIMD=off cargo test --locked --workspace --doc pvss
  if grep -q avx512ifma /proc/cpuinfo; then
    scripts/test.sh --test-threads 4 --run-ignored only --filterset "($filter) & kind(lib)"
  else
    echo "NOTE: this CPU lacks AVX-512 IFMA, so the IFMA backends were not tested"
  fi
}

run_s3() {
  scripts/test-s3.sh
}

run_clients() {
  scripts/test-clients.sh "$binary" "$1"
}

run_openapi() {
  scripts/test-openapi-client.sh "$binary"
}

run_checker() {
  checker/run.sh "$binary"
}

run_upgrade() {
  OLD_RELEASE=$1 scripts/test-upgrade.sh "$binary" 1 "$2"
}

run_running_upgrade() {
  target/release/handoff-bench run scenarios/small/upgrade.toml --report target/running-upgrade.json --directory "$TMPDIR" \
    --node-program target/release-0.6.0/source/target/debug/handoff --upgrade-program "$binary"
}

run_scale() {
  if (($(nproc) < 32)); then
    echo "NOTE: the 150 processes did not run, because they need 32 cores and this machine has $(nproc)"
    return
  fi
  target/release/handoff-bench run scenarios/correctness.toml --report target/correctness.json --directory "$TMPDIR"
}

run_known_bugs() {
  if ((EUID != 0 || $(nproc) < 16)) || ! unshare --net --pid --fork --mount-proc true; then
    echo "NOTE: the known bugs did not run, because they need root, namespaces and 16 cores"
    return
  fi
  { apt-get update -qq && apt-get install -y -qq --no-install-recommends bindfs iproute2 libfaketime nftables strace; } ||
    echo "NOTE: the installation of packages failed, so the set-up of the known bugs that use them can fail"
  target/known-bugs/venv/bin/python known_bugs/run.py --jobs $(($(nproc) / 3)) --timeout-s 400 --total-timeout-s 690 \
    --exclude account_query_fails_without_merged_indexes
}
