"""docs/cli.md and --help name the same commands and flags."""

import re

from conftest import ROOT

REFERENCE = (ROOT / "docs" / "cli.md").read_text()


def flags_in(text):
    return set(re.findall(r"(?<![\w-])--[a-z][a-z-]*", text))


def test_the_reference_has_every_command_and_flag_and_no_others(lastin):
    overall = lastin.run("--help").stdout
    commands = re.findall(r"^  ([a-z]+) ", overall.split("Subcommands:")[1], re.MULTILINE)
    assert sorted(commands) == sorted(re.findall(r"^### (\w+)$", REFERENCE, re.MULTILINE))
    helps = [lastin.run(command, "--help").stdout for command in commands]
    assert flags_in(overall + "".join(helps)) == flags_in(re.sub(r".*corrin\.py.*", "", REFERENCE))
