"""Helpers for tests that run pg_dump and psql."""

import re

from harness import run_command


def run_psql(url, script):
    result = run_command("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", url, input=script)
    assert "WARNING" not in result.stderr
    return result.stdout


def run_pg_dump(url, *options):
    result = run_command("pg_dump", *options, url)
    assert not result.stderr
    return result.stdout


def normalize_dump(dump):
    """Returns the lines without the version and the random key, and each table's rows sorted."""
    dump = re.sub(r"(?s)(?<=FROM stdin;\n).*?(?=\\\.\n)",
                  lambda rows: "".join(sorted(rows[0].splitlines(keepends=True))), dump)
    return re.sub(r"(?m)^(\\(un)?restrict|-- Dumped from).*", "", dump).splitlines()
