# Shared by the scripts that check a real cluster with outside tools. They source it from the repository root.
#
# HERONFIELD_TOOL_DIRECTORY  where the tools are installed on first use

repository=$PWD
tools=${HERONFIELD_TOOL_DIRECTORY:-${XDG_CACHE_HOME:-$HOME/.cache}/heronfield-checks}
work_directory=$(mktemp -d)
process_ids=()
export PYTHONDONTWRITEBYTECODE=1 NO_PROXY=127.0.0.1

stop_processes() {
    for process_id in "${process_ids[@]}"; do
        kill "$process_id" 2>/dev/null || true
    done
    wait
    rm -rf "$work_directory"
}
trap stop_processes EXIT

# Installs the requirements file $1 and puts its programs on the PATH.
install_python_packages() {
    [[ -x $tools/venv/bin/pip ]] || python3 -m venv "$tools/venv"
    "$tools/venv/bin/pip" install --quiet --disable-pip-version-check -r "$1"
    PATH=$tools/venv/bin:$PATH
}

# Installs the conda-forge package $2 unless the program $1 is on the PATH.
install_program() {
    PATH=$PATH:$tools/$2/bin
    command -v "$1" >/dev/null || micromamba create -q -y -p "$tools/$2" -c conda-forge "$2"
}

# Installs the Debian package $2 unless the program $1 is on the PATH.
install_debian_package() {
    command -v "$1" >/dev/null && return
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "$2" >/dev/null
}

# Installs the committed product from a git URL into the directory $1.
install_from_git() {
    # With a shared target directory, Cargo would reuse the crates of an earlier commit.
    env -u CARGO_TARGET_DIR cargo install --quiet --locked --git "file://$repository" --root "$1" heronfield
}

# Builds release 0.4 into the directory $previous_release, unless it is there.
previous_release=$tools/release-6ef87c41
install_previous_release() {
    [[ -x $previous_release/bin/heronfield ]] ||
        env -u CARGO_TARGET_DIR cargo install --quiet --locked --git "file://$repository" --rev 6ef87c41 \
            --root "$previous_release" heronfield
}

# `cargo build` would select other features than the tests do, and so compile most crates again.
build_program() {
    cargo test --quiet --locked --workspace --test processes --no-run
    PATH=$(realpath "${CARGO_TARGET_DIR:-target}")/debug:$PATH
}

find_free_ports() {
    python3 "$repository/.ci/find_free_ports.py"
}

# Starts a cluster in the directory `net` with the options $@.
start_cluster() {
    heronfield cluster init net --base-port "$(find_free_ports)" "$@" >/dev/null
    heronfield cluster up net >cluster.log 2>&1 &
    process_ids+=($!)
    heronfield status --cluster net --wait-ready 60 >/dev/null || { cat cluster.log; return 1; }
}

# Writes a private key to $1 and its self-signed certificate for 127.0.0.1 to $2.
create_certificate() {
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=test \
        -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE -keyout "$1" -out "$2" 2>/dev/null
}

check_python_style() {
    ruff check --no-cache --select E,F,I,B,UP --config 'lint.isort.known-third-party=["gateway_client"]' "$@"
    ruff format --no-cache --check "$@"
}

lint_python_files() {
    check_python_style "$@"
    mypy --strict --scripts-are-modules --follow-imports=silent "$@"
}

run_checks() {
    for check in "$@"; do
        echo "== $check"
        "$check"
    done
}
