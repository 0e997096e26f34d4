"""Runs clang-tidy on sources. Usage: run_clang_tidy.py BUILD_DIRECTORY JOB_COUNT FILE...

clang-tidy spends most of its time in library headers, so sources that have the same flags are
checked together in one translation unit. A batch that fails is checked again file by file.
"""

import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

MAX_BATCH_SIZE = 10
# The name that a line declares at namespace scope, unless it is qualified.
DECLARATION = re.compile(r"^(?!TEST|INSTANTIATE|namespace|//|#)(?:class |struct |enum class |"
                         r"\w[^(\n]*?[ *&])(\w+)(?:\(| =|\{| \{| :| final|;)", re.MULTILINE)


@dataclass
class Batch:
    flags: str
    files: list[str] = field(default_factory=list)
    names: set[str] = field(default_factory=set)


def group_sources(build_directory: Path, files: list[str]) -> list[Batch]:
    """Return batches in which no two files declare the same name."""
    commands = json.loads((build_directory / "compile_commands.json").read_text())
    flags_by_file = {entry["file"]: entry["command"].partition(" -o ")[0] for entry in commands}
    batches: list[Batch] = []
    for file in files:
        flags = flags_by_file.get(str(Path(file).absolute()), file)
        names = set(DECLARATION.findall(Path(file).read_text()))
        candidates = [batch for batch in batches if batch.flags == flags
                      and len(batch.files) < MAX_BATCH_SIZE and batch.names.isdisjoint(names)]
        if not candidates:
            candidates = [Batch(flags)]
            batches += candidates
        candidates[0].files.append(file)
        candidates[0].names |= names
    return sorted(batches, key=lambda batch: -len(batch.files))


def run_clang_tidy(build_directory: Path, files: list[str]) -> subprocess.CompletedProcess[str]:
    includes = [f"--extra-arg=-include{Path(file).absolute()}" for file in files[1:]]
    return subprocess.run(["clang-tidy-19", "-p", build_directory, "--quiet", *includes, files[0]],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def main() -> None:
    build_directory, job_count, files = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
    batches = [batch.files for batch in group_sources(build_directory, files)]
    failures = []
    with ThreadPoolExecutor(job_count) as executor:
        while batches:
            results = executor.map(lambda batch: run_clang_tidy(build_directory, batch), batches)
            failed = [pair for pair in zip(batches, results) if pair[1].returncode != 0]
            failures += [result.stdout for batch, result in failed if len(batch) == 1]
            batches = [[file] for batch, _ in failed if len(batch) > 1 for file in batch]
    print("".join(failures), end="")
    sys.exit(1 if failures else 0)


main()
