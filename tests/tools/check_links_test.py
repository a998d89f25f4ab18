"""Tests tools/check_links.py on pages in a temporary directory."""

import os
import tempfile
import unittest
from pathlib import Path

from check_links import find_broken_links

# A literal path of a page would be a broken link in this file.
PAGE_PATH = Path("docs") / "guide.md"


def check_text(path: Path, text: str) -> list[str]:
    path.write_text(text)
    return list(find_broken_links(path))


class CheckLinksTest(unittest.TestCase):
    def setUp(self) -> None:
        self.addCleanup(os.chdir, Path.cwd())
        os.chdir(self.enterContext(tempfile.TemporaryDirectory()))
        PAGE_PATH.parent.mkdir()
        PAGE_PATH.write_text("# Guide\n\n## Backup, and `restore`\n\n```sh\n# Comment\n```\n")

    def test_links_are_relative_to_their_page(self) -> None:
        page = PAGE_PATH.with_name("index.md")
        self.assertEqual(check_text(page, f"# Top\n[a](guide.md#backup-and-restore) [b](#top) [c]({PAGE_PATH})\n"),
                         [f"{page}:2: {PAGE_PATH}: no such file"])

    def test_comment_in_a_code_block_is_no_heading(self) -> None:
        self.assertEqual(check_text(Path("README.md"), f"[a]({PAGE_PATH}#comment)\n"),
                         [f"README.md:1: {PAGE_PATH}#comment: no such heading"])

    def test_code_and_urls_are_skipped_and_keep_their_lines(self) -> None:
        text = "```\n[a](a.md)\n```\n`[b](b.md)` [c](https://example.org/c.md)\n[d](d.md)\n"
        self.assertEqual(check_text(Path("README.md"), text), ["README.md:5: d.md: no such file"])

    def test_source_file_names_pages_from_the_root_or_in_a_commit(self) -> None:
        missing_page = PAGE_PATH.with_name("missing.md")
        text = f"// See {PAGE_PATH}#guide.\n// See 0123abc:{missing_page}.\n// See {missing_page}.\n"
        self.assertEqual(check_text(PAGE_PATH.with_name("main.cpp"), text),
                         [f"docs/main.cpp:3: {missing_page}: no such file"])


if __name__ == "__main__":
    unittest.main()
