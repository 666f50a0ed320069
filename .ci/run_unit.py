"""Runs a unit's ExecStart under its restrictions, without systemd.

Usage: unshare --mount python3 run_unit.py UNIT_FILE [COMMAND...]

COMMAND replaces ExecStart. A directive that this script does not know is an error, so
that no new restriction goes untested.
"""

import ctypes
import os
import platform
import pwd
import resource
import shlex
import socket
import struct
import subprocess
import sys
from pathlib import Path

# These concern only the supervisor.
IGNORED_DIRECTIVES = (
    "Type TimeoutStartSec TimeoutStopSec Restart RestartSec "
    "RestartPreventExitStatus ExecReload"
).split()
SOCKET_SYSCALLS = {"x86_64": 41, "aarch64": 198}
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS = 22, 38


def read_service(path: str) -> dict[str, str]:
    text = (
        Path(path)
        .read_text()
        .replace("\\\n", " ")
        .split("[Service]")[1]
        .split("\n[")[0]
    )
    service: dict[str, str] = {}
    for line in text.splitlines():
        if line and not line.startswith("#"):
            name, value = line.split("=", 1)
            service[name] = f"{service.get(name, '')} {value}".strip()
    return service


def run_mount(*arguments: str) -> None:
    subprocess.run(["mount", "--no-mtab", *arguments], check=True)


def restrict_files(service: dict[str, str], user: pwd.struct_passwd) -> None:
    writable_paths = service.pop("ReadWritePaths", "").split()
    mode = int(service.pop("StateDirectoryMode", "0755"), 8)
    for kind, parent in (("State", "/var/lib"), ("Runtime", "/run")):
        if name := service.pop(f"{kind}Directory", None):
            path = os.environ[f"{kind.upper()}_DIRECTORY"] = f"{parent}/{name}"
            os.makedirs(path, mode, exist_ok=True)
            os.chown(path, user.pw_uid, user.pw_gid)
            writable_paths.append(path)
    assert service.pop("ProtectSystem") == "strict"
    for path in writable_paths:
        run_mount("--bind", path, path)
    mount_points = {line.split()[4] for line in Path("/proc/self/mountinfo").open()}
    for path in sorted(mount_points - set(writable_paths)):
        if os.path.exists(path) and path.split("/")[1] not in ("dev", "proc", "sys"):
            run_mount("-o", "remount,bind,ro", path)
    for directive, paths, options in (
        ("PrivateTmp", ("/tmp", "/var/tmp"), "mode=1777"),
        ("ProtectHome", ("/home", "/root"), "ro,mode=000"),
        ("PrivateDevices", ("/dev",), "mode=755"),
    ):
        if service.pop(directive, "false") == "true":
            for path in filter(os.path.isdir, paths):
                run_mount("-t", "tmpfs", "-o", options, "tmpfs", path)
    os.umask(0)
    for name, minor in (("null", 3), ("zero", 5), ("random", 8), ("urandom", 9)):
        if not os.path.exists(f"/dev/{name}"):
            os.mknod(f"/dev/{name}", 0o20666, os.makedev(1, minor))


def restrict_address_families(names: list[str]) -> None:
    """Installs a seccomp filter under which `socket` fails for every other family."""
    load, jump_if_equal, finish, allow, unsupported = (
        0x20,
        0x15,
        0x06,
        0x7FFF0000,
        0x50061,
    )
    count = len(names)
    instructions = [
        (load, 0, 0, 0),
        (jump_if_equal, 0, count + 2, SOCKET_SYSCALLS[platform.machine()]),
        (load, 0, 0, 16),
        *(
            (jump_if_equal, count - index, 0, getattr(socket, name))
            for index, name in enumerate(names)
        ),
        (finish, 0, 0, unsupported),
        (finish, 0, 0, allow),
    ]
    code = ctypes.create_string_buffer(
        b"".join(struct.pack("HBBI", *row) for row in instructions)
    )
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, 2, program, 0, 0) == 0


def run_unit(path: str, command: list[str]) -> None:
    service = read_service(path)
    os.environ.clear()
    os.environ["PATH"] = "/usr/local/bin:/usr/bin:/bin"
    environment_file = Path(service.pop("EnvironmentFile", "").removeprefix("-"))
    if environment_file.is_file():
        for word in shlex.split(environment_file.read_text()):
            name, value = word.split("=", 1)
            os.environ[name] = value
    user = pwd.getpwnam(service.pop("User"))
    restrict_files(service, user)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    file_limit = min(int(service.pop("LimitNOFILE")), hard_limit)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    os.umask(int(service.pop("UMask"), 8))
    os.chdir("/")
    os.setgroups([])
    os.setgid(user.pw_gid)
    os.setuid(user.pw_uid)
    assert service.pop("NoNewPrivileges") == "true"
    assert ctypes.CDLL(None).prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
    restrict_address_families(service.pop("RestrictAddressFamilies").split())
    command_line = service.pop("ExecStart")
    unknown_directives = set(service) - set(IGNORED_DIRECTIVES)
    assert not unknown_directives, f"run_unit.py does not apply {unknown_directives}"
    command = command or ["sh", "-c", f"exec {command_line}"]
    # `os.execvp` would import a module, which the restrictions may hide.
    os.execv("/usr/bin/env", ["env", *command])


if __name__ == "__main__":
    run_unit(sys.argv[1], sys.argv[2:])
