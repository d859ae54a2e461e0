"""Regular expressions whose capture groups RE2 would fill otherwise than PostgreSQL."""

from random import Random

import psycopg
import pytest

from sql_outcomes import get_outcome


def test_captures_beside_alternatives_are_refused(module_cluster):
    # PostgreSQL gives {ab,c}; RE2 gives {a,bc}.
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="alternatives"):
        module_cluster.query("SELECT regexp_match('abc', '(a|ab)(bc|c)')")
    assert module_cluster.query("SELECT 'abc' ~ '(a|ab)(bc|c)', regexp_match('abc', '(a)(b*)'), "
                                "regexp_replace('abc', 'a|ab', '-')") == [(True, ["a", "b"], "-c")]


def generate_pattern(random, depth):
    parts = []
    for _ in range(random.randint(1, 3)):
        if depth > 0 and random.random() < 0.55:
            parts.append(f"({random.choice(['', '', '?:'])}{generate_pattern(random, depth - 1)})"
                         f"{random.choice(['', '?', '?', '{0,1}'])}")
        elif random.random() < 0.05:
            parts.append(random.choice(["^", "$"]))
        else:
            parts.append(random.choice(["a", "a", "b", ".", "[bé]"]) +
                         random.choice(["", "", "?", "*", "+", "{0,2}"]))
    return "".join(parts)


def test_optional_groups_capture_as_in_postgres(module_cluster, postgres_url):
    random = Random(1)
    patterns = ["((ab*a{0,2})?(?:aab?.+)?).*", "a?(?:ab)?(b?)", r"(\w+(\y\W)?)(.*)",
                "(?i)(A?(AB)?)(b?)", *(generate_pattern(random, 2) for _ in range(600))]
    with module_cluster.connect() as kintsugi, psycopg.connect(postgres_url) as postgres:
        for index, pattern in enumerate(patterns):
            texts = ["aabc", "ab"] + ["".join(random.choices("aaabbé", k=random.randint(0, 7)))
                                      for _ in range(12 if index > 3 else 0)]
            query = (f"SELECT t, regexp_match(t, '{pattern}'), substring(t, '{pattern}'), "
                     rf"regexp_replace(t, '{pattern}', '<\1|\2>', 'g') "
                     f"FROM unnest(ARRAY{texts}) t")
            assert get_outcome(kintsugi, query) == get_outcome(postgres, query), query


@pytest.mark.parametrize("pattern", ["(a)??(abc)??c", "(a?(?:ab)?){2}b?", "(a)?" * 101])
def test_optional_group_that_is_lazy_repeated_or_one_of_many_is_refused(module_cluster, pattern):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        module_cluster.query("SELECT regexp_match('abc', %s)", [pattern])
