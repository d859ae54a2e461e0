"""The layering of the source directories, and the links of the documentation."""

import graphlib
import re
from pathlib import Path

from harness import REPOSITORY


def test_sibling_directories_depend_on_each_other_in_one_direction_only():
    graph = graphlib.TopologicalSorter()
    root = REPOSITORY / "src"
    for path in [*root.rglob("*.cc"), *root.rglob("*.h")]:
        for header in re.findall(r'#include "(.+)"', path.read_text()):
            ancestors = zip(path.relative_to(root).parents[::-1], Path(header).parents[::-1])
            if siblings := next((pair for pair in ancestors if pair[0] != pair[1]), None):
                graph.add(*siblings)
    order = list(graph.static_order())  # A CycleError names the directories.
    assert order.index(Path("common")) < order.index(Path("cli"))


def list_anchors(page):
    headings = re.findall(r"^#+ (.+)$", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_documentation_links_lead_to_existing_files_and_headings():
    broken_links = []
    for page in [REPOSITORY / "README.md", *REPOSITORY.glob("docs/*.md")]:
        for path, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append((page.name, path, anchor))
    assert broken_links == []
