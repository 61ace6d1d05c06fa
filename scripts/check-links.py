#!/usr/bin/env python3
"""Checks that each relative link of the repository names an existing file and heading.

It checks the links of Markdown files, and paths such as `docs/glossary.md#glossary` in all other
files: comments, messages and the runbook links of alerts.
"""

import functools
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?!\w+:)([^)\s]+)\)")
MANUAL_PATH = re.compile(r"\bdocs/[\w/-]+\.md(?:#[\w-]+)?")


@functools.cache
def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    counts = Counter(
        re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
        for heading in HEADING.findall(CODE_BLOCK.sub("", page.read_text()))
    )
    return {
        f"{anchor}-{index}" if index else anchor
        for anchor, count in counts.items()
        for index in range(count)
    }


def find_errors(source: Path) -> Iterator[str]:
    """Yields one message for each broken link in the file `source`."""
    text = source.read_text(errors="replace")
    if source.suffix == ".md":
        base_directory = source.parent
        links = RELATIVE_LINK.findall(CODE_SPAN.sub("", CODE_BLOCK.sub("", text)))
    else:
        base_directory = ROOT
        links = MANUAL_PATH.findall(text)
    for link in links:
        path, _, anchor = link.partition("#")
        target = base_directory / path if path else source
        if not target.exists():
            yield f"{link}: the file does not exist"
        elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
            yield f"{link}: the page has no such heading"


def main() -> int:
    names = subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines()
    errors = [f"{name}: {error}" for name in names for error in find_errors(ROOT / name)]
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
