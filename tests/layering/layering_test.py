"""Checks the dependency rules of docs/internals/architecture.md against the includes and CMake targets in src/."""

import re
import unittest
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
SANS_IO_GROUPS = {"common", "protection", "protocol", "node"}
IO_PATTERN = (r"#include <(?:sys/|net|arpa/|spdlog/|unistd|fcntl|poll|fstream|iostream|cstdio|thread|fmt/os).*"
              r"|_clock::now|clock_gettime|random_device")
MODULE_BY_LIBRARY = {library: str(path.parent.relative_to(SOURCE_DIRECTORY))
                     for path in SOURCE_DIRECTORY.rglob("CMakeLists.txt")
                     for library in re.findall(r"wabp_add_library\((\w+)", path.read_text())}


def find_module(directory: Path) -> str:
    """A directory without a CMakeLists.txt belongs to its parent's target."""
    owner = next(path for path in (directory, *directory.parents) if (path / "CMakeLists.txt").exists())
    return str(owner.relative_to(SOURCE_DIRECTORY))


def find_matches(module: str, file_glob: str, pattern: str) -> set[str]:
    paths = [path for path in (SOURCE_DIRECTORY / module).rglob(file_glob) if find_module(path.parent) == module]
    assert paths, f"module {module} has no file matching {file_glob}"
    return {match for path in paths for match in re.findall(pattern, path.read_text())}


def find_direct_dependencies(module: str) -> set[str]:
    libraries = find_matches(module, "CMakeLists.txt", r"\bwabp_(\w+)") & MODULE_BY_LIBRARY.keys()
    directories = find_matches(module, "*.?pp", r'#include "(.+)/\w+\.hpp"')
    included_modules = {find_module(SOURCE_DIRECTORY / name) for name in directories}
    return included_modules | {MODULE_BY_LIBRARY[name] for name in libraries}


def find_dependencies(root_module: str) -> set[str]:
    """Returns the top-level directories that `root_module` includes or links, directly or transitively."""
    modules = [root_module]
    for module in modules:
        modules.extend(find_direct_dependencies(module) - set(modules))
    return {module.split("/")[0] for module in modules}


class LayeringTest(unittest.TestCase):
    def test_daemons_do_not_depend_on_the_testbed(self) -> None:
        for daemon in ("apps/master", "apps/substation"):
            with self.subTest(daemon):
                self.assertEqual(find_dependencies(daemon) & {"testbed"}, set())

    def test_checker_does_not_depend_on_the_fault_rule(self) -> None:
        self.assertEqual(find_dependencies("testbed/checker") & {"protection"}, set())

    def test_state_machines_do_no_io(self) -> None:
        modules = [name for name in MODULE_BY_LIBRARY.values() if name.split("/")[0] in SANS_IO_GROUPS]
        self.assertGreaterEqual(len(modules), 11)
        for module in sorted(modules):
            with self.subTest(module):
                self.assertEqual(find_dependencies(module) - SANS_IO_GROUPS, set())
                self.assertEqual(find_matches(module, "*.?pp", IO_PATTERN), set())

    def test_transitive_dependencies_and_io_are_detected(self) -> None:
        self.assertLessEqual({"testbed", "protection"}, find_dependencies("apps/cli/simulation"))
        self.assertIn("clock_gettime", find_matches("platform/runtime", "*.?pp", IO_PATTERN))


if __name__ == "__main__":
    unittest.main()
