#!/usr/bin/env python3
"""Checks the relative links and anchors of Markdown files, and the paths of pages that other files name.

Arguments limit the check to those paths. Run it in the root of the repository.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ +(.*)", re.MULTILINE)
LINK = re.compile(r"\]\((?!\w+:)([^)\s]+)\)")
# A colon precedes the path of a page in an earlier commit.
PAGE_PATH = re.compile(r"(?<![\w:-])(?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?")


def read_markdown(path: Path) -> str:
    """Returns the text of `path` with empty lines in place of its code blocks."""
    return CODE_BLOCK.sub(lambda block: "\n" * block[0].count("\n"), path.read_text())


def list_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `path`."""
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in HEADING.findall(read_markdown(path))}


def find_broken_links(path: Path) -> Iterator[str]:
    is_markdown = path.suffix == ".md"
    text = CODE_SPAN.sub("", read_markdown(path)) if is_markdown else path.read_text(errors="replace")
    for line_number, line in enumerate(text.split("\n"), start=1):
        for link in (LINK if is_markdown else PAGE_PATH).findall(line):
            name, _, anchor = link.partition("#")
            target = (path.parent if is_markdown else Path()) / name if name else path
            if not target.exists():
                yield f"{path}:{line_number}: {link}: no such file"
            elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
                yield f"{path}:{line_number}: {link}: no such heading"


def main() -> int:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", "--", *sys.argv[1:]]
    paths = [Path(name) for name in subprocess.check_output(command, text=True).split("\0")]
    errors = [error for path in paths if path.is_file() for error in find_broken_links(path)]
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
