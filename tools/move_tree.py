#!/usr/bin/python3
"""Groups the directories of src/ and tests/, and renames identifiers that are metaphors. It runs once, on a clean tree
with no open branch, and deletes itself. Afterwards, rewrite "Source layout" in docs/architecture.md."""

import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
GROUPS = {
    "src/common": "core wire",
    "src/protection": "measurement protection:rule decision",
    "src/protocol": "timing authority control:orders replication",
    "src/node": "master substation",
    "src/platform": "runtime storage files config catalog adapters replacement",
    "src/operations": "admin history monitor page",
    "src/planning": "grid planner",
    "src/testbed": "record checker",
    "tests/common": "wire",
    "tests/protection": "protection:rule replay closed_loop emt",
    "tests/protocol": "timing authority replication spec",
    "tests/node": "area area_harness decision_thread",
    "tests/platform": "runtime storage config catalog adapters equipment",
    "tests/operations": "monitoring page",
    "tests/planning": "grid planner",
    "tests/testbed": "checker record elastic_clock feed launcher network power scenario simulation",
    "tests/apps": "end_to_end packaging",
}
MOVES = {f"{group.split('/')[0]}/{entry.split(':')[0]}": f"{group}/{entry.split(':')[-1]}"
         for group, entries in GROUPS.items() for entry in entries.split()}
MOVE_PATTERN = re.compile(r"(?<![\w-])(?<!build/)(?<!DIRECTORY \"/\.\./)(" + "|".join(MOVES) + r")(?![\w-])")

# Parts of identifiers, in snake case. Each also applies in camel case, and in file names.
PART_RENAMES = {
    "tenure": "leader_term", "nomination": "membership_proposal", "appointment": "membership_lease",
    "commitment": "watchdog_lease", "conflict_horizon": "conflict_bounds", "feasibility_judge": "feasibility_checker",
    "detour_sender": "relay_sender", "trip_obstacle": "refusal_reason", "move_log_aside": "quarantine_log",
    "answers_excused_until": "grace_period_end", "has_lost_namesake": "has_removed_duplicate",
}
WORD_RENAMES = {
    "Suspect": "FaultCandidate", "is_fit": "is_healthy", "is_fit_": "is_healthy_", "is_peer_fit": "is_peer_healthy",
    "was_fit": "was_healthy", "kUnfitTimeout": "kUnhealthyTimeout", "has_news_": "is_dirty_",
    "is_informed": "is_synchronized", "informed_incarnation_": "synchronized_incarnation_",
    "informed_monotonic_": "synchronized_monotonic_", "kMaxUninformedTime": "kMaxUnsynchronizedTime",
    "is_credible": "is_confirmed", "is_corroborated": "is_replicated", "corroborated_version_": "replicated_version_",
    "is_abstaining": "is_bidding_suspended", "abstaining_until_": "bidding_suspended_until_",
    "has_yielded": "has_stepped_down", "yielded_epoch_": "stepped_down_epoch_", "is_ct_doubtful": "is_ct_unreliable",
    "is_doubtful": "is_unreliable", "doubtful_count": "unreliable_count",
}
# Patterns that the general rules cannot find: file, old text, new text.
EDITS: list[tuple[str, str | re.Pattern[str], str]] = [
    ("tests/platform/storage/backup_test.cpp", '"monitoring/data', '"operations/monitoring/data'),
    ("tests/platform/storage/backup_test.cpp", '"planner/data', '"planning/planner/data'),
    ("tests/platform/storage/backup_test.cpp", '"end_to_end/data', '"apps/end_to_end/data'),
    ("tests/apps/packaging/systemd_units_test.sh", "/../../examples", "/../../../examples"),
    ("tests/layering/layering_test.py", re.compile(r"SANS_IO_MODULES = \{[^}]*\}"),
     'SANS_IO_GROUPS = {"common", "protection", "protocol", "node"}'),
    ("tests/layering/layering_test.py", '{"testbed", "record", "checker"}', '{"testbed"}'),
    ("tests/layering/layering_test.py", '("checker") & {"protection", "decision", "measurement"}',
     '("testbed/checker") & {"protection"}'),
    ("tests/layering/layering_test.py", "        for module in sorted(SANS_IO_MODULES):",
     '        modules = [name for name in MODULE_BY_LIBRARY.values() if name.split("/")[0] in SANS_IO_GROUPS]\n'
     "        self.assertGreaterEqual(len(modules), 11)\n        for module in sorted(modules):"),
    ("tests/layering/layering_test.py", "- SANS_IO_MODULES", "- SANS_IO_GROUPS"),
    ("tests/layering/layering_test.py", 'find_matches("runtime"', 'find_matches("platform/runtime"'),
]
CPP_TOKEN = re.compile(r"""//[^\n]*|R"(\w*)\(.*?\)\1"|"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\\n])'|\w+""", re.DOTALL)


def to_camel_case(name: str) -> str:
    return name.title().replace("_", "")


def rename_identifier(name: str) -> str:
    name = WORD_RENAMES.get(name, name)
    for old, new in PART_RENAMES.items():
        name = name.replace(old, new).replace(to_camel_case(old), to_camel_case(new))
    return name


def rename_in_prose(text: str) -> str:
    """Renames identifiers, and writes a renamed word as separate words."""
    def rename_word(match: re.Match[str]) -> str:
        word = match[0]
        is_plain_word = word.isalpha() and word.islower()
        return rename_identifier(word).replace("_", " ") if is_plain_word else rename_identifier(word)
    return re.sub(r"\ban (membership)", r"a \1", re.sub(r"(?<![/-])\b\w+\b(?![/-]|\.[a-z])", rename_word, text))


def rename_in_code(text: str) -> str:
    def rename_token(match: re.Match[str]) -> str:
        token = match[0]
        if token.startswith("//"):
            return rename_in_prose(token)
        return token if token[-1] in "\"'" else rename_identifier(token)
    return CPP_TOKEN.sub(rename_token, text)


def move_path(path: str) -> str:
    moved_path = Path(MOVE_PATTERN.sub(lambda match: MOVES[match[1]], path, count=1))
    return str(moved_path.with_name(rename_identifier(moved_path.name)) if path.endswith("pp") else moved_path)


def rewrite_text(path: str, text: str, new_paths: dict[str, str]) -> str:
    def rewrite_include(match: re.Match[str]) -> str:
        root = next((root for root in ("src/", "tests/") if root + match[1] in new_paths), None)
        return f'#include "{new_paths[root + match[1]].removeprefix(root)}"' if root else match[0]

    def rewrite_paths(part: str) -> str:
        part = MOVE_PATTERN.sub(lambda match: MOVES[match[1]], part)
        return re.sub(r"\b\w+\.[ch]pp\b", lambda match: rename_identifier(match[0]), part)

    if path.startswith("journal/"):
        return re.sub(r"\]\(\.\./[^)]*\)", lambda match: rewrite_paths(match[0]), text)
    text = rewrite_paths(re.sub(r'#include "([^"]+)"', rewrite_include, text))
    if path.endswith("pp"):
        return rename_in_code(text)
    if path == "tools/mutants.toml":
        return re.sub(r"\w+", lambda match: rename_identifier(match[0]), text)
    return text


def run_git(*arguments: str) -> str:
    return subprocess.run(["git", *arguments], check=True, capture_output=True, text=True).stdout


def move_files(new_paths: dict[str, str]) -> None:
    for path, new_path in new_paths.items():
        source, destination = Path(path), Path(new_path)
        destination.parent.mkdir(parents=True, exist_ok=True)
        if source.is_symlink():
            target = move_path(os.path.normpath(source.parent / source.readlink()))
            source.unlink()
            destination.symlink_to(os.path.relpath(target, destination.parent))
            continue
        if path != new_path:
            os.renames(source, destination)
        is_stored_data = "/data/" in path or "/corpus/" in path or path.endswith((".patch", ".png", "CHANGELOG.md"))
        if not is_stored_data and b"\0" not in (content := destination.read_bytes()):
            destination.write_bytes(rewrite_text(path, content.decode(), new_paths).encode())


def main() -> None:
    os.chdir(ROOT)
    run_git("rm", "--quiet", "--force", __file__)
    new_paths = {path: move_path(path) for path in run_git("ls-files", "-z").split("\0") if path}
    move_files(new_paths)
    for group in GROUPS:
        Path(group, "CMakeLists.txt").write_text("wabp_add_subdirectories(.)\n")
    for path, old, new in EDITS:
        text, count = re.subn(re.escape(old) if isinstance(old, str) else old, new, Path(path).read_text())
        if count == 0:
            print(f"{path} lacks {old!r}")
        Path(path).write_text(text)
    subprocess.run(["clang-format", "-i", *(path for path in new_paths.values() if path.endswith("pp"))], check=True)
    run_git("add", "--all")


if __name__ == "__main__":
    main()
