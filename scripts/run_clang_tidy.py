#!/usr/bin/python3
"""Runs clang-tidy on a build tree's translation units, except those that have passed unchanged.

Usage: run_clang_tidy.py BUILD_DIRECTORY CACHE_DIRECTORY JOB_COUNT [PART_OF_PATH...]

The cache has an empty file for each digest of a unit that has passed. A digest covers clang-tidy's
version and configuration, the compiler's arguments, and every file that the unit includes.
"""

import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLANG_TIDY = "clang-tidy-22"
REPOSITORY_ROOT = Path(__file__).resolve().parents[1]

Unit = dict[str, str]  # An entry of compile_commands.json.


def remove_root(data: bytes) -> bytes:
    """Let clones in different directories share the cache."""
    return data.replace(bytes(REPOSITORY_ROOT), b"")


@functools.cache
def compute_file_digest(path: Path) -> bytes:
    """Also cover each .clang-tidy above path, which sets the naming rules of a header."""
    configurations = [directory / ".clang-tidy" for directory in path.parents]
    contents = [bytes(path), path.read_bytes(),
                *(file.read_bytes() for file in configurations if file.exists())]
    return hashlib.sha256(remove_root(b"\0".join(contents))).digest()


def compute_unit_digest(unit: Unit, version: bytes) -> str:
    arguments = shlex.split(unit["command"])
    # -MG leaves the report of a missing header to clang-tidy.
    rule = subprocess.run([*arguments[:arguments.index("-o")], "-M", "-MG", unit["file"]],
                          cwd=unit["directory"], capture_output=True, text=True).stdout
    paths = [Path(unit["directory"], name) for name in shlex.split(rule.replace("\\\n", ""))[1:]]
    if not paths or not all(path.exists() for path in paths):
        return ""
    parts = [version, remove_root(unit["command"].encode()), *map(compute_file_digest, paths)]
    return hashlib.sha256(b"\0".join(parts)).hexdigest()


def check_unit(unit: Unit, build_directory: Path, cache_directory: Path, version: bytes) -> str:
    """Return "cached", "passed" or "failed"."""
    digest = compute_unit_digest(unit, version)
    if digest and (cache_directory / digest).exists():
        return "cached"
    result = subprocess.run([CLANG_TIDY, "-p", build_directory, "--quiet", unit["file"]],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(re.sub(r"(?m)^\d+ warnings? generated\.\n", "", result.stdout), end="", flush=True)
    if result.returncode != 0:
        return "failed"
    if digest:
        (cache_directory / digest).touch()
    return "passed"


def main() -> int:
    build_directory, cache_directory = map(Path, sys.argv[1:3])
    cache_directory.mkdir(parents=True, exist_ok=True)
    units: list[Unit] = json.loads((build_directory / "compile_commands.json").read_text())
    units = [unit for unit in units if any(part in unit["file"] for part in sys.argv[4:] or [""])]
    # A unity file has one line for each source file, so the largest units start first.
    units.sort(key=lambda unit: -os.path.getsize(unit["file"]) * ("/Unity/" in unit["file"]))
    check = functools.partial(check_unit, build_directory=build_directory,
                              cache_directory=cache_directory,
                              version=subprocess.check_output([CLANG_TIDY, "--version"]))
    with ThreadPoolExecutor(int(sys.argv[3])) as executor:
        results = list(executor.map(check, units))
    print("clang-tidy:", ", ".join(f"{results.count(result)} {result}"
                                   for result in ("cached", "passed", "failed")))
    return int("failed" in results)


if __name__ == "__main__":
    sys.exit(main())
